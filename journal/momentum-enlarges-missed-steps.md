# Momentum enlarged a missed first step

**Found by** the fuzzer, in simulation, once it varied the optimizer and the rate: the controls of seeds 1000499, 1001084 and 1001143.

**How it showed.** Workers were added in the first rounds of jobs of 45 to 120 rounds, whose rates were too low to converge. Their parameters ended 3.4% below
the others' with `momentum`, 2.9% below with `adam` and 4.5% above with `soap`. Nobody was named.

**Cause.** The tally counted a step with its own rate, which the warm-up makes small. But a bias-corrected moment is a running mean at first, so the gradient
of step `t` is `1 / (s + 1)` of it in each later step `s`.

We ran the weight test in lockstep on 8 workers, with the longest tolerated absence at several positions, rates too low to converge, and the constant, linear
and quartic schedules. Cells are the worst error of any parameter against the job without the absence.

| Rule | `sgd` | `momentum` | `adam` | `soap` |
|---|---|---|---|---|
| Before, 60 to 2,000 rounds, an absence from the first step | 1.7% | 6.6% | 3.3% | 5.8% |
| The same, a later absence | 1.7% | 2.8% | 1.1% | 1.1% |
| A quarter of the tolerance | 0.4% | 2.7% | 2.0% | 3.1% |
| **Each step counts with at least the sum of `rate(s) / (s + 1)`**, 60 to 20,000 rounds | Not applied | 1.2% | 1.3% | 1.3% |

**Fix.** The last row. The factor over the plain rate never rises with `t`, so the rule still implies the earlier one.

**Cost.** In about the first third of a job, up to five times shorter absences cause a rollback.

**Tests.** `test_a_missed_first_step_counts_with_its_share_of_the_moments`, and `test_an_early_addition_has_its_share_of_an_unconverged_model`.
