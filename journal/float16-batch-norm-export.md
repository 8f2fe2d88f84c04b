# The error for a float16 graph named no remedy

- **Finder:** an independent test of the PyTorch fixes.
- **Symptom:** ONNX Runtime refused the graph of a module with BatchNorm under float16 autocast.
- **Cause:** PyTorch's exporter gives the following layer inputs of two types.
- **Fix:** the graph is still refused, and the error names `enabled=self.training`, with which the module exports.
- **Tests:** `test_onnx_error_for_batch_norm_in_float16_names_a_working_remedy`.
