# Each restart added a segment

A review of the code found that each process begins a segment, which repeats two totals and a round's input, and that only compaction deletes segments.
In a simulation without a quorum, 2 files became 42 after 40 restarts. A large model's crash loop would have filled the disk.

A start now replaces the last segment if that has no entry. The checksums are chained across segments, so deleting an earlier one instead would break the log.
A kill between that rename and the update of the commit counter makes the next start unverified, which is safe.
The test is `test_restarts_without_a_quorum_do_not_lengthen_the_log`.
