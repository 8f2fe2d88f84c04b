# A read error at the start counted as bad input

A review of the fix in [exit-code-of-a-full-disk.md](exit-code-of-a-full-disk.md) suspected this. With `ESTALE` on its kit, its
shard's directory or a data file, a worker exited with 2, which the systemd unit does not restart. So a short outage of a
network file system kept it out of the job. On a new state directory, it also called its own shard foreign, and recommended
`--accept-new-data`.

Those readers turned every `OSError` into an `InputError`, and an unreadable file matched no digest. A `ReadError` now has the
exit code of its cause, and a shard is refused only after its files have proved readable. The test is
`test_a_failed_read_at_the_start_exits_with_1`, which plants the errors in a real worker process.
