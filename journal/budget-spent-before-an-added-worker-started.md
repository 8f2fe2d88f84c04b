# A rollback spent the budget before an added worker started

**Found by** an independent test of the core, as a lead from reading the code. We reproduced it in a simulated job of 21 workers.

**How it showed.** One worker was removed and another added. The added one started during the repeat for the removal, and was named although it was connected from then on.

**Cause.** With the defence, the budget that an amendment renews covers one repeat of the whole job.

**Fix.** An added worker's first applied minibatch renews it again. That happens once for each amendment, because no rollback resets its count of totals.

**Cost.** Faults and attackers can spend the budget twice for each addition.

**A related lead is no bug.** A worker that hangs in a repeat can spend its whole budget on waits, and is then named. The others keep their reserves.
Continuing without it would need a repeat of the same length as the wait.

**Test.** `test_an_added_worker_that_starts_during_the_repeat_has_its_weight`.
