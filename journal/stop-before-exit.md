# `stop KITS` returned while the workers still ran

An independent test of the operator's tools restarted a worker as soon as `stop` had succeeded. The old
process still held the state directory.

The command waits for the port, which a worker closed before it waited for its gradient. The port now closes
last. The test is `test_a_worker_can_restart_as_soon_as_stop_has_returned`.
