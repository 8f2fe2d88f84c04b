# Honest shards that the model overfits were clipped

## Problem

In the run with 900 workers, six honest workers were named as clipped, with weights from 0.95. All were in the site that had been cut off. I did not have that run's logs.

I simulated its model with smaller tables, 24 to 120 workers in six sites, and terms of three rounds, and recorded which limit each honest clip came from. In some runs, every group used the
job's medians, as at 900 workers. Each figure is from one run.

## Suspects

| Suspect | Finding |
|---|---|
| The absence | No. The benchmark always cuts off the site with the highest positive rate. A worker that was clipped at its return was clipped as much after the restore had undone the absence |
| The weight factor of a repayment | Mostly no. A returned site with a factor of 4 was clipped to between 0.22 and 1, which took its repayment and rarely more. The real job restored a checkpoint, which leaves no debt |
| Slow workers, whose gradients have fewer rows | No honest clip in 57 rounds of 60 workers |
| A loss spike at that site | A few clips in single rounds, to 0.62. They left weights of 0.985 |
| **The limit on enlarging the model** | Nearly all late clips. Without any fault or attack, 1 of 24 workers ended at 0.96 and was named |

A shard that is read a second time has rows that the model has memorized, and their gradient enlarges the model by about the shard's own loss. The limit was 0.3 times the median loss.
The real job read 410,000 rows of each shard, and the smallest had 300,000. Its last site has twice the median loss, and terms of three rounds leave an average little time to smooth that.
That fits the six workers, but only another run with 900 workers can confirm it.

## Options

The attacks are lockstep runs of the MLP on 20 workers and seed 21, as the rise of the honest workers' mean loss in % of `C`. They are the worst of two to four that do not cancel their growth.

| Limit, as a multiple of the median loss | Long task | Hotspots | Overfitted job of the test |
|---|---|---|---|
| 0.3 | 1.9 | -0.1 | 0.962, and named |
| 1 | 2.5 | 0.9 | 1.000 |
| 5, which is the limit on shrinking | 5.2 | 18 | Not run |

The worst attacks cancel their growth. The one on hotspots cost 14 with 0.3 and with 1, and one on the long task cost 5.2 with 0.3 and without a limit.
So the tight limit did not lower the bound on the mean.

I landed the factor of 1, and the full table then showed a cell that I had not run. The limit is also multiplied by `gradient_scale`, which is large if a shard has only private keys.
There an attack on one honest worker rose from 23 to 42 in the simulator, and another had that worker named. So the factor is now `max(0.3, 1 / gradient_scale)`.
That attack then cost 28 and named nobody, and the overfitted job kept 1.000.

No limit rises with a weight factor, as before.

The test is `test_a_shard_that_the_model_overfits_is_not_named_as_clipped`.
