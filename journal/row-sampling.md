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

## Estimated logits

The forward pass of all rows was then over half of a gradient, and its products ran at the processor's limit. It only selects rows, so an estimate would do, and any estimate leaves the gradient unbiased.

I first hoped for sparse activations, which would make every product cheaper and exact. Adam leaves 12% of the second layer active, and 80% of its units dead. SOAP keeps 45% active, and none dead.

The table has the rows kept for an added variance of 0.1, and the variance that the true residuals then give. It is the mean of three workers with 32,768 rows each, and a trained model of full size.

| Estimate, fitted on the logits of the first 1,024 rows | Variance of its error | Rows kept | True added variance |
|---|---|---|---|
| Exact logits | 0 | 24.6% | 0.100 |
| The label alone | 1.11 | 54.5% | 0.091 |
| Linear in the first layer's input | 0.34 | 30.8% | 0.110 |
| That, and 128 of its rectified units | 0.08 | 25.8% | 0.103 |
| **256 rectified units** | 0.05 | 25.3% | 0.102 |
| The same on 512 rows | 0.07 | 25.7% | 0.102 |
| 512 units | 0.03 | 25.1% | 0.100 |

The regression's leave-one-out error enters the probabilities. So a useless fit degrades to the second row, which still costs less than the forward pass of all rows did, and needs no fallback.
It is fitted again for each model, so a gradient depends on no earlier round. Low-rank copies of each matrix would have cost a quarter of the forward pass, by calculation, against 3% here.

| CPU time of 40,960 rows, on one core of a busy Xeon limited to AVX2 | Seconds |
|---|---|
| No sampling | 7.09 |
| Exact logits | 3.89 |
| Estimated logits, with passes of 2,048 rows; of 1,024 | 1.92; 1.98 |

Matrix products are 90% of what is left. An untrained model keeps half of the rows, so the first rounds take twice as long. On the public set `stops`, with 12% positives and layers of 256, 24 rounds ended 0.1% below the unsampled loss.

The time limit now acts on the passes, and no longer on the selection. A gradient's reported loss is that of the estimates, corrected by the sample.

A peer can simply drop negative rows, which is common practice, so the benchmark has `negative_fraction`. It needs more rows for the same loss, and the reference task has some to spare.
