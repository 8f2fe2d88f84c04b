# The gradient floor stalled parameters with small gradients

An independent test of the fix in rare-positives.md found this regression. The example factorization machine learned no interaction
on two workers: an AUC of 0.50 against 0.74. A column with deviation 0.02 under `standardize = false` cost 4% of the loss.

The floor assumed that one row's gradient is about 10, as a rare standardized flag's is. Factors of 0.01 have a thousandth of that,
so their steps were tiny.

That value is now only the floor's upper limit. Each parameter's floor follows its own largest gradient, and falls in proportion to later
squared gradients, not with time. For ordinary noise, that leaves about Adam's divisor at any scale. After a rare positive, the negatives are too small
to lower it. Above the limit, Adam forgets as usual: without a limit, a similar rule cost up to 1% on public data.

The cost is less protection before a flag's first positive. In lockstep simulations with one positive a round, ten flags get 0.77 of their
positives instead of 0.87, and on other data 2 of 10 are inverted instead of none. With the default 16 positives a round, or in 8,000 rounds, the two rules agree.

`tests/training/test_small_gradients.py` shows the bug.
