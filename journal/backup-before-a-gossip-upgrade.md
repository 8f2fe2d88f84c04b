# A backup from before the upgrade of a gossip job counted as intact

An independent test of the operator's tools restored a backup of a 0.3.0 state directory on a rebooted machine. That worker and a stale one were a quorum,
and round 2,648 fell to 967. The conversion trusted every gossip log unless the commit counter showed a later one, and a reboot clears the counter.
It did so because a worker that refuses the others' gossip model never votes, so requiring every vote would stall such a job.

A converted log is now unverified, like that of any other release. A run is the exception, because there is evidence: `train` sees all state directories,
and sets the first-start markers if none has a segment. `test_only_the_first_upgrade_of_a_whole_run_trusts_a_gossip_log` covers both.

**Cost.** A deployment of 0.3.0 waits for every member once, and needs a waiver for one with an outlying model.
