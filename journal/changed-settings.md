# Settings change by amendment

**Problem.** A job of three weeks could not change its rate, its length or its timeouts, and a finished one could not continue.

A change must apply at the same step everywhere, also at a worker that replays the log later. Amendments already did that for members: each starts a term, whose first entry applies it.
So `set` and `finish` are amendments, and the ledger has the changed keys. Each `Step` and `GradientTask` carries them, so no learner keeps state for a change, and a restore cannot undo one.

| Question | Chosen | Rejected |
|---|---|---|
| The last round of `finish` | The ledger computes it at the entry | The client computes it. A small job runs 100 rounds a second, and a change can be pending for hours, so the decay would be cut |
| `rounds` that the job has passed when the entry arrives | It means `finish` | Ignoring it would leave the job running |
| Timeouts | From the amendment's term on | From its entry on. Timeouts that are too short prevent that entry |
| `batch_size` | Cursors keep their unit, and a new minibatch is cut from consecutive old ones | A new unit moves every cursor, and a directory shard maps cursors to files |
| A changed rate and debts | The planner's peak rate is scaled, so a debt from a high rate is repaid at the low one | Debts in units of the schedule would call such a debt repaid |
| PyTorch's optimizers | A factor on every rate during the step | New schedulers would lose their state. Provisioning records the keys that a factory ignores, and `set` refuses those |
| Own loops | `finish` is a factor on the loop's rates during the step. Other keys are refused unless no learner reads them | The program creates its optimizer, schedule and batches itself |
| An own loop's export | Each checkpoint has the names and shapes of the tensors | A query for the layout would not be certified, and a replay needs the program's optimizer |

## What failed

- An extension of a finished job breaks the rule that a final state stays final. Stale "finished" bits went on spreading from a status that was computed once a tick, and
  the report took the former result of a worker that had missed the extension. Both now depend on the amendments after the ledger.
- `set learning_rate=1000` ended a real job for good: the workers exited, and `restore` needed one to list the checkpoints. It now takes an index from a state directory.
  A limit on the new rate would have caught only some mistakes.
- After `finish`, only the log has the last round. With no worker answering, `set` showed the job file's rounds, called a request for that number unchanged, and signed nothing. It now says `unknown`, and signs.
- `set` listed `max_repair_ratio` for an own loop, and the rules of the job file then refused it.
- A report said that `position` was wrong after an early-stopped job was extended. In three extensions on real processes, the file had the selected version's position. Only `export`'s note was wrong: it blamed repeated rounds.

160 seeds of the fuzzer's `--steering` passed, and 60 simulated races of an extension with the end of a job and with restarts.
