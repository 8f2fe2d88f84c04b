# A second `finish` halved the job

An independent test of clients' requests repeated `finish` after a repair, and the end fell from 918 to 481. The ledger computes the end from the position, which a restore sets back.
Another test ran `finish` at the last round: the command took "0 rounds remain" for a finished job, and skipped the delivery of what it had signed.

The command now signs nothing if the latest change of the length is a `finish`, and returns 0 only for a finished job. A flag in the ledger would have done the same, but changes the replay.
The tests are in `tests/steering/test_confirmations.py`.

## A first `finish` during a repair

An independent test of the core read in the code that this lost training too. After a restore of 200 steps, a `finish` ended the job 50 steps later, without the rest of them. That was shown on the ledger alone.
The ledger now [records the discarded steps](restore-across-a-lower-rate.md), so the decay counts from their end. Commands get the same position, so `set` refuses an end before it, and `finish` prints the longer time.
The test is `test_an_end_that_is_set_during_a_repetition_keeps_the_discarded_steps`, which was an expected failure.
