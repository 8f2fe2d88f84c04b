# Revoking one of 20 members turned the defence off silently

**Found by** an independent test of the operator's tools.

**How it showed.** After `members revoke`, no worker was clipped any more, and no command said so.

**Cause.** The defence tolerates 5% of the current members, rounded down. Only `check JOB` showed that number, for the provisioned members.

**Fix.** `remove` and `revoke` warn, and `status` says so for as long as it holds. A revocation is never refused, because a stolen key must be
revocable. The rule stays: one attacker of 19 is over the 5% for which the bound was measured.

**Again,** in a review of that fix: `status --watch` and `report` omitted the warning, and that of outdated workers. All three now share one list.

**Test:** `tests/client/test_lost_defense.py`.
