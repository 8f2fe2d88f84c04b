# A worker with a hung gradient never exited

**Found by** independent tests of the protocol and of the runtime. The worker closed its port, kept the lock of its state
directory, and ignored SIGTERM and SIGINT.

**Cause.** It joined every executor without a timeout, on the thread that runs the signal handlers. Closing the shard and the
interpreter's shutdown join further threads, which a hung mount blocks too.

**Fix.** Computations and the shard's `close` run on daemon threads, and are abandoned after 2 s. A command that has abandoned
a call ends with `os._exit`. Only a commit is awaited, since the state directory must stay locked until it ends.

A review also found that SIGTERM during the start did not give exit code 0. A thread now exits on it, also while the main
thread is blocked in a read.

**Cost.** After an abandoned call, the command runs no `atexit` function. A Python program gets control back from `run_worker`,
but its own exit can still wait for a hung read.

**Test.** `tests/worker/test_blocked_calls.py`.
