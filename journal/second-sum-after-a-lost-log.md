# The history checker rejected a second sum with other clips

**Found by** the fuzzer, in simulation: the stored case 930010. The checker reported two sums for the same entries, and a parent whose clips differed from its inputs'.

**Cause.** The lost log was incidental. Worker 25 summed its inputs at version 27, and clipped its own push. Version 28 arrived before any new push, so it summed
the same inputs again, with that version's medians and without a clip. Each sum conserves its totals, and the second replaces the first, as any push does.
The checker identified a push by its entries alone, and compared the parent with the first sum, although it had used the second.

**Fix.** The checker identifies a push by its entries and clips. It verifies every such push against its inputs, and each parent against the one whose clips it lists.
Two different sums with the same entries and clips are still a violation.

**Tests.** The stored case `930010`, and `test_two_sums_for_the_same_entries` in `tests/verification/test_history.py`.
