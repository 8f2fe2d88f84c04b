# The history's syncs blocked the event loop

**Found by** a test of the limits, with 21 real workers and a delay in every sync. With 6 s for a sync, `status` listed a running worker as `unreachable`.

**Cause.** Every 60 s, a worker replaced `history.msgpack` on the event loop, which syncs the file and its directory. The loop then answered no probe for two syncs.
From 0.5 s for a sync, that exceeds the link timeout, so its parent and its children dropped it once a minute. The write waited until no commit was in progress, which avoids a disk that hangs, but not a slow one.

**Fix.** The loop encodes the history, and the thread of the checkpoint files writes it. No further write is due until that one has ended, so a disk that hangs queues only one.
The last write uses the same thread, so an earlier one cannot replace it, and the worker awaits it before it closes its port.

With 3 s for a sync, the slowest answer of a real worker in 130 s took 6.1 s before, and 0.5 s after.

**Test.** `test_a_worker_answers_while_a_sync_hangs[history]`.
