# Attackers that are most of a group

## How it showed

An independent load test with 900 processes had 5% of the workers, all in one high-fraud site, multiply their gradients
by 10. They kept 0.88 of that, and 12 honest workers were named as clipped. Simulations of small sites then showed the
same cause without any fault.

## Cause

Each aggregator clipped by the median of its own group. From 240 members on, every planned group has at most `2f` workers,
so attackers can hold its median. The next parent then clipped the whole sum, with its honest workers. In a group of two, the
median is the shorter gradient, which can be less than a third of the other, honest one.

## Fix

The roots combine the medians of their inputs, and the version carries the result under its digest. A parent with at most
`2f` workers takes its norm and its radius from those, and still reports its own medians. It uses its own in a calibration
round, in the first round, and after the model has been reset, because the previous round does not predict those.

These are lockstep simulations of logistic regression with the real trainers, trees, clip and attacks, one run each.
"Before" in the first three rows already has the medians in each sum.

| Job | Before | After |
|---|---|---|
| 100 workers, 5 with flipped labels times 10 in a site of 8 | 4.6% more loss; 3 honest workers at 0.01 | 1.0%; none named |
| The same, with a bias that knows the defence | 12%; 3 at 0.04 | 6.4%; none named |
| 15 sites of 2, no fault | One worker at 0.88 | None named |
| 300 workers with 2,000 rows on average, 15 of the site with the most fraud times 10 | They keep up to 0.82; 3 honest workers named | Up to 0.35; none named |

## Cost

A version has one more optional field. One without it has the digest that it had before. If most gradients triple within
one round, small groups are clipped for that round.

A gradient that is within the radius after its multiplication is still not clipped. No test of length can tell it from an honest one.

## Tests

The layout `faulty_majority` in `tests/protocol/test_worker_medians.py`.
