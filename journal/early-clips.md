# Honest workers were clipped in a job's first rounds

**Found by** the peer benchmark, whose `dense` workload named the worker with the fewest positives after 20 rounds, and by a job of 900 workers, whose export in round 21 named one at 0.88.

I had no logs. Simulations of 48 workers with small versions of both models, and a trace of each clip, showed three causes. Whether the real runs had the same is not confirmed. Each figure is one run.

1. **The first scores are too high,** by 1.4 to 1.7 times. That adds to every worker's deviation, but the allowance had only the shard's own. The median did not cover it either, because it leaves out 1.5 deviations.
   The workers with the fewest positives were clipped in round 0, to 0.38. The allowance now includes the excess, until round 28. Later, an attacker could cause it.
2. **A new model's gradients turn,** so a deviation lies across the calibration's direction. It got 0.9 of its length there, and needed 1.3. It now gets 1.5 until round 28.
3. **The gradient of one label grew fourfold** between the calibrations of rounds 4 and 12. There is now one in round 8. Those in 16, 20 and 24 gained nothing.

| Job | Named before, lowest weight | With 1 and 2 | With all three |
|---|---|---|---|
| `dense` at 0.005 of its size, with the rate 0.1 | 24, 0.957 | 0, 0.992 | Not run |
| The sparse model, with the extreme label rates of 900 workers, terms of 3 rounds, and the job's medians in every group | 4, 0.940 | 3, 0.955 | 2, 0.966 |

**Open.** The rest is one round in which the scores of one site overshoot. A parent with at most `2f` workers uses the job's medians of the previous round, and cannot trust its own: attackers could be half of them.
The weight that the result reports is true. One such round is under 2% in a job of more than about 25 rounds, and a clip to 0.88 in round 21 has faded after 130.
That job needs minutes to simulate and is chaotic, so the expected failure, `test_a_loss_spike_at_one_site_names_no_worker_of_a_short_job`, has a spike at a site of `3f` workers instead.

Tests: `test_a_new_model_with_too_high_scores_gets_no_honest_worker_clipped` and `test_a_hotspot_passes_while_a_new_models_gradients_turn`.
