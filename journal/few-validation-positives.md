# Early stopping chose badly with five or fewer validation positives

**Found by** the measurements in overfitted-linear-models.md.

**How it showed.** An MLP on 1,000 rows with 60 positives returned a version with up to 66% more held-out loss than its best one.

**Cause.** The 5% of the rows that it validated on had three positives on average, and sometimes none.

**Fix.** Each label gives the same fraction of its rows. The default fraction rises until it holds 20 rows of the rarer label, up to 10%.

The table has 168 lockstep simulations of an MLP on 500 to 10,000 generated rows with 60 to 100 positives, which also chose the limit.
Cells are the held-out loss in percent above that of the best version at 5%.

| Fraction | Noisy labels: mean | Almost exact labels: mean | All: mean | Worst |
|---|---|---|---|---|
| 5% | 7.7 | 2.9 | 5.7 | 81 |
| **10%** | 4.1 | 4.4 | 4.2 | 81 |
| 20% | 2.8 | 6.9 | 4.5 | 28 |
| 10%, with a preference for earlier versions | 3.3 | 8.0 | 5.3 | 81 |

`l2 = 8 / rows` without its cap removed the error on noisy labels, but cost about a third more loss on almost exact ones.

**Open.** So few positives still select badly at times. Cross-validation would use all of them, and would train the job several times.

**Tests:** `tests/protocol/test_overfitted_versions.py` has the fixed case and an expected failure.

## Uneven shards

An independent test of upgrades found that the default MLP often had more held-out loss than under 0.4.0. We ran 24 seeds on real processes, with 60,000 generated rows in three
shards that differ tenfold. The job validates on about 90 positives, and the smallest shard, with a third of the weight, on few of them.

| Rule | Mean loss above 0.4.0, with its standard error | Range |
|---|---|---|
| **Unchanged** | 0.6% ± 0.3 | -2.7% to 3.5% |
| After 100 rounds without a better loss, a new best version must be significantly better (a patched build) | 0.2% ± 0.3 | -2.7% to 2.4% |

Release 0.4.0 skipped ahead after any plateau. A job now needs evidence for that (early-stopping-evidence.md), so it validates more late versions, and one can win by chance.
The seven results from after round 300 had 1.7% more loss, and the others 0.1%. The second rule was not adopted: it made two jobs return their last version, with 1.3% and 1.8% more loss,
and it is untested on rare labels, which improve late and by less than the limit.
