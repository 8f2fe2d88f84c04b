# Commands confirmed changes that had no effect

Independent tests of the operator's tools, of clients' requests and of the defence found these. Each command exited with 0.

| Case | Cause | Fix |
|---|---|---|
| `restore` while a run's workers were suspended, which left a revoked worker in the model | No answer counted as a stopped run | The process table decides, and the launcher delivers stored changes |
| A change as the run ended | The stored state was not read | It is judged like a worker's answer |
| `members deliver` after a failed restore and a `set` | Only the last version was compared | `audit/changes.py` lists the failed changes for every command and the model file |
| `restore --index` of no checkpoint, in a stopped run | It was not checked | It is refused |
| `set training.rounds` below a position that a repair had left | The command read the present position | It reads the highest, and the logged value is compared |
| `stop` with another worker's certificate | The error of a query's task was never retrieved | It is raised |

A worker could poll its kit instead of being told by the launcher. But a kit from a backup would then end running workers with a conflict.

A failed change does not make the audit `incomplete`. The only remedy would be another restore, and a job of weeks would stay incomplete after one mistyped command.

`members add` also wrote the amendment to the new kit before the operator's, so an interruption left a conflict. That order is reversed.
The tests are in `tests/steering/test_confirmations.py` and `tests/client/test_stop.py`. An existing test of `stop` had passed only because its mock's `IndexError` was swallowed too.

**Not fixed.** A kit from a backup can sign a second change with one version while no worker answers. Refusing to sign then would prevent the recovery from a divergence, in which no worker runs.
Signing it again on top of the workers' chain is unsafe, because a worker that does not answer may have the first signature. Neither change is confirmed wrongly.
