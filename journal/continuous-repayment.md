# A continuous job dropped an absence

**Found by** a check of the promises on release 0.6.0, in which a worker with a counted share of 0.53 was unnamed. Naming it below 0.8 was only [half of a fix](steady-churn.md#one-signed-account).

**How it showed.** On real processes with `sgd` at a low rate, one of three workers was killed for a second. The first export that passed had 0.865 of it.

**Cause.** Such a job repaid nothing, so it could only choose between naming a worker for 50 times its absence and tolerating the loss.

**Fix.** It repays as a fixed job does, with the same planner, which now knows a continuous schedule. A lack of 2% at any memory names the worker.
The same case now passes in round 1,408 instead of 1,152, with 1.001.

After a repayment, every memory has too much of the worker, because the surplus is more recent. At a long memory that counts with a quarter, since it takes only a part as much from each other worker.
That left up to 9% too much, and [now counts in full](continuous-surplus.md).

The clipped part of the moving average now follows the ledger's own account. It would otherwise have counted the clipped part of a surplus as lost weight.

An independent test then paused an honest worker whose gradient was near the clip's limit. Its repayment was clipped, and a fixed job's rule turned the debt into clipped weight, which a continuous job forgets: it passed with 0.87 of that worker.
Such a job now keeps the debt. `test_a_continuous_job_keeps_a_debt_whose_repayment_is_clipped` shows it.

## What it costs

On the ledger alone, with the default `decay_rounds`:

| Absence, and the round of its start | Rounds for which it is named: before, now | Unnamed lack at the worst memory: before, now |
|---|---|---|
| 1 at 1,000 | 14, 59 | 2.4%, 0 |
| 100 at 1,000 | 865, 985 | 6.7%, 0 |
| 600 at 300 | 2,895, 2,310 | 20%, 0 |
| 1,000 at 2,000 | 2,135, 2,680 | 20%, 0 |

Eight lockstep jobs of 4 or 10 uneven workers had one absence of 119 to 398 rounds, and an export in every 100th round after it. With either rule, 29 exports had a worker with over 2% more loss, and all of those named the returned one.
The repayment shortened the recovery in the six jobs whose shards differ in their features or keys. In the two whose absent worker is a fraud hotspot, it shifted the others' scores a second time: 18% and 8% more loss where the exports had had 2.3% and 1.0%.

A `finish` soon after a repayment can now name the worker for its surplus: with a decay of 100 rounds, 80 rounds after an absence of 40, at 0.979. It had passed before.

## Options that I only reasoned about

| Option | Why not |
|---|---|
| A surplus of 1/64, which disturbs no model | It repays in 64 times the absence, and names the worker for 12 to 25 times. With 5% of the workers down it never catches up |
| A surplus that equals the largest remaining deviation | It is a second rule, and names the worker for longer |
| The factor 2 for only `decay_rounds` | A long absence is dropped again |

I first counted a surplus in the moving average as an absence. One missed step then named a worker for 179 rounds.

**Test.** `test_a_continuous_job_repays_an_absence_and_names_the_worker_until_then`.
