# The round of an exported model fell

**Found by** an independent test of recorded client histories.

**How it showed.** Repeated exports of one worker had the rounds 299 and then 104. A program that keeps the highest round kept a discarded model.

**Cause.** The model file's `round` was the position in the schedule, which a rollback lowers.

**Fix.** It is the job's round, which does not fall. Exports during the repeated rounds have equal rounds, and the later one counts.

**Test:** `test_the_round_of_an_exported_model_does_not_fall_in_a_rollback` in `tests/protocol/test_rollback.py`.

**Again,** in independent tests of the operator's tools and of the core: after a rollback, `export` wrote the initial model as "the model of
round 1500" of 1,500, and `status` showed no repeat. The file now has `position` beside `round`, and both commands print the position while
it is below the round. That test covers the position too, as does
`test_status_has_a_position_only_while_the_job_repeats_rounds`.
