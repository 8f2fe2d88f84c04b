# A step is not exactly the sum of the latest gradients

Two faults against the brief's promises stay open. Neither was tried in this round. Each has an expected failure in `tests/protocol/test_exact_sums.py`, with a passing control.

## Rounding exceeds 1e-6

The check of every promise measured 0.6% to 0.95% in one step of a large model with 8-bit sums. An independent test of the core then found 5e-5 to 6e-5 for a logistic model
of 12 features without any fault, and 7e-8 with `tracking.share_bits = 32`. The test here has 2.9e-5.

Pushes of built-in models have 16 bits by default, and 8 or 4 if they are large. The rounding has no bias, but the audit compares the totals after it, so it reports 0.
Small factory models already get 64 bits. More bits multiply the traffic, so the default waits for measurements of its cost in time.

## A late total counts again

From 20 workers on, a step does not wait for a late worker, and uses its previous total for up to 4 further steps. The check of every promise saw rows count twice on real processes.
In the test's simulation, a worker at a tenth of the speed has one minibatch in 5 steps.

That is how the worker keeps its weight without setting the pace. Omitting it instead would make a debt, whose repayment also multiplies rows, and waiting would slow all others.
