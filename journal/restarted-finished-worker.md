# A restarted finished worker did not wait for a late one

An independent test of the core restarted a finished worker for one that had lost its disk. It exited after 3
s, before the other had started.

Its log said that all members had finished. That set is no longer stored, so a restarted worker stays until it
hears this again, or for `network.linger_seconds`. The test is
`test_a_restarted_finished_worker_lingers_for_one_that_has_lost_its_disk`.
