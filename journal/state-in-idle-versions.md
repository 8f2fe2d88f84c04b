# Idle versions resent the optimizer's state

**Found by** an independent test of the replicated state, on real processes.

**How it showed.** During a validation pause of 70 s, a worker with a million parameters and Adam wrote 321 MB. Behind a slow link, those versions delayed a restarted worker
until the job had spent its budget, and ended without it.

**Cause.** Where every version has the state, so did the idle ones, of which there is one a second.

**Fix.** An idle version has none. In those rounds the retained state is exact, so a new leader loads it as an inherited one, and repeats nothing.

**Test.** `test_idle_versions_omit_the_state_and_a_restart_still_continues_from_it`.
