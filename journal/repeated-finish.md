# A second `finish` halved the job

An independent test of clients' requests repeated `finish` after a repair, and the end fell from 918 to 481. The ledger computes the end from the position, which a restore sets back.
Another test ran `finish` at the last round: the command took "0 rounds remain" for a finished job, and skipped the delivery of what it had signed.

The command now signs nothing if the latest change of the length is a `finish`, and returns 0 only for a finished job. A flag in the ledger would have done the same, but changes the replay.
The tests are in `tests/steering/test_confirmations.py`.
