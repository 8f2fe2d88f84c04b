# A scripted module crashed, and a bfloat16 graph did not load

Both were leads of an independent test of the PyTorch clients, and both repeated with the commands.

`train` ended in a traceback for a factory that returns `torch.jit.script(module)`, because scripted modules
have no `get_submodule`. Owners of tensors are now found by attribute.

`export` wrote an ONNX graph of a module that uses bfloat16 autocast, and ONNX Runtime refused it for lack of
a CPU kernel. A float32 graph would not have the scores of `predict`, so the export is refused with the remedy.

`tests/pytorch/test_module_values.py` has both.
