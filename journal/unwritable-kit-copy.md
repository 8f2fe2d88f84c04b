# One unwritable copy of a worker's kit blocked every amendment

**Found by** an independent test of the operator's tools, with a read-only `kits/worker-0`.

**How it showed.** `members revoke` and `members deliver` failed before they sent anything, and the revoked worker trained on.

**Cause.** The copies were updated before the delivery, and the first error ended the command.

**Fix.** The command updates the other copies, delivers the change, and then exits with 1 and names the outdated ones.

**Test:** `test_an_unwritable_copy_of_a_kit_does_not_delay_a_revocation`.
