# A second upgrade discarded the training since the rollback

An independent test of the operator's tools upgraded a job, added a worker, rolled back, trained on and upgraded again. The added worker still
had a signed version, which replaced round 10,334 with 698 on every disk.

Versions were ordered by term first, and imports have term 0. Now a version supersedes another only if its number is also at least that of the
other's parent, which a quorum has synced. Workers keep their model against any other version and log `outdated_version`, and the leader does not
wait for it. The stale worker's pushes are too old to be held, so it signs a report, and then takes the new term's version.

Preferring the higher number in both directions was rejected: an unsigned import could then replace a signed version. Such an upgrade takes one
start timeout longer. The test is `test_a_second_upgrade_prefers_its_imports_to_a_version_of_the_first`.
