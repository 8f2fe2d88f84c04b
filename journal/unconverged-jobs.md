# Short jobs and `sgd` end unconverged

A review of this journal suspected a wrong model that is reported as right. Lockstep simulations on four public and four generated sets
confirm the gap. Cells are the range of the held-out loss above that of `soap` after 256 rounds, in percent.

| Job | Logistic regression | MLP |
|---|---|---|
| `soap`, 20 rounds | 0.3 to 4.2 | 1.0 to 48 |
| `soap`, 64 rounds | -0.1 to 3.0 | -0.5 to 23 |
| `sgd`, 256 rounds | 1.1 to 15 | 4.5 to 41 |
| `sgd`, 2,000 rounds | 0.0 to 6.1 | 0.2 to 13 |

It is no fault of the cluster, and the objective is right. On real processes with uneven shards, an `sgd` job gives the parameters of central gradient descent
with the documented schedule: unconverged after 20 rounds, and at the optimum after 1,000. `tests/launcher/test_sgd_reference.py` shows both.

The code is unchanged. Both cases need an explicit `rounds` or `optimizer`, and running more steps or other ones would break what those keys promise.
No test of the gradient's norm tells a slow direction from a converged one without the curvature. docs/models.md states the limit.

## Is the default of a short job wrong?

Lockstep runs on five public sets, one each. Cells are the range of the change in held-out loss against the default, in percent.

| Change | Rounds | Logistic regression | Default MLP | MLP of 256 and 64 units |
|---|---|---|---|---|
| A rate of 0.2 instead of 0.35 | 20 | 0.0 to 2.4 | -0.2 to 1.5 | -4.6 to -0.5 |
| | 64 | 0.0 to 0.2 | -0.1 to 4.3 | -0.2 to 0.7 |
| A warm-up of three rounds | 20 | 0.0 to 0.6 | -0.1 to 0.5 | -3.1 to 1.7 |
| | 64 | 0.0 | -0.1 to 1.3 | -2.2 to 0.1 |

Neither is better throughout, so the defaults stay. A wide network overshoots in 20 rounds, which is why the test of the fraud example is noisy:
changes of the rate by 1e-5 of itself move one seed's loss between 0.275 and 0.293, across the former limit of 0.29. So the test bounds the mean of
eight seeds, and a second one bounds each run at half of the rate, where the loss is 0.247 to 0.257.
