# Quorums before and after an amendment did not overlap

Independent tests of the operator's tools and of client histories found this on real processes. After one address change, a stale worker and
the new one took the durable model from round 6,008 to 377. One removal during a partition gave two final models, and the online audit passed.

The first version after an amendment needed a quorum of the members that *remained*. That set can be disjoint from an old quorum, and an
empty set counted as a quorum. Memberships between two versions were not checked at all.

Now the reporters must be a quorum of every membership since the version that the term continues from. Co-signers check this too.
That rule alone would block the removal of worker 0 of two, so a removed worker stays until the others have continued, and offers its version
and a signed report. A revoked worker cannot do that, and the launcher stops a removed one at once. There the command compares the worker's
version with a remaining member's, and waives the worker in the same amendment. The online audit now compares the finished workers' models.

No protocol can tell a dead quorum from one that is cut off. So removals alone no longer restore a lost quorum: the operator must sign
`members waive`. A waiver is valid only until the next version, and the job still waits for every absent worker that it does not name.
An implicit waiver in every revocation was rejected, because revoking two finished workers of three would end the job twice.

The tests are the first four of `tests/protocol/test_recovery.py`, and the last two of `tests/worker/test_restored_amendments.py`.
