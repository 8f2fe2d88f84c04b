# Leads of two independent tests of PyTorch modules

Each came from reading the code.

| Lead | Result | Test |
|---|---|---|
| A wrapper of two loaders seeks only the first, so a restart pairs other rows | Fixed: such a wrapper loads the epoch's earlier batches again | `paired` in `test_batch_order.py` |
| A buffer, such as an attention mask, counts as the model's width and lowers its rate | Fixed for new jobs. It no longer gets SOAP's state either. A frozen matrix still counts, because a module may unfreeze it | `test_a_large_buffer_does_not_change_the_rate` |
| Row sampling is biased under a hook that clips a gradient, or with `scale_grad_by_freq` | Fixed: such a module is not sampled, which costs it that speed-up | `test_other_jobs_have_the_exact_gradient` |
| One shared module instance; a factory that differs between sites or changes in a job | Fixed: factory-probe.md | |
| Workers do not compare `max_gradient_norm` | Refuted: the comparison of parameters refuses it one round after it has an effect | `test_unequal_loops.py` |
| The defence clips loops with a regression loss, or with a loss near 0 | Refuted in a simulation of 20 workers and 250 rounds: squared errors with the noise 0, 1e-4, 1 and 1,000 kept all weights at 1. Log-normal noise gave 0.99 at least | None |
| With `loop_state`, an edit that workers make in different rounds loses each vote | Confirmed, and open. The check that refuses it otherwise would also refuse a new assignment while programs restart one by one, for which `loop_state` is the documented remedy | An expected failure in `test_unequal_loops.py` |
