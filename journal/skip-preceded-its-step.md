# Two changes of the schedule were applied at the wrong step

**Found by** independent tests of PyTorch programs and of the operator's tools, on real processes.

- Early stopping skipped rounds, and then applied a sum whose totals had the rate of the former position. A trainer with its own scheduler refused that step. The skip now follows the step, and invalidates the totals.
- A `restore` of a checkpoint beyond the job's new end finished the job at once, with an undecayed model. It now adds `decay_rounds`, as a `set` of a length that the job has passed does.

**Tests.** `test_a_skip_of_rounds_follows_the_step_whose_totals_have_the_former_rate` and `test_a_restore_of_a_later_position_than_the_new_end_finishes_after_a_decay`.
