# A restore undid a confirmed revocation

An independent test of the operator's tools revoked a worker, and restored the others' state directories. The revoked kit trained again, while
`status`, `audit` and `check` showed nothing. The rollback to release 0.3.0 did the same.

Amendments were only in the commit log, and no command compared them with the kit's. They are now [in the kits too](membership-after-disk-loss.md).
Each answer has the digests of the logged amendments, and the three commands exit with 1 if one of the kit's is missing. `stop` sends them with its request.
A change costs the operator one synced file for each member.

The test is `test_a_revocation_survives_the_loss_of_all_logs_or_else_commands_fail`.
