# Frozen parameters moved with the defence

## How it showed

In an independent test of the PyTorch adapter, 20 workers froze a layer in round 40, and stopped using half of a sparse
embedding. The layer changed in 226 more rounds, by 20% of its norm, and the rows in 176.

## Cause

Workers push a moving average, whose inversion leaves rounding errors in place of zeros. The leader took those for a
gradient, so weight decay and momentum applied.

## Fix

A PyTorch root optimizer lists the blocks that it can skip: each tensor, and each row of a table of `SparseAdam`. A push
has one bit for each block, which is set if the gradient was zero before the averaging. Aggregators intersect these masks,
and the roots zero the blocks that remain. A false mask cannot hide another worker's gradient.

A slow worker's average has a lower rate than the inversion assumes, so half of its gradient would be lost in such rounds.
The roots therefore add what they zero to the block's next gradient, through the mean that they already hand over.

| Rejected on paper | Why |
|---|---|
| A threshold at the roots | Clips and late totals leave errors as large as a rare row's gradient |
| Workers reset the average of an unused tensor | The inversion then takes back 90% of the previous gradient |
| No averaging with PyTorch optimizers | It lengthens every radius fourfold |

## Cost

One bit for each block in each push, and one pass over the gradient. A round whose contributors have changed is not inverted
and drops what was carried, so a block that no worker uses in the following round gets less of that round's gradient.

## Tests

`tests/pytorch/test_unused_parameters.py`.
