# `set_to_none=False` had no effect on unused parameters

**Found by** an independent test of the PyTorch adapter, as a lead.

**How it showed.** A layer was used in only seven rounds. With AdamW and `zero_grad(set_to_none=False)`, PyTorch continues to decay it. The job did not, and ended 13% off.

**Cause.** `step` sets every gradient to None, so `zero_grad` had nothing to keep.

**Fix.** The leader's proposal says whether its loop kept the gradients, and the optimizer's state lists the parameters of the previous step. Leaving zero tensors
in the loop would miss a parameter that only another worker, or an earlier process, has used.

**Open.** `module.zero_grad(set_to_none=False)`, and that call on the wrapped optimizer, are not seen.

**Test:** `test_zeroed_gradient_of_an_unused_parameter_is_stepped` in `tests/pytorch/test_unused_parameters.py`.
