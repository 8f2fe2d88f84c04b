# A late worker missed the finished one that was restarted for it

**Found by** an independent test of the protocol, in 3 of 8 trials with 200 members.

**Cause.** A large job sends few probes from each worker, because it expects many workers to share the search. Two workers alone
needed 66 s for 200 members, but a finished one stays for 30 s.

**Fix.** A worker that has finished or has no quorum divides the search by the number of workers that it is in contact with. Together
they probe each absent member six times within `network.linger_seconds`.

**Cost.** A lone worker of 900 dials 180 addresses a second.

**Tests.** `test_a_lone_worker_dials_every_member_within_half_of_the_linger_time`, and `tests/protocol/test_late_workers.py`.
