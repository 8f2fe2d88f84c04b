# A fast write of the history moved back to the loop

**Found by** the CI, in which `test_a_worker_answers_while_a_sync_hangs[history]` failed. It then failed in three of six runs.

**Cause.** To run built-in steps on the loop, I gave every executor a time limit for inline calls, and let the driver mark each action that may block. The history is no action of the core, so it had no mark.
After fast writes it ran on the loop, and a hung disk then stopped the worker's answers. No release had that.

**Fix.** The executors of the disk have no such limit, as before.

**Test.** `test_only_sums_and_built_in_steps_run_on_the_loop` now covers the history, whatever its duration.
