# `stop` reported success while the launcher ran

An independent test of the operator's tools stopped a run of release 0.3.0 with the new command. That launcher
does not read the new flag, and restarted its workers.

The command ignored its timeout. It now fails if the launcher still holds its lock. The test is
`test_stop_fails_if_the_launcher_keeps_running`.
