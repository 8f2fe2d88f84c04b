# A debt from 0.5.0 was too small

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** One of four workers had been absent under 0.4.0 or 0.5.0, and no rollback could undo that. After the upgrade it ended with 0.88 to 0.94 of its share, reported as 0.99, without `has_unverified_weights`.

**Cause.** The import gave a missed step the share of a complete one. A step of three workers gives each a third, and not a quarter.

**Fix.** The imported ledger must keep the bytes of 0.6.0, so its conversion to the present rules corrects the debt. That is exact for one absent worker and unchanged members.
Otherwise, or if 0.6.0 has already trained on the imported debt, the result has `has_unverified_weights`. With a removal during the absence, a real job ended at 0.957, with that flag.

**Tests.** `test_an_imported_debt_has_the_share_of_the_steps_that_lacked_the_worker`, and `test_an_inexact_imported_debt_gives_unverified_weights`.
