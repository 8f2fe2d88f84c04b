# Loading a second model changes the first

An independent test of the fixes for PyTorch modules found it, and 0.6.0 has it too. A factory had `nn.Parameter(PRETRAINED)` with a module-level tensor.
After a second `load_module` in the process, the first module's AUC fell from 0.83 to 0.61.

Each call makes a new parameter with the same memory. `SharedConstants` compares objects, and a load copies in place.

It now also records the addresses of the first module's tensors, and clones a later tensor that has one of them. That covers `torch.from_numpy` too, which makes a new storage each time.
A reused address only costs a copy. An RNN's weights are flattened again afterward, for cuDNN; that has not run on a GPU.

Test: `test_two_modules_of_a_factory_that_wraps_a_stored_tensor_are_independent`.
