# A loop wrote more often than the job had steps

**Found by** an independent test of the clients, with a loop that decays its weights after each step. If a worker was absent at the end, the others' modules had 81 writes for 80 steps, with a false warning. A write before `step` was in the export too.

**Cause.** After an absence, one more round shows who has returned. It has no step, but the learner ran a body for its gradient. The job then ended inside that `step`, so the code after it ran on the final model once more.

| Option | Result |
|---|---|
| Discard that body's effects | The loop still runs its last code twice, and a fixed number of iterations runs out |
| Send zeros | A repair's first round would be clipped by those medians |
| **Send the last gradient again, without a body** | Chosen. A worker that has only replayed the last step sends zeros |

That gradient takes no time, so the core no longer counts its duration. A returned worker's first real one would have looked like a stall.

## A loop that skips to the final model

My test of that fix showed a second way, and so did the same independent test. A restarted or slow worker waits in an earlier `step`, and loads the final checkpoint, which has the last write. The code after its `step` then made that write again. In 0.6.0 the checkpoint lacked it, so this was new.

At the job's end, such a loop now gets the values from before that write, and the final state at its next read of `is_finished`.

**Tests:** `tests/pytorch/test_last_round.py`.
