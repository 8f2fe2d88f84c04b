# A spent budget left added workers out

**Found by** the fuzzer, in simulation: the stored cases `721142`, `900902` and `recovery-266`.

**How it showed.** The result named up to three added workers as missing, although they could contribute before the job ended.

**Cause.** An added worker needs a rollback to the initial model, which is due at the last round. Two rules made that unaffordable.
The last part was repeated for the same worker first, at the cost of its budget, although the rollback would discard those rounds.
And repairs from before the amendment counted against it. A removed worker stayed in the model in the same way.

**Fix.** While a rollback is pending, nothing is repeated before the last round. The first version after an amendment renews the shared budget
and the free rounds. Only the operator signs amendments, so a job under steady faults still ends, and renewals do not add up.
`Progress` is signed and cannot gain a field, so the renewed free rounds are a negative `overtime_seconds`.

**Cost.** Faults and attackers can spend the budget once more after each amendment. An addition at round 85 of 100 repeats 101 rounds instead of 126.

**Limit.** Faults can still spend the budget after the latest amendment, and the job then names a worker that has returned. No rule avoids
that and also ends every job: a worker that leaves and returns in each repetition needs another one each time.

**Tests.** The three stored cases, and `test_an_amendment_renews_a_spent_budget` and `test_no_repeat_precedes_a_rollback_that_would_discard_it`
in `tests/protocol/test_budget.py`.
