# Step hooks that read the module were refused

**Found by** an independent test of the fixes to the PyTorch adapter.

**How it showed.** A hook that logs the norms of the module's parameters ended the job with `InputError`. A test of the fix also showed that a
post-hook with `zero_grad()` silently cancelled every step.

**Cause.** The leader steps copies, and every use of an original tensor was refused. A parameter without a gradient after the step counted as skipped.

**Fix.** A `TorchFunctionMode` replaces each parameter with its copy while a hook runs, so reads, clips and clamps have their effect in PyTorch.
Only the roots run hooks, so a tensor that a hook updates itself, such as a moving average, would miss steps. A `TorchDispatchMode` refuses those writes.

An independent test of this fix found hooks without effect: those that use parameters as keys, also of `optimizer.state`, global and late ones, and bound methods,
whose owner was copied. A hook's first argument now lists the original parameters, and every step takes the program's current hooks. A rate that a hook has set overrode
the scheduler for good. That is refused, because the schedule is a function of the round alone.

**Tests:** those from `test_hook_that_uses_the_module_has_its_effect_in_pytorch` on in `tests/pytorch/test_handover_state.py`.

## A hook's own state

Every worker now runs the real hooks, and a checkpoint lacks their variables. The check after a load ran the next step twice and compared the parameters. An independent test found three hooks that passed it
and changed a weight by up to 0.12: a moving average and a mean of gradient norms, which a repeated input leaves unchanged, and a scheduler, which changes only the next step's rate.

Now one to three discarded steps with -2 times the gradient come between the two runs, and the hyperparameters are compared too. The limit fell from 2^-16 of a parameter's norm to 2^-22, since both runs are on one machine.
The number of discarded steps depends on the worker's rank, so a hook that acts in every seventh call does so in different rounds, which the comparison between workers refuses.
Scaling the parameters in between would be more sensitive, but would corrupt an average that a hook keeps only for evaluation. **Tests:** `tests/pytorch/test_hook_state.py`.
