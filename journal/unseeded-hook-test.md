# A test of diverging replicas failed now and then

CI failed once in `test_program_whose_replicas_differ_is_refused`, and 2 of 96 repetitions did. Its hook added an unseeded random number to a weight after each step.

The check allows a sixteenth of each step's length, for hardware that rounds differently. The hook's write counts in that length, so numbers that happen to be close pass for eight rounds. The test's scripted core then finds no two equal checkpoints.

That limit of the check is an open bug, which the random test showed only by chance. Each worker now has its own seeded sequence, which is refused, and `test_a_hook_whose_writes_differ_by_a_few_percent_is_refused` is an expected failure.
I did not try to fix the check, nor run that case on real processes. Nobody else has reviewed this change of the test.
