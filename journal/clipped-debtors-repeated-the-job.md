# A clipped debtor made the job repeat rounds without end

**Found by** the full-size run: 900 workers with the standard faults and 45 attackers went back 11 times in 80 rounds, always to position 12 of 100.

**Cause.** Nine attackers had been down with the others, and had debts. The clip removed their whole repayment, but each forecast assumed that it would count.
So every review found the same debt, and set the schedule back to the last position from which it could be repaid. Only the limit of twice the job's rounds would have ended that.
Release 0.6.0 had the same forecast, and its lower limit on repairs hid it.

**Fix.** If the clip leaves less than a quarter of a repayment, the rest moves from the worker's debt to its clipped weight. So a debt always falls, and the result still reports the weight that is lacking.
On the ledger alone, such a job of 100 rounds takes 112 instead of 294, and one of 300 takes 311 instead of 900.

**Rejected.** Giving a clipped worker no repair. One that pushes exactly at its limit is not clipped, and would still repeat the job. And an honest worker with a slight clip would lose the repair of its absence.

**Cost.** An honest hotspot that is at its limit is named as clipped after a long absence. It was named before too, after the limit on repairs.

**Tests.** `test_900_workers_repeat_no_round_for_debtors_whose_repayment_is_clipped` and `test_a_debt_that_the_clip_prevents_from_being_repaid_is_reported`.
