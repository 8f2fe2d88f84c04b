# An export lacked a loop's last write

**Found by** an independent test of the PyTorch clients. A loop clamped its weights at 0 after each `step`. Its own module had no negative weight, but the export and a later start had, without a fault.

**Cause.** The code after `step` belongs to the next round's body, and the last step has no next round. The final checkpoint was the state directly after that step.

## Options

| Option | Result |
|---|---|
| One more whole body, without a step | The loop would run its code before `step` once too often, and its code after `step` twice. A decay or an average would be wrong |
| A second checkpoint that the loop submits after the job | Needs a new kind of entry and its certification |
| **Return from the last `step` at once, and resume the learner at the next read of `is_finished`** | Chosen. `iterate_batches` and `while not optimizer.is_finished` both read it exactly between two iterations |

The end of an iterator, `close` and the program's exit resume it too, so a loop that breaks does not hold the job. Only a loop that has written before, and has read `is_finished`, takes this path.
Every other loop still waits for the job's end inside its last `step`, as a loop with a fixed number of iterations must.

## Cost and limits

The job's end waits for the loop's code after the last step, as each round does. Code between a `break` and `close` counts as that code, if the iterator is still referenced.
If a repair extends the job after that step, the first repeated round discards its writes to parameters, because the checkpoint has them. A write before `step` is then omitted once, and one to a buffer is made twice.

Tests: `test_the_final_checkpoint_has_the_write_after_the_last_step` and `test_a_later_start_has_the_write_after_the_last_step`.
