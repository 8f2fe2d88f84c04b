# A new job waited because of an earlier job's `has-trained`

**Found by** an independent test of the operator's tools.

**How it showed.** New kits were copied over the old ones. With five of six workers started, the job stayed at round 0 beyond its start timeout.

**Cause.** The [marker](lost-log-or-new-worker.md) was an empty file, so each new log counted as a lost one.

**Fix.** It has the job's ID and the worker's index. A corrupt one still applies.

**Test:** `test_the_marker_does_not_apply_to_another_kit_in_its_directory`.
