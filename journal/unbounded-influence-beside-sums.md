# Unbounded influence beside the sums of sites

## How it showed

An independent test of the protocol ran 28 workers that dial a site of 2. One of the two sent ten times the gradient of
flipped labels. The held-out loss rose by 239%, that worker kept a weight of 0.999, and three honest workers were named.
A neutral zone with a site of one worker did the same. In a single site, the fault cost 0.9%.

## Cause

A parent estimated a worker's length from the length of each sum, and the largest sum had no more votes than the second
largest input. The honest sum grows until it cancels a bias. So most votes in the median grew with the faulty push, and
three times that median always exceeded it. The same vote let a lone worker that sent zeros clip a whole site.

## Fix

- An aggregator reports `WorkerMedians` with its sum: a typical worker's energy in each band, length, growth and loss.
  Its parent uses them in place of the sum's own figures. They are signed, and a spot check recomputes them.
- What a sum predicts for `W` workers is kept between the root of `W` and `W` times its typical worker.
- The largest sum keeps `2f + 1` votes, since `f` attackers can control the medians of `2f` workers. Empty shards have no vote.

That left groups of at most `2f` workers, which [attacker-majority-in-a-group.md](attacker-majority-in-a-group.md) covers.

Reporting only the ratio of a worker's length to the sum's was rejected on paper. The parent's norm would still take
its shape from the sums, and would clip an honest worker whenever a sum is concentrated in one direction.

## Cost

A sum is 45 bytes longer for each matrix. Where a parent's other inputs have at most `2f` workers, the largest sum sets
the radius. No vote can avoid that, because those few workers may be the faulty ones. So its medians
[need a check](forged-sums-in-every-term.md) before they rise.

## Tests

`tests/protocol/test_worker_medians.py` computes the faulty workers' influence from the final model, in five layouts.
`test_a_sum_of_most_workers_does_not_set_its_own_radius` in `test_clipping.py` now has 13 workers beside the sum instead of 3,
because its job tolerates 6 attackers.
