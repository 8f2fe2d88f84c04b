# The balance left a hotspot with too much weight

**Found by** an independent test of the core, on real processes.

**How it showed.** Of 22 workers, two had 30% positives. One of them was down for a tenth of the job under churn that then ended.
The other had 1.14 times its share of all steps in a result that passed, and reported 1.

**Cause.** The [balance](steady-churn.md) gave it the factor 2 during that absence, and only 0.5 during the repayment, which is as long. Nothing returned the rest, and the shortfalls ignored a negative debt.

**Fix.**

- A result that has all members counts a negative debt as a positive one. So do the forecasts, and a repair follows if it is needed.
- Without lasting churn, a worker returns a negative debt with the factor 0.5.
- Until the last third of the job, the balance raises a factor to at most 1.5, which the repayment's 0.5 cancels. The last steps matter most to a model that forgets, so they keep the full correction.

## Options

60 random jobs on the ledger alone, with 22 or 40 workers, 2 to 6 hotspots, and churn that ends at 15% to 95%. No rule named a worker.

| Rule | An unnamed share over 2% off | Added rounds |
|---|---|---|
| Before | 25, by up to 11% | 6.4% |
| Count and return a negative debt | 0 | 18% |
| Also return it under churn, with 0.875 or 0.75 | 0 | 10% or 8.3% |
| Instead, at most 1.5 throughout | 0 | 9.8% |
| **Instead, at most 1.5 until the last third** | 0 | 6.4% |

A return under churn with 0.75 shifted a step's label rate by 11%, which the balance is meant to prevent.

In 20 lockstep runs of 30 uneven workers under steady churn, the same numbers of workers were named as before, and the worst unnamed loss of a run changed by at most 0.31 points.
The case of the find now ends with all shares at 1.000, without a repair.

**Test.** `test_a_hotspot_returns_the_weight_with_which_it_has_offset_another`.
