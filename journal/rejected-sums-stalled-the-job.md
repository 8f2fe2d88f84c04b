# An aggregator with invalid sums stalled the job

**Found by** an independent test of the operator's tools. One of 20 workers was the only route of four others, and forged its sums. The job made 6 rounds in 90 s, and 375 in 20 s if that worker was killed.

**Cause.** Its parent dropped each sum, but its subtree stayed connected and unanswered. More than `f` workers were then missing, for which the leader waits a start timeout.

**Fix.** In a defended job, the subtree of a child whose latest push was invalid counts as lagging, which every ancestor already knows not to await. A valid push or another parent ends that.
An aggregator that sends nothing still causes those waits.

**Test:** `tests/protocol/test_rejected_sums.py`.
