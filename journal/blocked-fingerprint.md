# A blocked fingerprint was not reported

**Found by** a review of the worker's threads. One of them samples the shard's files after each change, for the checks of `members add`. A read from a hung mount blocked it for ever, and so did an unexpected exception,
without an event or a failing `status`. Those checks then used an outdated sample.

**Fix.** The thread records its progress after each file. After 120 s without any, the worker reports that as it does a blocked scan.

The other threads of a worker need no such report:

| Thread | Why |
|---|---|
| Scanner | Has the same report |
| Prefetch and read-ahead | A gradient or a scan waits for it, and is reported |
| Quality | Holds the learner's lock, so the next gradient is reported. An exception gives `quality_failed` |
| Name lookup, queries of other workers | Their callers have timeouts |
| Signatures | No I/O |
| Closing the shard | Abandoned after 2 s |

That table is from reading the code. **Test:** `test_a_blocked_fingerprint_fails_the_status_until_it_continues`.
