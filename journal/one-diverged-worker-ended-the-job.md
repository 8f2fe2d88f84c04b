# One diverged worker ended the healthy ones

An independent test of the defence let one of 20 workers diverge at a first start, or before a reboot of ten others. 9 to 15 healthy workers exited with 4,
which systemd does not restart, and `members waive` then failed. `check_remaining_members` treated a failed worker whose vote the start required
as the end of the job, although a waiver ends that wait.

The others now exit only if they are no quorum, or cannot sign any term. The test is
`test_a_quorum_that_needs_the_vote_of_a_diverged_worker_waits_for_a_waiver`.
