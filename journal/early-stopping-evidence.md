# Early stopping selected on a handful of positives

An independent test of default jobs found this. With 0.1% positives, one worker validated on about three of them. The job
returned a version from round 40 to 180, with 3% to 10% more loss than scikit-learn's optimum. A small site with most of the
positives had the same effect, and gave the model of round 20.

## Cause

Any difference between two validation losses counted, both to skip the schedule and to replace the last version. A shard had at
most 3,276 validation rows, whatever its label rate.

## Fix

- Skipping and replacing need a significant rise. A difference of summed log losses is a log-likelihood ratio: if the later model is
  right, it exceeds `t` with a probability of at most `exp(-t)`, even without a positive row. So the limit needs only row counts, which
  the signed manifest has. Standard errors from the workers would be too small without positives, and open to lies.
- A skip takes four times that limit. At the limit itself, step noise ended an MLP job with 0.1% positives after 581 rounds, with a flag's
  log risk ratio at 0.28 where the solver's was 0.68.
- The sample grows until the job validates on about 100 rows of the rarer label.
- A version from the warm-up stays the best only if later ones are worse by four times the limit. Excluding it, as the table's last
  column does, was as accurate on these sets. But an MLP with batches of 8,192 rows and no penalty is best in round 40, and lost 76%.

Lockstep simulations on generated data, which also chose the constants. Cells are the change of the mean held-out loss against the old
rule, in percent, over 6 to 20 validation splits.

| Rows, positives, workers | Model | `t = 2` | `t = 4` | `t = 4`, at most 2% of the entropy, no warm-up |
|---|---|---|---|---|
| 1,000,000, 0.1%, 1 | Logistic | -2.5 | -3.0 | |
| | MLP | -5.4 | -6.1 | |
| 1,000,000, 0.1%, 4 | MLP | -0.1 | -0.1 | |
| A site of 3,000 rows has most positives | Logistic | | -0.3 | -0.6 |
| | MLP | | +3.3 | -0.7 |
| 20,000, 0.5%, 2 | MLP | +4.2 | +4.1 | +1.3 |
| 1,000, 30%, 2 | MLP | +21 | +22 | +4.2 |
| | Logistic | +7.5 | +12 | +1.0 |

Networks use the last column: on few rows they overfit by more than those rows can prove. Without the larger sample, `t = 4` cost the MLP on four
workers 0.5% to 4.7%. Logistic regression uses `t = 8` without that cap, because its last version is the optimum of the documented objective.
With `t = 4`, the best of its 100 versions still won by chance in two of six real runs.

## Cost

A job that does not overfit now runs all 2,000 rounds, where it ran 300 to 900. overfitted-linear-models.md has a later correction.

`tests/protocol/test_stopping_evidence.py` shows the bug.
