# A removal lost published rounds after one restored disk

**Found by** an independent test of the operator's tools.

**How it showed.** Of three workers, one was stale, one was restored from a backup, and the third was down with the rounds. Removing the third
before the start timeout let the job continue from round 196, after 1,789. After the timeout, the same command was refused.

**Cause.** If only removed workers were absent, a restarted worker's disk was trusted unless its kit showed a lost log.

**Fix.** The rule after the start timeout applies to them too, without the wait: the reporters must be a quorum without the empty logs and
`max(1, f)` further restarted workers. In a run, `members remove` reads the logs, and waives the worker if another has its rounds.

**Cost.** A deployment of up to four members waits for a worker that was removed while the others were stopped, until it is started or waived.

**Test:** `test_a_removal_does_not_end_the_wait_for_a_restored_disk` in `tests/protocol/test_recovery.py`.
