# A clip for each key, and fraud waves

All figures are from lockstep runs of logistic regression with 20 workers and 256 rounds, one run each.

## An attack on one honest worker

Each worker has 40 private keys. The attacker has the victim's held-out rows, and stays at 0.95 of its radius, so it is not named.

| Rule | Loss without an attack | The victim's loss, without and with the attack |
|---|---|---|
| The product's | 0.450 | 0.436, 0.705 |
| Each row's average is at most 3 times the second largest among the workers | 0.541 | 0.517, 0.609 |
| A worker's values in rows that its shard lacks are replaced by the median | 0.450 | 0.436, 0.436 |

The second rule clips each key's only owner. The third removes the attack at no cost, but it had each shard's true keys. The statistics have only frequent
keys, as of provisioning. It would silently drop every merchant that a shard gains later, and a factor for each row breaks the linear checksum. 

**Chosen:** in one worker's fold, a row that another shard owns counts 4 times. There is still one factor, and nothing is dropped. A shard that gains such a key pays only in length.
The figures are the rise of the victim's loss on `own_keys`, seed 21, as a fraction of a constant prediction's loss.

| Attack on one worker | Before, simulator | After, lockstep |
|---|---|---|
| Logistic, an offset at 0.95 of the radius | 43% | 7.5%, and 14% on seed 22 |
| MLP, a bias shaped for the norm | 18% | 6.7% |
| MLP, the offset | 19% | 20% |

The last attack does not depend on the victim's rows of the table, so it probably acts through the shared layers. A fifth of the victim's keys also share a bucket with another shard's, and have no owner.
Keys beyond a shard's 256 most frequent ones, and attackers that were added later, are not covered.

## A new fraud wave

After provisioning, a fifth of one shard becomes frauds with a new pattern.

| One worker | Its weight | Cosine with the others' sum | Rise of the others' loss without the clip |
|---|---|---|---|
| Has the wave | 0.07 | -0.99 | 8% |
| Flips its labels | 0.23 | -0.99 | 26% |
| Adds a bias | 0.20 | -0.99 | Not run |

I expected a wave to be orthogonal to the others' gradients. Near the optimum every push is opposed by the rest, the wave's is the longest, and it too raises the others' loss.
An attacker can also write the same rows into its shard, so no test on pushes separates them. The worker is named, and `members allow` applies from the next round.

Continuous jobs made this more important, so I tried again. On `separable`, from round 128 of 256 on, a fifth of the rows of some shards are frauds with four other features.
The cells are the held-out loss of such a shard, for logistic regression and the MLP.

| Rule | A wave at 1 of 20 workers | At 4 | A victim's rise on `own_keys`, logistic |
|---|---|---|---|
| No defence | 0.24, 0.048 | 0.107, 0.026 | |
| The clip before the [factor on all limits](oscillation-clipped-honest-sites.md) | 1.16, 0.082 | The same, but named at 0.977 | 7.5% |
| With that factor | 1.16, 0.082 | The same, and not clipped | 7.5% |
| Twice the limit | 0.81, 0.090 | | 15% |
| Four times | 0.61, 0.059 | | 36% |

So a wave that more than `3f` workers share now passes. For a single worker, I wanted to widen its limit for as long as the others' median loss does not rise. The last two rows are the most that such a rule can gain.
It fails on both sides. Learning the wave doubles the others' loss under logistic regression, from 0.009 to 0.020, so the rule would close. An attack on one victim leaves the median
unchanged, so the rule would open for it, and the bound on one worker's loss would grow with the limit. It was not adopted.

## A PyTorch loop's statistics

A label rate helps only with the zero-label gradient, which a loop that owns its labels cannot give. Without that direction it is a scalar allowance,
which cost 75% to 232% under attack (clipping.md), and which `influence.allowances` already offers. Not built.
