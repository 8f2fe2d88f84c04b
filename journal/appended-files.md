# A CSV file that received appends lost its rows

An independent test of the data connectors appended a line to a provisioned file every two seconds.
After a restart, or once another file arrived, the worker trained on 10 of its 400 rows to the end.

A version of a file was its size and modification time, and only the current version could be read.
The accepted one counted as removed, and the current one was never the same in two scans.

A CSV version is now the file's first `size` bytes, so it outlives appends. That prefix must end at a
line boundary and encode. If a file was overwritten instead, its loaded rows stay and other changes
wait, because loading them would drop those rows. A rotation shows in a new file that has the accepted
bytes. The new log is then taken as soon as it is valid, since it too may never be stable. A first attempt
went by the inode alone, and a second test showed that it missed a rotation by copy and truncation.

A digest of each file would tell an append from a longer rewrite exactly. It was not built: stored
histories have none, and the mistaken prefix consists of valid rows that the scanner replaces.

The cost is one more pass over an appended file at a restart. The history's format is unchanged.
`tests/data/test_changed_files.py` has appends, rotation and a slow rewrite.

An independent review then rotated a log by copy, compression and truncation, and no new file joined: the accepted bytes were
compared with compressed ones. They are now also sought in the decompressed content, at the cost of one more pass over each new compressed
file while a file is overwritten. `test_rotation_with_compression_keeps_its_rows` shows the bug. truncated-log-delayed-files.md covers a copy to another directory.
