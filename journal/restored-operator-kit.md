# A restored operator's kit confirmed a change that no worker had logged

An independent test of the operator's tools restored `kits/` from a backup that lacked two amendments. `members revoke` exited with 0, and the
revoked worker trained on.

The command compared only the number of amendments, and workers silently dropped one with a used version. Now the command fetches the workers'
amendments before it signs, and a confirmation compares digests. Each amendment has the digest of the previous one, and a conflict is an error
in the command, in a message and at a worker's start. This costs two more queries for each command.

The test is `test_a_restored_kit_continues_the_logged_amendments_or_names_its_conflict`.
