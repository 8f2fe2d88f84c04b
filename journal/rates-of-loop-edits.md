# Leaders used wrong learning rates

An independent test of the PyTorch clients found four cases.

| Case | Result | Cause |
|---|---|---|
| An added group, after a restart | 100 times the rate | The restarted loop added the group after the schedule had decayed |
| An added group, in a repeat | A worker ended at weight 0.75 | The loop's scheduler never went back once the loop had edited anything |
| A scheduler in an attribute of another | No decay | The inner one stayed bound to the user's optimizer, not to the leader's copy |
| A leader with an empty loader | 100 times the rate, without the documented error | Edits before a process's first step did not count |

`LoopSchedule` now records each edit with its round, and undoes and redoes it as the round moves. Every
version's summary has the round and value of the job's edits. A loop that has skipped rounds moves its own
edit to that round, if the job's value equals its own or leads to it. Taking the job's values unchecked would
let one leader set the rate of all later ones, and a record on each disk would not help a late worker.

The first version recorded only each item's latest edit. A second test restarted a worker after two milestones,
and it led a rollback with 10 times the rate. The summary now has up to 64 earlier rates of each group, which a
loop takes within the limits that apply to a co-signer.

Schedulers are copied through every object that refers to the optimizer. Only edits before the first call of
`iterate_batches` count as made by a worker with an empty loader too.

A summary takes about 20 bytes for each edited item, and a restart replays the schedule from the edit.
`tests/pytorch/test_loop_edits.py` compares seven loops and three schedulers with plain PyTorch.
