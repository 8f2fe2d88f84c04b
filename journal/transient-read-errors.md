# One read error froze a table at its old version

An independent test of the data connectors made a directory unavailable for a millisecond while the scanner
validated a commit. The verdict "invalid" was cached until the file changed, and a table's files never do.

Errors of the file system are now a `ReadError`, which is reported once and retried in each scan. A failed
`stat` no longer counts as a deletion. An unreadable file costs one attempt a scan. The test is
`test_file_is_read_again_after_an_io_error`.
