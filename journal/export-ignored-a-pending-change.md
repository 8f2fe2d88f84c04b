# `export` passed while the audit failed

An independent test of the operator's tools cut the operator off for one `set`. `audit` and `status` then said `failed`, because the workers lacked a change of the kit, but `export` with the same kit exited with 0 and wrote `passed`. A pending `revoke` takes the same path.

`export` judged only by the checkpoint's ledger. It now also applies the audit's comparison of the answers, which covers different final models too, and writes nothing if that fails. Workers without a quorum are left out, or one that is cut off would block every export.
Letting the audit pass beside a pending `set` would also have given one verdict, by a looser check. The metrics cannot know of a change that no worker has.

**Cost.** An export that runs in the moment between the signing of a change and its delivery exits with 1.

**Test:** the end of the test of restored kits in `tests/worker/test_restored_amendments.py`.
