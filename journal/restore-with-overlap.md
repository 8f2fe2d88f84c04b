# A restore with overlap was not exact

**Found by** the fuzzer, in seeds 9720053 and 9340366.

**How it showed.** All workers had equal weights, but a model that still oscillated ended up to 28% from the fault-free one. A job that converges slowly differed by 3e-5.

**Cause.** With overlap, a step uses the gradients of the previous model. No checkpoint has that model, so the first step after a restore used fresh ones, and shifted the oscillation.

**Fix.** In a fixed job of under 20 workers, every 32nd step has no overlap, also without a fault. Periodic checkpoints wait for such a step, and a repair restores the latest of them before the absence.

The new seed 9803033 showed a regression of that. A worker had been removed between the aligned checkpoint and the absence, which prevented the restore, and an extension left an unnamed weight 25% off.
The job now takes the inexact checkpoint at the departure if a worker has left since the aligned one, or if churn or `max_repair_ratio` limits its repairs.

Seed 9820264 showed a second one. The longer restore lost against an extension, which left a weight 2.7% off. Such a job now restores after every absence.

**Cost.** One step in 32 does not overlap. A restore also repeats the complete steps since that checkpoint, which is up to about 96 for a small model. The log between two checkpoints has up to 31 more entries.
So `test_push_pull.py` no longer requires that the first discarded step of such a job is incomplete, but that one of them is, and that the restore is aligned.

## Options that I only reasoned about

| Option | Why not |
|---|---|
| Keep the previous model in each checkpoint | A copy of the model in every step, and a learner that computes a gradient at another model |
| Restore the checkpoint before, compute there, and then load the right one | A departure is known one entry too late to plan that checkpoint |
| A checkpoint at every aligned step | A sparse model's checkpoint is far larger than 32 entries |

## What stays inexact

A job of 20 or more workers is not reproducible anyway, and keeps its full overlap. Seed 9340161, with 36 workers and only lost messages, still fails. Its 45 steps of Adam end while the model swings through 0, at 0.5% of the optimum with and without the losses. The weights span -0.4% to 2.1% of the optimum, against -0.5% to 1.7%, and the check divides that by their mean. It is stored as an expected failure.

Case 9720053 also passes only while no third absence occurs. A change of timing once moved one of its random cuts, so that a worker missed step 26 after two restores.
The job then added 14 rounds instead of restoring, and its oscillating model ended 35% from the optimum, with a passed audit. That change was meant for users' loops, and now applies only to those. The weakness remains.

A review reproduced it with three pauses of 8 workers, at positions 16, 16 and 25 of 30. Two restores take 37 of the 60 rounds that repairs may add, and give the fault-free model. A third does not fit, so the job adds 23 rounds.
Seven parameters then end 37% above their fault-free values, and the paused worker's 65%. So the parameters are unequal too, and nobody is named. The same pauses gave 31% and 44% with 6 workers, and -38% and -16% with 14.
The expected failure is the second case of `test_an_oscillating_model_is_the_fault_free_one_unless_a_worker_is_named`.

**Test.** `test_a_restore_gives_the_fault_free_model` in `tests/protocol/test_overlap.py`, and the stored cases 9720053, 9803033 and 9820264.
