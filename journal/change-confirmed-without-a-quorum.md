# A final model silently lacked a confirmed change of members

**Found by** an independent test of the core.

**How it showed.** The operator and one of five workers were cut off. `members remove` exited with 0, the other four finished, and no model file named
the removed worker, not even that of the worker that had logged the change.

**Cause.** `status` named the members of later amendments, but the model file did not.

**Fix.** Both use one function. `members` warns if the workers that answer report the lack of a quorum.

**Open.** The cut-off quorum has had no message about the change, so its files cannot name it. Requiring a quorum for the command would not help
them, and would prevent the removals that restore a quorum.

**Tests:** `test_a_final_model_names_a_change_that_it_lacks`, and the expected failure after it, in `tests/protocol/test_recovery.py`.
