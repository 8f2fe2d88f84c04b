# Each crash during a check barred two honest workers for the rest of the job

An independent test of the core read it in the code. A missing answer bars the aggregator and the worker that asked, and three name the aggregator in `altered_sums`. Nothing ever forgot one.

In a simulation of 32 workers with a large model, 5 of 90 kills of an aggregator lost an answer. A job of 30 workers with 5% down for ten minutes at a time has about 4,500 crashes in three weeks, so by that rate about 30 lost answers.
They would bar all workers, and could then name honest ones. A barred worker's report also bars no attacker. That is an estimate: I ran no job of that length, and none on real processes.

| Option | Verdict |
|---|---|
| No report if the aggregator has crashed | An attacker would feign a crash at each check, and never be barred |
| Each check expires at its own age | Attackers could keep each other's victims barred with new reports, and bar more after each expiry |
| All checks that name nobody expire at every 16,384th entry | Chosen. That is 11 hours at full size. It needs no new state, and applies only to entries with the present rules |

**Cost.** An aggregator that forges sums and answers no check used to get about 13 of them once. It can now get them in every 16,384 entries, which is under 0.1% of its rounds, and each is still clipped. A wrong answer bars and names for ever, as before.

**Tests:** `tests/protocol/test_expired_checks.py`.
