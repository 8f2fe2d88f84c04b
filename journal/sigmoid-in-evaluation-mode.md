# A sigmoid in evaluation mode was not refused

**Found by** an independent test of the clients.

**How it showed.** With `return logits if self.training else logits.sigmoid()`, every score was from 0.5 to 0.73, and `train` exited with 0.

**Cause.** The check reads the output's autograd node, and an evaluation has none.

**Fix.** A trainer's first evaluation also runs two rows with autograd. So `check`, `train`, `predict` and the ONNX export refuse such a module.

A module that turns autograd off itself, or tests `torch.is_grad_enabled()`, passed that check. A second pass without autograd now follows the operators in a dispatch mode.
It runs compiled functions eagerly, because `torch.compile` otherwise skipped them for good. The test is `test_probabilities_without_autograd_are_refused`.

**Test:** `EvaluationSigmoid` in `tests/pytorch/test_module_errors.py`.
