# A short job inverted rare flags

**Found by** the later checks in rare-positives.md.

**How it showed.** With 0.1% positives, four workers and 64 rounds, two of eight risk flags had the wrong sign, and the held-out loss was 0.4% above a Newton solver's.

**Cause.** The default `local_steps` gave a round 16 positives, whatever the job's length. A short job has a higher rate, so each step moved a flag by up to 3.5 in log odds,
while the rarest flag had about three positives in the whole job.

**Fix.** The job as a whole should also read 16,000 rows of the rarer label, as one of 1,000 rounds did. The limits of 64 minibatches and four epochs remain.

Lockstep simulations on two million generated rows, which also chose the rule. A row is the mean of four to eight seeds.

| Rounds | Rule | Loss above the solver's | Inverted flags of eight |
|---|---|---|---|
| 64 | Before | 0.44% | 2.0 |
| | No clip in the last 20 rounds | 0.40% | 1.3 |
| | A seventh of the rate | 0.20% | 1.5 |
| | Ten times the floor, as a constant | 0.08% | 0.3 |
| | 4,096 positives | 0.10% | 0.5 |
| | **64 minibatches, the limit** | 0.04% | 0.0 |
| 128 | Before | 0.25% | 1.0 |
| | **16,000 positives** | 0.04% | 0.3 |
| 256 | Before | 0.12% | 0.4 |
| | **16,000 positives** | 0.04% | 0.1 |

A constant floor was not chosen, because it stalls small gradients (stalled-small-gradients.md).
On real processes with new seeds and 64 rounds, 4 and 21 workers ended within 0.03% of the solver, without an inverted flag (three runs).

**Cost.** Such a job computes more minibatches, at most as many as one of 1,000 rounds. A job that was provisioned earlier keeps its `local_steps`.

**The final clip.** Flags with four positives each still got 2.5 predicted ones with four workers, and 1.9 with one, because the steps of the last 20 rounds were clipped at the rate.
The weight test had needed that clip when a failover could reset the moments. Since every worker keeps them, it is deleted: the flags get 3.6 and 2.9, and none is inverted.
A lockstep weight test with rounding, 2 to 200 workers and 20 to 3,000 rounds, ends within 0.02% with and without it.
One worker is at the limit of 64 minibatches. A higher limit would make short trial runs slow.

**Tests:** the short jobs in `tests/training/test_rare_labels.py`.
