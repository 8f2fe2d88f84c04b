# A built-in model forgot a late absence, and the job reported success

**Found by** independent tests of the record of clients' requests and of large models, on real processes. A worker with a tenfold fraud rate was paused for 2 s near the end of a job.
It ended with 0.58 of its weight and 10% more loss, while the result said 0.98 and `passed`. A worker with more than 256 private keys lost 4% to 11% in the same way.

**Cause.** The ledger assumed that a model whose table rows have owners forgets nothing. But the bias and the shared weights move to the others' optimum, `l2` shrinks the keys without an owner, and the remaining rate could undo neither.

**Fix.** All models have [one rule](one-rule-for-forgetting.md). On real processes, once each, the job of 4 workers and that of 10 ended with true weights of 1.001 and 1.002, and the one with private keys with the fault-free loss.

**Cost.** Such an absence costs its own length in rounds: 71, 271 and 90 in those runs.

**Tests.** `test_no_step_of_a_late_absence_remains_in_the_model` and `tests/progress/test_unnamed_losses.py`.
