# A finished deployment accepted a new member

An independent test of client histories added a worker just after the job had ended. The command succeeded,
and the audit passed with that member at weight 0.

Only a run was checked for its end. The command now asks the workers, and refuses anything but a revocation if
most have finished. A change can still cross the final certificate, so a finished worker reports each later
member as missing. The test is `test_a_member_that_was_added_after_the_end_is_missing`.
