# A restart trained on a rejected file

An independent test of the data connectors overwrote a shard's only file with a truncated export. The
running worker rejected it, but after a restart it trained on its 21 rows, one with a cut-off number.

The restart had rules of its own, and took all current files if no recorded one remained. It now uses
the scanner's checks, in `FileScanner.restore_files`. An invalid replacement or an emptied directory
ends the worker with the cause. If recorded files are gone, the valid new files are taken at once,
because a compaction may have moved the rows there.

Such a restart reads the new files twice, and a restart in the middle of a rewrite fails until the file
is complete. The test is `test_restart_refuses_a_truncated_replacement`.
