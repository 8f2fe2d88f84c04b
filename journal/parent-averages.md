# The clip on raw gradients

## Problem

Workers pushed a moving average, and the roots inverted its mean. The inversion multiplied every irregularity by 10: the rounding of 8 bits,
a lost log, a slow worker. An average is also dense in all rows of the last rounds. But it made the radius 4.4 times smaller than the noise of one push.

Figures are from 20 workers and seed 21, one run each, as the rise of the held-out loss. "Lockstep" runs the real clip, learners and attacks without the node.

## Options

| Option | Result |
|---|---|
| No average (`smoothing = 0`), lockstep | The Newton attack with the holdout costs 27% and 15% (logistic, MLP) on the long task. With the old smoothing it cost 8.2% and 6.4% |
| Factor `min(1, R / length of the average of the pushes)` | Rejected on paper. A long push is clipped and its negation is not, since it cancels the average |
| **The average of what was applied, kept within R** | Chosen. No sequence of pushes applies more than R in the mean |
| A secret projection for each parent | Rejected on paper. Whoever verifies the factors learns the secret, and an attacker can solve for it from its own push and projection |
| Each co-signer keeps its own averages, and compares within a tolerance | Rejected on paper. One that missed a round would refuse honest leaders |
| The averages in the log | Rejected: an entry would grow with the workers. It has one digest for each parent, and the averages travel with the inputs |

| Attack, logistic / MLP | Old, simulator | New, simulator |
|---|---|---|
| Hotspots, times 10 | 1.0 / 1.9% | 1.1 / 1.8% |
| Hotspots, along the model | 15.8 / 25.6% | 15.1 / 25.6% |
| Hotspots, all used parameters | 19.5 / 22.6% | 18.9 / 16.2% |
| Hotspots, Newton with the holdout | 34.8 / 14.5% | 36.3 / 12.3% |

The fold is public, so an attacker can cancel its bias in it. The exact energy of each push then still bounds it by the radius of single pushes, in the folded
tensors only. That attack (`cancels_fold`) costs 10.7% and 8.8% in lockstep, where only the table is folded. A model whose matrices are all folded
moves toward the first row of the options. A second, private fold at honest parents would close that; it needs medians of its own.

## What each later change gained

| Change | Without | With |
|---|---|---|
| Averages in 16 bits, not 8 | A shard with a shifted column kept 0.92 | Not clipped |
| The loss that limits growth is averaged too, and a push within R always passes (measured together) | Label rate 0.0008: an honest worker kept 0.970 | 1.000 |

With a label rate of 0.0001 and 1,024 rows a round, the lowest honest weight is 0.96 to 0.98 on three seeds (0.96 before, on one), and the predicted
rate is 3% to 7% low. Two fifths of that clipping was in the first rounds of a term, when the median average has no positive row.

## Calibrations

The first plan had rounds of their own for the zero-label gradient and for the model. As an attachment of an ordinary push, they cost no round, where the old ones cost
one in 32. No rule is needed for late totals, cursors, or workers that cannot compute one. The copy of the model is no longer refreshed between calibrations.

## Cost

The clip of 20 pushes takes 8.3 ms of CPU at 10,000 parameters, against 2.1 ms before, and 1.15 s against 0.60 s at 40 million, on an overloaded machine.
An average has 20 kB and 149 kB. The fold's signs and additions are NumPy calls on each chunk, and belong in the decoding kernel.

## Wrong guesses

- That 8 bits suffice for an average. Table rows are scaled by up to 32 before the fold, and share a block with the numeric weights.
- That an average above the radius should block all pushes. The radius fluctuates, so that zeroed short, honest ones.
