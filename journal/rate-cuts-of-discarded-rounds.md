# Rate cuts of discarded rounds were applied again

An independent test of users' reports found it. `ReduceLROnPlateau` in `loop_state` cut the rate while a worker was absent. The job repeated those rounds with all workers,
and ended with a rate of 1e-8 instead of 0.01.

Every edit that a repeat omitted was forced on it, for the sake of flags outside `loop_state`. Never forcing an edit in a program with `loop_state` would lose the edits of programs that have both.
So an edit is forced only if the round changes `loop_state` exactly as it did the first time. Otherwise the declared variables have taken another path, and they decide.

The tests are `test_a_rate_cut_of_discarded_rounds_is_not_applied_again` and `test_an_edit_behind_an_undeclared_flag_applies_again_beside_loop_state`.
