# A late worker's repayment oscillated, and a part of it was not recorded

**Found by** an independent test of the core, on real processes.

**How it showed.** One of 20 workers had a third of the speed, and was paused for 3 s. The job passed and reported 0.999, but the model had 1.033 of it. Its factors alternated between 2 and 0.5 for 48 steps, and a continuous job named it for 200 rounds.

**Cause.** A total has the factor of the plan at the start of its gradient, up to four steps earlier.
The ledger ignores a surplus that no plan has asked for, so that an attacker cannot hide a clip, and it knew only the present plan. The planner also asked for the whole remaining debt in each step, as if its earlier factors had arrived.

**Fix.** A surplus counts for as long as a total of a plan with a factor can still be applied. The ledger also counts the steps in which a worker's factor was not the planned one, up to the largest age of a total.
It spreads the rest of a debt, or of a surplus, over that many more steps. A worker that is on time has the same factors as before.

## Numbers

On the ledger alone, seven absences of 1 to 14 steps in a job of 20 workers. The error is that of the worker's share, and the steps are those with a factor beyond the absence's length.

| Totals | Job | Largest error: before, now | Most steps: before, now |
|---|---|---|---|
| On time | 150 rounds | 0.1%, 0.1% | 16, 16 |
| 4 steps old | 150 rounds | 3.4%, 0.1% | 56, 39 |
| 2 steps old, each used three times | 150 rounds | 3.1%, 0.1% | 46, 31 |
| 4 steps old | Continuous | 0.6%, 0.2% | 149, 25 |

I only reasoned about subtracting the factors that are still in flight. A slow worker skips some plans and repeats others, so that sum drifts.

**Test.** `test_a_late_workers_repayment_ends_with_its_share`.
