# A slow worker stayed out for its whole backoff after one hang

**Found by** an independent test of the backoff (degraded-uplinks.md). The job discarded 440 rounds instead of 59.

**Cause.** Only a push with a total ends a backoff. While no leader waits, a gradient that takes over 4 rounds has expired when it is finished.

**Fix.** If a slow worker is absent when it starts a gradient, the total's age counts from the version at which it is finished. That applies only to a gradient
within 10 liveness timeouts and 16 typical gradients, so a worker that would outlast every wait stays out. On five real processes, with one
20 times slower and a hang of 10 s, the rollback fell from 414 rounds to 36.

**Cost.** One older gradient can count in up to five steps. A rollback of the absence discards them.

**Test.** `tests/protocol/test_slow_worker_backoff.py`.
