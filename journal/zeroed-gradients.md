# `set_to_none=False` had no effect on unused parameters

**Found by** an independent test of the PyTorch adapter, as a lead.

**How it showed.** A layer was used in only seven rounds. With AdamW and `zero_grad(set_to_none=False)`, PyTorch continues to decay it. The job did not, and ended 13% off.

**Cause.** `step` sets every gradient to None, so `zero_grad` had nothing to keep.

**Fix.** The leader's proposal says whether its loop kept the gradients, and the optimizer's state lists the parameters of the previous step. Leaving zero tensors
in the loop would miss a parameter that only another worker, or an earlier process, has used.

The same call on the module or the wrapped optimizer was not seen. Both classes' methods are now wrapped, and record the parameters of each call on the loop's thread.
An independent test of the clients found that one step without a call, after a restart or under a leader with an empty loader, ended the decay for good: 31% to 43% off.
The optimizer's state now has the zeroed parameters, and a round without a call repeats them.

**Open.** A loop's own `grad.zero_()` finds no tensor. A placeholder's version counter would show it, but also `clip_grad_norm_` and `GradScaler`.

**Test:** `test_zeroed_gradient_of_an_unused_parameter_is_stepped` in `tests/pytorch/test_unused_parameters.py`.
