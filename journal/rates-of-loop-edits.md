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
and it led a rollback with 10 times the rate. The second version kept 64 earlier rates and silently ignored
unusual ones. An independent review then measured 51 times the rate with a decay every 4 rounds, and a tenth of
it after a warm-up whose edits cancel out, so that the restarted loop showed no edit at all.

Skipped rounds now always get the job's rates, and the loop's own rate holds from its current round. The summary
keeps 1,024 earlier rates (about 14 kB), or 64 for each group if that is more, and marks a truncation. A rate that
is truncated, or above 16 times the loop's highest, is unknown: a worker that must step such a round raises an
error.

The summary first omitted a rate that is edited in consecutive rounds, so a restarted loop repeated those at the initial rate. It now records them like any
other edit. A loop with `lr *= 0.99` in its body also continued from an outdated rate whenever its round jumped. Each record now has the factor of its
edit. If the first edit after a jump has the factor of a single step, it is applied to the job's rate instead, and refused if that is no longer known.
A rate from the loop's own iteration counter looks like any assigned rate, and stays wrong after a restart.

Schedulers are copied through every object that refers to the optimizer. Only edits before the first call of
`iterate_batches` count as made by a worker with an empty loader too.

A summary takes about 20 bytes for each edited item, and a restart replays the schedule from the edit.
A rate that is set in every round costs its loop 1 to 3 ms a round.
`tests/pytorch/test_loop_edits.py` compares eleven loops and three schedulers with plain PyTorch.

A later test of the clients staged edits of `requires_grad` and `weight_decay`. A restarted loop repeated all but the last wrongly, and ended 45% to 101% off.
The summary now keeps earlier values of every item, and one that is no number counts as unknown. A loop that edits after its `step` took its first step after
a restart at the initial rate. That step now has the job's rate, while `param_groups` keeps the loop's, which the loop may still multiply.

An independent test of the PyTorch fixes then restarted a loop that edits at the end of an epoch. Its initial value was recorded for its first
round, and undid the edit when a rollback repeated that round: a layer stayed frozen, with 17% more loss. A rollback now deletes that record
(`test_edit_at_the_end_of_an_epoch_survives_a_restart_and_a_rollback`).

## The job's record holds

The same test found that a restarted loop refused the job's rate after a warm-up over more than a factor of 16, and that a loop which halves its rate at each
epoch's end returned to its initial rate. Both came from trusting a restarted loop's own value from its second round on.

The job's record now holds for every skipped round and every item, and the loop continues from it. `EditRecorder` runs a round again to observe what an edit
depends on: first with the loop's outdated values, so that it can catch up, and then with the job's. Co-signers check a value when it enters the record, which
replaces the limit of 16 on its use. Two runs with equal inputs and different edits show a counter, which is refused. The record also has its first round, so
an edit from before an upgrade makes earlier rounds unknown instead of wrong.

**Open.** A counter that edits only now and then shows nothing after a restart until its first edit, so an edit that was due before that is missed.
Until then it makes the same calls as a loop without edits, and afterwards the same as one that tests `optimizer.round`. Only running the body once for
every earlier round could tell them apart, which would repeat the whole training at each restart.

**Tests:** `test_job_restarts_in_any_round_and_inside_a_repeat` and the five after it in `tests/pytorch/test_loop_edits.py`.
