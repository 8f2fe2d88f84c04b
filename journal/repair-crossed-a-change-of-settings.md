# A repair discarded the training before a `set`

**Found by** an independent test of the record of clients' requests, on real processes. The operator divided the rate by 100 while a worker was down. At its return the job restored round 13, and repeated everything at the low rate: 22% to 25% more loss, with `passed`.

**Cause.** Settings outlast a restore, but only a lost file cleared the restore points.

**Fix.** `set`, `finish` and `members update` set `min_restore_index`, unless they change only the network or the limit on repairs. The job also makes no extension that cannot halve a shortfall, which here would have tripled it in vain.
The same case ends with 1.4% more loss, and names the worker.

The same mistake had two relatives, found by reading. A deficit decayed with the schedule's factor even after the rate was lowered, so a short absence just before the `set` stayed in the model unnamed. It now moves to `former_deficit`.
And a `finish` during a repayment left that worker overweighted, so `surplus` now counts in the result.

**Cost.** The worker is named where a restore that replays the `set` at its position would have repaired it. That needs settings by position, and is not built.

**Tests.** `test_no_restore_crosses_a_change_of_rows_or_settings` and the three tests after it in `tests/progress/test_shortfalls.py`.
