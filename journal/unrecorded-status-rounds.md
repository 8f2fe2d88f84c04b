# `status` silently dropped its guard against falling rounds

**Found by** a review of the history for suppressed errors.

**How it showed.** With a read-only kit or a full disk, `status` ignored the rounds of its earlier reports, and said nothing.

**Cause.** It suppressed every `OSError` around the record, beginning with that of the lock file, and a decoding error too.

**Fix.** An unwritable record still applies, and each failure is a warning. An error would hide the job from its operator when a disk is full.

**Open.** Without a writable record, a round can fall if lagging workers answer after others did.

**Tests:** `tests/client/test_reported_rounds.py`. The expected failure there is the open case.
