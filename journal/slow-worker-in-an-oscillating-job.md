# With the defence, a slow worker's gradients are delayed

**Found by** the fuzzer, in simulation: seeds 1007001 and 1100888. In both, slow workers changed the result of a job with `adam` and 30 rounds.

**How it showed.** On 20 real processes with private keys, the default optimizer and 50 rounds of 8 minibatches, two workers ran at an eighth of the speed.
One ended with 2.8% more loss than at the optimum, and a key's score 0.1 too high. Nobody was named. In a simulation with `sgd`, a third of the speed moved a private parameter by 6%.
The weight test cannot show that, because its workers' gradients differ only by constants.

**Cause.** A worker averages over a number of minibatches, so that a slow one is not clipped for its noise. With one minibatch a round instead of
eight, that average spans eight times the rounds, and the roots invert only the typical one. Its private parameters overshoot, because they get old gradients.

**Tried.** A slow worker's minibatches count up to `influence.limit` times. Down to a third of the minibatches, its average thus spans the same rounds as the others'.
The real job's excess loss fell to 0.2%, in one run each.

| Factor | Slow shards' loss: 50 rounds, 1 of 8 minibatches | Least weight: 0.1% positives, 1 of 9 minibatches |
|---|---|---|
| 1 | 0.4299 | 1.000 |
| 3 | 0.4129 | 0.998 |
| 4 | | 0.977 |
| No limit | 0.4124 | 0.918 |

Those figures are simulated. Without slow workers, that loss is 0.4123.

We undid that. In an independent test on 20 real processes with 0.03% positives, workers at a third of the speed were clipped to 0.95 and named,
and such jobs had 0.1% to 0.4% more loss. One positive enters the average three times larger, which takes the clip's whole limit.
Rare positives and such workers are ordinary, while the delay raised no simulated loss by over 0.7% at 200 rounds.

Requiring all minibatches was rejected on paper: it would slow the last 128 rounds by the worker's factor, and leave out a worker that delivers one minibatch in time but not 64.

**Tests.** `tests/protocol/test_slow_averages.py` and the stored cases `1007001` and `1100888` are expected failures.
