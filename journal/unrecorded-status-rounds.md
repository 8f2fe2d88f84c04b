# `status` silently dropped its guard against falling rounds

**Found by** a review of the history for suppressed errors.

**How it showed.** With a read-only kit or a full disk, `status` ignored the rounds of its earlier reports, and said nothing.

**Cause.** It suppressed every `OSError` around the record, beginning with that of the lock file, and a decoding error too.

**Fix.** An unwritable record still applies, and each failure is a warning. An error would hide the job from its operator when a disk is full.
If the kit is unwritable, `status` keeps a second record in the user's `$XDG_STATE_HOME/gradmesh`.

**Open.** If neither is writable, or for another user, a round can fall if lagging workers answer after others did.

**Tests:** `tests/client/test_reported_rounds.py`. The expected failure there is the open case.

**Also open.** An independent test of client histories asked with a second kit after a kill, and got one round less than the first kit had shown. The others know a
worker's round only from its latest push. `test_the_others_report_the_last_published_round_of_a_dead_worker` is that expected failure. Three designs were rejected:
the job's round would overstate a worker that died long ago, a worker that published only what a version lists for it would never advance while it is
left out, and a record in the memory of the workers that answer is lost with them.
