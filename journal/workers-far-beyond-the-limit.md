# A worker far beyond its limit still counts for three

## How it showed

An independent test of the defence flipped the labels of one of 20 shards. That worker is about 100 times beyond its limit in every round, and
still pushes with all of that limit. On almost separable data, the held-out loss rises by 41%.

## The rule that was undone

Commit 6d2ebb6 let a worker's influence fall with the square of its excess over 10 times the limit, if it was also outside its radius. Sums were exempt.
`gradient_bias` overshoots and relies on the clip to place it at the limit, so it was made to aim, from the factors in each version.

These are simulations of 200 rounds on the data of `tests/protocol/test_clip_calibration.py`, one run each, with faults from the first rounds.

| Model and fault-free loss | Attack | Plain clip | With that rule |
|---|---|---|---|
| MLP, 0.024 and 0.0024 | Flipped labels | 4.5%, 11% | 0.1%, 0.0% |
| Logistic, 0.0036 | Flipped labels times 1 and 10 | 41%, 41% | 22%, 26% |
| MLP, 0.024 and 0.0024 | The informed bias | 19%, 245% | 17%, 263% |

So it helped against plain faults, but not in the first rounds, when honest gradients are long too, and not against an attacker at its limit.

An independent test of that commit then had an honest shard with one merchant whose legitimate rows look like frauds. The plain clip leaves it a weight of about 0.13.
Once it passed the threshold it lost influence, the model moved further against its rows, and its weight fell to 0.005. On real processes and without any fault,
the job's loss was 0.070 instead of 0.011. Flipped labels and such a shard both have many confidently wrong rows, so the rule is undone.

## Other attempts

| Rule | Result |
|---|---|
| A threshold of 4, or of 2 | The tenfold attack of the second row costs 9% or 4%, but the plain one still 22% or 31% |
| Also multiply a clipped worker's factor by its applied weight, so that it falls the longer that worker stays outside | Flipped labels times 0.1 cost 2% instead of 16%, but the plain ones 28%. An honest shard with its own frauds falls from 0.48 to 0.01, which costs 19% instead of 3.6% |

[clip-floor-on-well-fitted-data.md](clip-floor-on-well-fitted-data.md) shows why no relative bound can hold as the loss approaches 0. The stated bound therefore has an absolute
part. The largest rise on either task was 0.0086, or 4.3% of the loss of a constant prediction.

## Tests

In `tests/protocol/test_clip_calibration.py`, the almost separable task and the informed attack are expected failures.
`test_a_clipped_honest_shard_does_not_lose_ever_more_weight` fails with the rule that was undone.
