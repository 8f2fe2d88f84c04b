# Several steps for one batch slowed a job without limit

An independent test of the PyTorch clients took ten steps for each batch. Rounds grew from 0.3 s to 10 s.

A round inside a batch has an empty range of data positions. The contributor took its total for an unapplied
one, and waited four round times before the next gradient, which raised the round time. A total now counts as
unapplied only if the data position is not at its end.

The defence's moving average made the same mistake: each such gradient replaced the previous one, so the
roots' inversion gave a wrong gradient. Positions for single steps would have avoided both, but would change
the meaning of stored positions. A round inside a batch is therefore not repeated if it was not applied.

`tests/pytorch/test_steps_per_batch.py` runs with and without the defence.
