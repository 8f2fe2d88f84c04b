# `stop KITS` returned before the workers had exited

**Found by** an independent test of the operator's tools.

**How it showed.** A copy of a state directory after `stop` raced with the worker's last writes, and a restart could find the directory locked.

**Cause.** `stop` waits for the port to close. A worker closed it with its event loop, before it had released its shard and its state directory.

**Fix.** After a stop request, the worker keeps a duplicate of its listening socket. `gradmesh worker` leaves it to the kernel, and a
program's worker closes it after the state directory.

**Test:** `test_stop_returns_after_the_exit_of_the_workers` in `tests/worker/test_kit_commands.py`.
