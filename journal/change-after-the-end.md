# A finished deployment accepted a new member

An independent test of client histories added a worker just after the job had ended. The command succeeded,
and the audit passed with that member at weight 0.

Only a run was checked for its end. The command now asks the workers, and refuses anything but a revocation if
most have finished. A change can still cross the final certificate, so a finished worker reports each later
member as missing. The test is `test_a_member_that_was_added_after_the_end_is_missing`.

An independent test of the operator's tools then removed a worker after all had exited. `members deliver` and `audit`
succeeded once a finished worker ran again, although the model had that shard in full: only added members were compared with
the final version. A finished worker now also names each later removed or revoked worker with rows, and `deliver` exits
with 1 unless the change is a revocation. The model file stays as it was certified. The tests are
`test_a_member_that_was_removed_after_the_end_is_missing` and `test_a_removal_after_the_end_is_not_confirmed`.
