# Commands ended with a traceback on a full disk

**Found by** an independent test of the operator's tools.

**How it showed.** `members`, `provision` and a starting `worker` printed a traceback that named no file.

**Cause.** An OSError from a write or a sync has no file name, and the command line translated only those with one. The event log added its own tracebacks.

**Fix.** An atomic write adds its path to the error, other disk errors get a message too, and the event log drops what it cannot write.
A review also found that an unreadable `amendments.jsonl` ended a running worker at an amendment. It now gives `kit_outdated`.

**Tests:** `tests/cli/test_disk_errors.py`.
