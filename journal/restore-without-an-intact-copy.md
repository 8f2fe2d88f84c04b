# A restore without an intact copy stopped a healthy job

This was a known limit, and an independent test of clients' requests showed it on real processes. The log cannot know which files exist, so it accepted the restore,
and all workers then waited for the checkpoint until another restore.

`restore --round` now looks for one intact copy before it signs: in a run's state directories, or by two requests to a worker, which verifies the file between them.
A member that cannot be asked may have one, so it permits the restore. `--index` must work without any worker, so it is checked in a run, and in a deployment if a worker answers. The workers also replace
damaged copies by themselves now, so all must be lost at about the same time.

The tests are the two in `tests/client/test_checkpoints.py` that refuse a restore.
