# A dead heavy worker hid another worker's deficit

**Found by** an independent test of the core, as a lead from reading the code. We reproduced it with `weighting = "rows"` and `adam`.

**How it showed.** A worker was absent for a fifth of a simulated job, and its rollback was deferred. Then the worker with 99.6% of the weight died.
The first one's private parameter ended 19% too low, and it was not named.

**Cause.** The [excess weight](absent-heavy-worker.md) multiplied a step's rate for all workers, so a few such steps outweighed every earlier absence.
An adaptive step does not grow with the weight.

**Fix.** The excess only adds to the deficits of the workers that are absent from the step.

**Cost.** While over half of the weight is absent, even a short absence of another worker needs a rollback.

**Test.** `test_a_permanent_absence_does_not_hide_the_deficit_of_another_worker`.
