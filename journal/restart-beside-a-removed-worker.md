# A connected quorum waits for a removed worker

**Found by** the fuzzer, in simulation: seed 1203430.

**How it showed.** Worker 1 of two was cut off, and a full disk restarted worker 0. Worker 1 was removed, and two others were added.
The three members made no version for 15 s, until worker 1 was reachable. Their status named it, with the reason `recovery`. Without the full disk, the seed passes.

**Cause.** This is the cost of removal-after-a-restored-disk.md. Worker 0 may have been restored from a backup, so only worker 1 is sure to have the published rounds.
The fuzzer's `availability` rule still trusts a restarted worker if only removed ones are absent.

**Open.** Trusting it would lose published rounds again. `members waive` is the remedy. The fuzzer's rule is unchanged.

**Test.** The stored case is an expected failure in `tests/verification/test_fuzz.py`.
