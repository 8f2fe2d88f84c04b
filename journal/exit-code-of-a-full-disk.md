# A full disk at the start counted as bad input

An independent test of the operator's tools restarted a worker on a file system without free inodes. It exited
with 2, which the systemd unit does not restart.

Every `OSError` with a file name was taken for bad input. Now only errors about the path are, and the others
exit with 1. The test is `test_a_failed_write_at_the_start_exits_with_1`.
