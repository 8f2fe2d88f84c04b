# A test of diverging replicas failed now and then

CI failed once in `test_program_whose_replicas_differ_is_refused`, and 2 of 96 repetitions did. Its hook added an unseeded random number to a weight after each step.

The check allows a sixteenth of each step's length, for hardware that rounds differently. The hook's write counts in that length, so numbers that happen to be close pass for eight rounds. The test's scripted core then finds no two equal checkpoints.

That limit of the check is an open bug, which the random test showed only by chance. Each worker now has its own seeded sequence, which is refused, and `test_a_hook_whose_writes_differ_by_a_few_percent_is_refused` is an expected failure.
I did not try to fix the check, nor run that case on real processes. Nobody else has reviewed this change of the test.

## On real processes

A later test ran a hook that adds 0.5 to 0.52 after each step, by worker. The scripted core had misled: it needs two equal checkpoints, and a real job does not.

| Workers | Result |
|---|---|
| 3 | One worker's checkpoint is certified each time, as for hardware that rounds differently, and all exit with 0 |
| 20 | The leader finds no two equal states. 11 workers failed with that cause, and 9 still waited for a quorum after 100 s |

Those that received the entry with the dispute raised its error at once, before they had forwarded it. It is now an error of the learner, after which a worker stays for a link timeout and announces its failure.
All 20 then fail with the cause. The test is `test_every_worker_fails_with_the_cause`.

The small job stays open. I considered two rules, and built neither:

- No tolerance for what a hook writes. An average of the weights that a hook keeps inherits the optimizer's rounding, so it would be refused on mixed hardware.
- A dispute whenever all checkpoints differ. Three workers with three kinds of GPU have that too.
