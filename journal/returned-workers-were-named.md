# Workers that had returned in time ended named

**Found by** the kill campaign, in which 5 of 15 jobs named one, and by independent runs of the standard fault mix on 40 and 900 workers.

**Causes.**

- All repairs together could add only one worker's longest absence. Two late absences need the sum of both.
- Three overlapping restarts ended the strict rules for good, and a dead worker made any two later absences overlap.
- No repair was planned for one of the deficits that named a worker.
- The forecast that kept a restore point counted only the departing workers as present, and so took any debt for repayable. A test with an attacker showed that, once repairs were no longer cut short.
- Under churn, a site's debt was minor unless it exceeded 10%. With the shorter repayment of the new rules, 9 of 18 simulated jobs of 900 workers then named a whole site.

**Fix.** [One function](one-rule-for-forgetting.md) decides both, and only `max_repair_ratio` limits repairs. That entry has the figures and the costs.

**Tests.** `tests/progress/test_returned_workers.py`, `test_a_dead_worker_does_not_turn_separate_absences_into_churn` and `test_under_churn_a_site_gets_its_weight_after_an_outage_of_a_tenth_of_the_job`.

**Open.**

- A job of under about 80 rounds has no steps in which to repay. If a removed or dead worker prevents the restore, an extension only dilutes the debt, and the name is true.
- A connected worker whose one step takes 75 s is named if the job ends first. It cannot be told from one that hangs, and any longer wait at the end is as arbitrary as the start timeout.
