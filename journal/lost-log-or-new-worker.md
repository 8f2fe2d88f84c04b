# A lost log looked like a new worker

An independent test of the membership rules erased three disks of seven, and started those workers with two
that had never run. The job began again at round 0. In another job, the removal of the worker that `status`
named as required discarded its rounds.

An empty log was trusted before the first version, and if only removed workers were absent, because new and
added workers have one too. A worker now writes `has-trained` to its kit, and an empty log beside that file is
never trusted. `members remove` also refuses a required worker. A read-only or newly copied kit has no such
evidence. A failed write of the marker is retried at each commit.

Never trusting an empty log beside a read-only kit was rejected. Such a job's first start would wait for every member, although the
Compose file of 0.4.0 mounts its kits that way. `tests/worker/test_trained_marker.py` has the expected failure.

The tests are `test_lost_disks_and_late_workers_do_not_start_the_job_again` and
`test_a_removal_does_not_end_the_wait_for_a_lost_disk`.
