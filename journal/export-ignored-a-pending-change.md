# `export` passed while the audit failed

An independent test of the operator's tools cut the operator off for one `set`. `audit` and `status` then said `failed`, because the workers lacked a change of the kit, but `export` with the same kit exited with 0 and wrote `passed`. A pending `revoke` takes the same path.

`export` judged only by the checkpoint's ledger. It now also applies the audit's comparison of the answers, which covers different final models too, and writes nothing if that fails. Workers without a quorum are left out, or one that is cut off would block every export.
Letting the audit pass beside a pending `set` would also have given one verdict, by a looser check. The metrics cannot know of a change that no worker has.

**Cost.** An export that runs in the moment between the signing of a change and its delivery exits with 1.

**Test:** the end of the test of restored kits in `tests/worker/test_restored_amendments.py`.

## Two faults of that fix

A later independent test of the operator's tools found both.

- **A minority passed.** Without a quorum every answer was left out, although the checkpoint then comes from exactly those workers. They are now left out only if another has a quorum.
  Test: `test_an_export_from_a_minority_is_refused_only_if_that_lacks_a_change`.
- **A finished deployment of 0.3.0 was refused.** Each of its workers converts its own model into a start checkpoint, and the online audit took their digests for different final models. 0.6.0 had that false audit too, but exported.
  The audit of the disks already skipped start checkpoints. A status now marks them, and the online audit skips them too.
  Test: `test_a_finished_deployment_of_gossip_workers_is_audited_and_exported`. My first version also skipped those of 0.4.0 and 0.5.0, whose final models must be equal; the test of the fix found that. One gossip worker can still log a needless `outdated_version`.
