# The default penalty underfitted, overfitted, and gave constant models

**Found by** independent tests of the tutorial and of PyTorch modules, all with default settings:

1. A continuous logistic job on 0.11% positives had 15% more loss than scikit-learn with `C = 1`.
2. A warm-started continuous MLP with 40,000 merchants exported models that were worse than a constant score.
3. A network with three sigmoid layers on 6,000 rows ended at a constant, and nothing said so.

The figures below are from one lockstep run each, without processes. "Precision" is `l2` times the row count. The data is that of `benchmarks/accuracy/rare_label_data.py`, with seeds 1 and 2.

## Logistic regression

**Cause.** It had a network's precision, `8 * sqrt(epochs)`. But a convex model reaches the same optimum after any number of epochs, and 8 is a prior deviation of 0.35, too small for a risky merchant.

| Precision | 0.5 | 1 | **2** | 4 | 8 | Former, 18 to 30 |
|---|---|---|---|---|---|---|
| Percent above the true probabilities' loss: 0.1%, risky keys | 2.8 | 2.8 | 3.6 | 5.9 | 9.8 | 14.7 |
| 0.1%, keys without effect | 2.5 | 1.7 | 1.0 | 0.6 | 0.4 | 0.3 |
| 0.3%, normal effects | 5.5 | 4.9 | 5.0 | 5.6 | 6.5 | 7.5 |
| 0.3%, rare keys | 12.5 | 13.6 | 15.2 | 16.6 | 17.7 | 18.6 |
| 5%, rare keys | 9.5 | 8.4 | 8.6 | 9.5 | 10.6 | 11.9 |
| Percent above the best precision, by scikit-learn: diamonds | 0.0 | 0.3 | 1.0 | 2.3 | 4.4 | |
| `gradmesh generate`, 0.3% | 1.6 | 0.8 | 0.2 | 0.0 | 0.1 | |

The constant 2 was within 1% of the best on all but one set, so I first made it the default. That was wrong, because each of my sets had one column of many keys.
An independent test with 20% positives and five columns of 10,000 weak keys had 8% more loss than before, and `flights` rose from +0.1% to +0.5%. The noise of keys grows with `p (1 - p)`, and adds up over columns.
So the precision is 2 for each such column, rises with the root of the rate above 0.3%, and never exceeds the former default. A job with 20% positives and early stopping has its former penalty.

## A continuous network

**Cause.** I first blamed only the warm-up, which began at 0 also after a warm start. But with many keys for each positive, the final penalty was too low as well: the loss stayed above a constant's.
The table has the highest excess over the true probabilities' loss from round 500 to 5,000, in percent. The factor is on `sqrt(p (1 - p) m)`, with a warm-up of 5 epochs from the precision 8.

| Buckets for each positive | Constant | Former | Factor 1 | 1.5 | 2 |
|---|---|---|---|---|---|
| 192 | 26.8 | 37.7 | 24.2 | 18.6 | 20.2 |
| 90 | 22.6 | 45.5 | 27.6 | 20.1 | 14.6 |
| 66 | 22.2 | 33.1 | 17.5 | 14.8 | 16.4 |
| 37 | 34.9 | 20.0 | 13.0 | 12.0 | 11.8 |
| 11 | 20.6 | 7.1 | 7.1 | 9.4 | 12.4 |

The best factor is near `0.2 * sqrt(buckets / positives)`, so the precision is at least `0.2 * sqrt(buckets)`. The former upper limit is the factor 2.
A floor under the warm-up would have needed a new key. A warm-up in which the precision is at least `3.5 * epochs²` has nearly the same values from the second epoch on. A warm start has none, and the epochs of weighted rows are those that are read.

No constant penalty is within 3% of a network that stops at its best round on such data: a low one memorizes, and a high one removes the keys. That needs a penalty or an export that follows the validation loss.

## Sigmoid layers

**Cause.** A sigmoid has a quarter of a ReLU's slope, so the same function has larger weights, and the constant is near the optimum. These are the best held-out losses within 240 rounds on 6,000 rows. A constant has 0.2425.

| Penalty | Three sigmoid layers | One | Two ReLU layers | Eight |
|---|---|---|---|---|
| Former | 0.2426 | 0.2125 | 0.1902 | 0.1919 |
| Warm-up of 40 rounds | 0.2426 | 0.2130 | 0.1884 | 0.1917 |
| Warm-up of 100 rounds | 0.2167 | 0.2127 | 0.1945 | 0.1949 |
| Times 0.3 | 0.2108 | 0.2104 | 0.1932 | 0.1982 |
| Times 0.1 | 0.2117 | 0.2078 | 0.1998 | 0.2053 |

A warm-up was my first guess. It costs ReLU networks 2%, and on 20,000 rows it left the sigmoid networks 8% above the factor 0.1. So the factor 1/8 applies if every path of the autograd graph from the inputs has a sigmoid.
My first rule was any sigmoid that no multiplication reads directly. An independent test found that a reshaped gate passed it, and then had 36% more loss.
Any other way to a constant model now gets a warning from `train`, `evaluate`, `status` and `export`.

**Tests.** `tests/training/test_defaults.py`, `test_baseline.py`, `tests/pytorch/test_penalized_tensors.py`, and `benchmarks/accuracy/rare_labels.py` on real processes. The three cases now have +1.5%, +4.0% over the initial model, and an AUC of 0.786.

The benchmark's cells up to 0.3% positives ran with the constant precision 2, which the final rule also gives them, to about 1%.

**Cost.** With a rare label, a logistic model had 0.7% more loss where the keys of one column have no effect. `export` of a continuous job asks the workers once more. Manifests have the resolved values, so a resumed job keeps its penalty.

## Sigmoid layers beside key offsets

An independent test of the last revision found it. The lower penalty needed a sigmoid on every path, so a wide-and-deep module with sigmoid layers got the full one, as in 0.6.0.
On 6,000 rows it then ignored all numeric columns: an AUC of 0.61, against 0.78 with the lower penalty. The offsets kept its scores from being constant, so nothing warned.
The rule now also applies to the input of each matrix product and convolution. A gate still does not count, because the values that it multiplies have passed no sigmoid.
Test: `test_sigmoid_layers_beside_key_offsets_lower_the_default_penalty`.
