# `export` replaced a trained model with an untrained one

**Found by** independent tests of the operator's tools and of the core.

**How it showed.** A periodic `export` during repeated rounds wrote a less trained model, even the initial one, as that of the job's latest round.

**Cause.** A rollback replaces the stored version, and the job's round does not fall.

**Tried.** A `position` in the file and a printed note, in exported-round-fell.md. A script still deployed the model.

**Fix.** Before a worker commits a lower position, it stores its version in `before-rollback/`, unless that has a higher one. `export` takes
the higher position of the two, with its weights and missing workers. It refuses position 0.

A review of that fix found that a worker that was revoked during the repeat was not named, because the retained state has old amendments. `export` now uses the current ones. An independent test of that change found the same
for a stopped run, whose newest amendments are only in its kit (`test_export_names_a_worker_that_was_removed_from_a_stopped_run`).

**Cost.** One checkpoint for each worker at a rollback. A worker that was absent, or lost its disk, lacks that model. Its export prints the position.

**Test:** `test_export_has_the_model_from_before_a_rollback_until_the_repeat_passes_it` in `tests/launcher/test_launcher.py`.
