# An addition beside a dead worker makes the job wait

An independent test of client histories killed worker 0 of three and added worker 3. The job then waited for worker 0, where 0.4.0
continued. An empty log does not count towards a quorum, and workers 1 and 2 alone are none of four.

This is open. Trusting the empty log of an added worker would lose rounds: workers 0 and 3 are a quorum, so they can publish rounds
while 1 and 2 are cut off. If worker 0 then stops and worker 3 gets a new machine, the others see the same reports. A safe rule would
need evidence that no absent worker has led a term since the addition, which the reports do not carry.

`status` names the dead worker, and removing or waiving it ends the wait. `tests/protocol/test_recovery.py` shows both remedies, and
has the wait as an expected failure.
