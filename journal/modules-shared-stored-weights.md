# Loading a second model changes the first

An independent test of the fixes for PyTorch modules found it, and 0.6.0 has it too. A factory had `nn.Parameter(PRETRAINED)` with a module-level tensor.
After a second `load_module` in the process, the first module's AUC fell from 0.83 to 0.61.

Each call makes a new parameter with the same memory. `SharedConstants` compares objects, and a load copies in place.

It is open. Cloning each parameter that shares memory with the factory's first module should fix it, but needs care for sparse buffers and for an RNN's flat weights.
`test_two_modules_of_a_factory_that_wraps_a_stored_tensor_are_independent` is an expected failure.
