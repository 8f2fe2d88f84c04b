# A worker far beyond its limit still counted for three

## How it showed

An independent test of the defence flipped the labels of one of 20 shards. That worker was 100 to 1,000 times beyond its limit in every round, and
still pushed with all of that limit. On almost separable data, the held-out loss rose by 40%.

## Cause

The clip only scaled a push down to its limit.

## Fix

Beyond 10 times its limit, a worker's influence falls with the square of the excess. Three conditions protect honest rows:

- The brief's attack, a gradient times 10, stays within that multiple. Dropping a hotspot's rows costs more than clipping them.
- The push must be outside its radius. Honest shards with their own frauds had growth scores of up to 7 at half of their radius.
- A sum is only clipped, because most of its workers are honest.

`gradient_bias` overshot by a factor of 100 and relied on the clip to place it at the limit, so this rule would have weakened it. It now
reads its factor from each version, and stays between 2 and 7 times the limit. Its cost is unchanged, so the worst case is too.

These are simulations of 200 rounds on the data of `tests/protocol/test_clip_calibration.py`, one run each, with faults from the first rounds.

| Model and fault-free loss | Attack | Before | After |
|---|---|---|---|
| MLP, 0.024 | Flipped labels | 4.5% | 0.1% |
| MLP, 0.0024 | Flipped labels | 11% | 0.0% |
| Logistic, 0.0036 | Flipped labels times 1, 10 and 100 | 41%, 41%, not run | 22%, 26%, 0.0% |
| Logistic, 0.0036 | Flipped labels times 0.1 and 0.3 | Not run | 16%, 8% |
| MLP, 0.024 and 0.0024 | The informed bias | 19%, 245% | 17%, 263% |

What remains in the third row is done in the first rounds, when honest gradients are long too and the attacker is near its limit. That model is still far
from its optimum after 200 rounds. After 600, the rises are 17% and 5%. From round 20 on, on real processes, flipped labels cost 11% instead of 28%, and 8% at ten times.

## What failed

| Rule | Result |
|---|---|
| A multiple of 4, or of 2 | The third row's tenfold attack costs 9% or 4%, but the plain one still 22% or 31%. Tenfold gradients would lose their rows |
| A clipped worker's factor is multiplied by its applied weight, so it falls the longer that worker stays outside | Flipped labels times 0.1 cost 2%, but the plain ones 28%. An honest shard with its own frauds falls from 0.48 to 0.01, which costs 19% instead of 3.6% |

No rule of this kind affects an attacker that stays at its limit. [clip-floor-on-well-fitted-data.md](clip-floor-on-well-fitted-data.md) shows why no
relative bound can hold as the loss approaches 0, so the stated bound now has an absolute part.

## Cost

An honest worker that was clipped to less than 0.1 keeps even less, until it gets an allowance. It is named in both cases.

## Tests

`test_a_worker_far_beyond_its_radius_counts_for_less` in `tests/protocol/test_clipping.py`, and `almost_separable` in `test_clip_calibration.py`, where the
attack from round 0 and the informed one are expected failures. `test_scaled_gradients.py` checks that the informed attacker keeps its influence.
