# `stop KITS` returned while the workers still ran

An independent test of the operator's tools restarted a worker as soon as `stop` had succeeded. The old
process still held the state directory.

The command waits for the port, which a worker closed before it waited for its gradient. The port now closes
last. The test is `test_a_worker_can_restart_as_soon_as_stop_has_returned`.

A later test sent SIGTERM right after `stop`, and 13 of 15 workers exited with -15. Python resets its signal handlers to the default
during finalization. An `atexit` callback now sets the stop signals to `SIG_IGN`, which stays. `stop KITS` can still return just before
a process ends, because it sees only the port. The test is `test_a_stop_signal_during_interpreter_finalization_keeps_the_exit_code`.
