# A restarted worker read another batch for a step

The test of growing shards under kills and pauses showed one step with two batches, in one of four runs. Its log did not show the cause, but this
sequence gives that result: a process reads a step and is killed, and the next one accepts a new file while it waits to join. The change then starts at that step.
No row was lost, since the first gradient had not been applied.

After a restart, a scan's change now waits until three rounds of steps have passed. The scanner also starts only after the validation rows are selected,
so that no change falls into their sample. The test is `test_file_found_before_the_first_step_of_a_restart_changes_no_earlier_batch`.
