# An export from release 0.3.0 claimed a rollback

**Found by** an independent test of the operator's tools.

**How it showed.** The model of round 2,312 was exported with `position` 2,000, and a note that the job was repeating rounds.

**Cause.** An imported version has the position from which the upgraded job will resume.

**Fix.** Its model's position is its round.

**Test:** `test_an_export_of_an_old_log_has_the_position_of_its_model`.
