# Step hooks that read the module were refused

**Found by** an independent test of the fixes to the PyTorch adapter.

**How it showed.** A hook that logs the norms of the module's parameters ended the job with `InputError`. A test of the fix also showed that a
post-hook with `zero_grad()` silently cancelled every step.

**Cause.** The leader steps copies, and every use of an original tensor was refused. A parameter without a gradient after the step counted as skipped.

**Fix.** A `TorchFunctionMode` replaces each parameter with its copy while a hook runs, so reads, clips and clamps have their effect in PyTorch.
Only the roots run hooks, so a tensor that a hook updates itself, such as a moving average, would miss steps. A `TorchDispatchMode` refuses those writes.

**Tests:** `test_hook_that_uses_the_module_has_its_effect_in_pytorch` and the two after it in `tests/pytorch/test_handover_state.py`.
