# A TorchScript factory failed with a traceback

- **Finder:** an independent test of the PyTorch fixes.
- **Symptom:** `train` raised "Can't call numpy() on Tensor that requires grad".
- **Cause:** the check for a final sigmoid runs with autograd, and the scripted module then returned a differentiable output under `no_grad` too.
- **Fix:** the output is detached.
- **Tests:** `test_scripted_module_predicts_the_scores_of_its_source`.
