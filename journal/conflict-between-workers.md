# A stale worker confirmed a conflicting amendment

An independent test of the membership rules restored the operator's kit while only a stale worker ran. That
worker confirmed a second amendment of the same version. Afterwards every command failed, with a remedy that
did not work.

The commands now tell a conflict between workers from one with the kit, and name the remedy for each. The
confirmation remains possible: neither party has any record of the first amendment, and requiring a quorum
would forbid changes to a job that has lost it. The test is
`test_a_conflict_between_two_workers_has_a_remedy`.
