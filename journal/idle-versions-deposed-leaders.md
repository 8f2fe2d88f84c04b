# Slow workers made a defended job repeat its end

**Found by** an independent test of long rounds.

**How it showed.** Two of 20 workers ran at a third of the speed, with gradients of several link timeouts. A job of 20 rounds took 592 s instead of 112 s,
deposed 7 healthy leaders and repeated 95 rounds.

**Cause.** A waiting leader signs an idle version in each link timeout. Workers complain of a term with too many versions, but the last 16 rounds
allowed no handover. Each election lost the optimizer's state, which sent the schedule back by 16 rounds.

**Fix.** An idle version may hand over at any position. The same job took 113 s, and repeated nothing. Leaving idle versions out of the count
would also work, but would let a false leader wait for the whole budget.

**Cost.** A leader that fails during such a handover causes a repeat of up to 16 rounds.

**Test:** `test_idle_versions_in_the_last_rounds_depose_no_leader` in `tests/protocol/test_long_waits.py`.
