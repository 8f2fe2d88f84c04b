# With `loop_state`, edits of unequal epochs were lost

**Found by** an independent test of the PyTorch clients. Each worker halved its rate at the end of its own epoch. The shards differed, so no round had a majority for the edit, and the rate never fell.

**Cause.** Without `loop_state`, a worker raises an error if the job lacks its edit. Passing `loop_state` turned that check off.

**Fix.** The check stays on, with two exceptions for programs that were right before:

- An edit that the loop makes again in the next round is not lost. A new rate that reaches the workers in a rolling restart wins once most have it.
- A plain value of `loop_state` that the job has changed before takes the median, as a lowest loss must. An epoch count that the job has never changed is refused, and so is a scheduler.

A plateau scheduler that each worker steps with its own loss is now refused when they disagree. The manual already required one loss for all.

Tests: `tests/pytorch/test_unequal_loops.py`.
