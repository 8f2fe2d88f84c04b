# Two zeroed headers and a backup could lose a log silently

A review of the journal listed these, and tests confirmed them. A log whose two headers were zero counted as
new, and was truncated. It now counts as corrupt if a file is longer than a header, so it is kept and
reported.

A program that copied its own state directory closed the lock file, which releases a POSIX lock, so a second
worker could write the same log. The holder now also has an open file description lock, which a forked child
closes. After such a copy, `stop STATE_DIRECTORY` still cannot find the process. Neither fix has a cost. The
tests are in `tests/storage/test_silent_damage.py`.

A read that fails with `EIO` ends the worker and leaves the log, because that error can be temporary.

A `flock` on the directory was tried first. An independent test showed that it conflicts with a user's `flock RUN gradmesh train`.
