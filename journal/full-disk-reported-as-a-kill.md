# `train` reported a worker on a full disk as killed

**Found by** a review of the fix in [tracebacks-on-a-full-disk.md](tracebacks-on-a-full-disk.md).

**Cause.** A local worker wrote its error before it recorded its exit code. That write failed too, and `train` takes a missing exit code for a kill.

**Fix.** The exit code is recorded first. The message itself is still lost if its file cannot be written.

**Test:** `test_a_worker_that_cannot_write_its_error_records_its_exit_code`.
