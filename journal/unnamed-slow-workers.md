# `status` did not name the worker that slowed a job

**Found by** independent tests of slow disks and links. One slow disk slowed every round, but no round took a liveness timeout, so
`wait_reason` stayed null. A connected worker whose gradient was too slow for the sum was shown as `unreachable`.

**Cause.** Only the leader knew for whom it waited. A member's state depended on whether the latest version had its total.

**Fix.** The leader announces the workers for which it has waited for over half of its recent time, and `status` lists them as
`term.slow_workers`. A member with a path to the leader is `training`. The audit still names it while the sum lacks it.

**Limits.** A slow leader is not named during its own term. While an aggregator waits, its whole subtree can be named.

**Test.** `tests/protocol/test_slow_workers.py`.
