# Three starts that lost published rounds

All three were known limits. An independent test of clients' requests showed the first two on real processes.

| Start | Showed as | Fix |
|---|---|---|
| Empty kits on the issuing machine, after a first start elsewhere | Round 302 fell to 1 | A kit gets a marker only if all addresses are loopback, so that it cannot have run elsewhere in this job |
| A job's only provisioned worker, without its state and its amendments | Round 480 fell to 3 | It waits for a waiver of itself. The command that delivers the waiver also delivers the lost amendments |
| The directory that a moved worker left on its old machine | Reasoned | A starting worker that finds a later vote of its own in the log is no longer trusted |

The third rule suffices because the moved worker became trusted only through an entry that a member of every quorum has stored. The old copy must take that
entry before its vote can count. I first thought this case undecidable, since the old machine itself sees an ordinary restart.

The tests are in `tests/protocol/test_outdated_disks.py`, and `test_a_kit_that_can_start_on_another_machine_gets_no_marker`.

**Cost.** A deployment of one worker needs `members waive` at its first start, unless its address is a loopback one.

**What cannot be fixed.** Two or more provisioned workers that all lose their state and their amendments look exactly like the first start of any job.
An only worker without an address cannot receive a waiver, so it does not wait.
