# A model that early stopping restored had the last position

**Found by** an independent test of the clients and connectors.

**How it showed.** A job returned the version of position 240, and its model file had `position` 2000.

**Cause.** The file took the position from the final header, which is at the end of the schedule whichever model it has.

**Fix.** A final model that equals the best one has that version's position.

**Test:** `test_default_job_returns_the_model_from_before_it_overfits` in `tests/launcher/test_early_stopping.py`.
