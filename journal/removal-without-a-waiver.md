# An upgraded run waited forever for a removed worker

**Found by** an independent test of the operator's tools.

**How it showed.** Release 0.3.0 or 0.4.0 removed or revoked one of three or four workers of a stopped run. After the upgrade, `train` hung without a message.

**Cause.** Those releases signed no waiver with a removal, and the launcher never starts a former member.

**Fix.** At its start, the launcher applies the rule of `members remove`: it waives the former members that the run needs, if a remaining member's
log has their rounds. Otherwise it prints the `members waive` command. Unfinished imports always count as a copy, because a removal restarts such a job.

**Cost.** A run whose members are no quorum of an earlier membership reads its logs twice more at each start.

**Tests:** `test_a_run_resumes_after_a_removal_without_a_waiver`, and `test_the_launcher_waives_no_rounds_that_only_a_former_member_has`.

An independent test of this fix found that 0.3.0 then cannot read the run's kit. A return to that release needs a backup of it.
