# A backup of a finished job published its old last round

An independent test of clients' requests backed up a finished worker, extended the job, and restored the backup. `status` and `gradmesh_round`
fell from 500 to 150. `reported_round` took a finished log for a current one, which was true until `set training.rounds` existed.

An unverified worker now publishes its last round only when the members that are not known to have finished, together with itself, cannot be a quorum.
That is the rule of `count_votes`. The tests are in `tests/protocol/test_outdated_disks.py`.

**What cannot be fixed.** Alone, such a worker has the same files as a finished one after a reboot. If it waited for the others, every finished worker
that systemd starts after a reboot would run for ever. So it still exits with 0 after `linger_seconds`, and logs `unconfirmed_result`.

**Cost.** A finished worker that is started alone has no round in `status`.
