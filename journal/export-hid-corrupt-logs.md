# `export` took a corrupt log for an untrained worker

**Found by** an independent test of the operator's tools.

**How it showed.** `export` said "has no trained model" for a trained worker with a corrupt log. In a run it silently took another worker's model,
which can be older, and with a corrupt `before-rollback/` the partly repeated one.

**Cause.** The shared reader counts a corrupt log as an empty one.

**Fix.** `export` fails with the log's error if it has no other source, and otherwise warns of each log that it skips.

**Tests:** `tests/client/test_corrupt_exports.py`.
