# The backward pass skips rows with small residuals

## Problem

The reference task needs a certain number of rows, whatever the optimizer (row-optimizer.md), so the gradients alone take most of the allowed time. With 3% positives,
the negatives have a fifth of the squared residuals and take 97% of the computation.

## Options

Costs are relative to a full gradient of equal variance. Only the last row was built, and the others are calculated.

| Option | Cost | Verdict |
|---|---|---|
| Keep a quarter of the negatives | 0.45 | It needs 1.6 times the rows, which a job with few positives does not have |
| Multiply in bfloat16 | Depends on the processor | It changes the user's function. Any system can do it in the module |
| Select by a forward pass in bfloat16 | About 0.4 | Slower without bfloat16 units, and it breaks the check below |
| **Select by the residuals of a forward pass** | 0.63 | Unbiased, and the added variance is known before the draw |

For a given variance, the fewest rows are kept with the probability `min(1, |residual| / threshold)`. Lockstep, `reduced`, seed 0, 30 rounds of 2 batches, one run each:

| `sampling_variance` | 0 | 0.05 | **0.1** | 0.2 | 0.4 |
|---|---|---|---|---|---|
| Rows kept | 100% | 35% | 26% | 19% | 13% |
| Loss | 0.1366 | 0.1368 | 0.1371 | 0.1375 | 0.1384 |

0.2 is slightly faster, but 0.1 keeps the loss at equal rounds within 0.5%. The CPU time of 8,192 rows of `reference`, on one core:

| Rows of a pass | The peers' code | gradmesh | With sampling |
|---|---|---|---|
| 512 | | 0.714 s | 0.468 s |
| 1,024 | | 0.660 s | 0.397 s |
| 4,096 | 0.642 s | 0.626 s | 0.379 s |

The kept rows of all minibatches are pooled, so the products stay large. A push also has fewer table rows.

## Safety

The estimate is unbiased only if a logit depends on its own row alone. A list of permitted layers would miss a module's own code. So each round compares the logits of its two
forward passes, and a difference turns the sampling off and repeats the gradient. That also excludes dropout, for which it would be unbiased but noisier than stated.

My first limit for the rarer label was 10%. Some workers of the reference task are above that, and would have set the pace with full gradients, although they keep only a third of their rows.

A peer can use the same method, and the benchmark's setting `sampling_variance` gives it to one. It is a gain of the defaults, and not of the architecture.
