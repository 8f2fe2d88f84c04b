# A clip for each key, and fraud waves

All figures are from lockstep runs of logistic regression with 20 workers and 256 rounds, one run each. Neither rule is in the product.

## An attack on one honest worker

Each worker has 40 private keys. The attacker has the victim's held-out rows, and stays at 0.95 of its radius, so it is not named.

| Rule | Loss without an attack | The victim's loss, without and with the attack |
|---|---|---|
| The product's | 0.450 | 0.436, 0.705 |
| Each row's average is at most 3 times the second largest among the workers | 0.541 | 0.517, 0.609 |
| A worker's values in rows that its shard lacks are replaced by the median | 0.450 | 0.436, 0.436 |

The second rule clips each key's only owner. The third removes the attack at no cost, but it had each shard's true keys. The statistics have only frequent
keys, as of provisioning. It would silently drop every merchant that a shard gains later, and a factor for each row breaks the linear checksum. Once a push has only
the rows in use, without the regularizer, a parent could count rows that another shard owns as longer, with one factor as now.

## A new fraud wave

After provisioning, a fifth of one shard becomes frauds with a new pattern.

| One worker | Its weight | Cosine with the others' sum | Rise of the others' loss without the clip |
|---|---|---|---|
| Has the wave | 0.07 | -0.99 | 8% |
| Flips its labels | 0.23 | -0.99 | 26% |
| Adds a bias | 0.20 | -0.99 | Not run |

I expected a wave to be orthogonal to the others' gradients. Near the optimum every push is opposed by the rest, the wave's is the longest, and it too raises the others' loss.
An attacker can also write the same rows into its shard, so no test on pushes separates them. The worker is named, and `members allow` applies from the next round.

## A PyTorch loop's statistics

A label rate helps only with the zero-label gradient, which a loop that owns its labels cannot give. Without that direction it is a scalar allowance,
which cost 75% to 232% under attack (clipping.md), and which `influence.allowances` already offers. Not built.
