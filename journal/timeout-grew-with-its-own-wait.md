# The timeout for a hung worker grew during its own wait

**Found by** an independent test of the bounded wait in repeats, on real processes. With a round trip of 750 ms, one hung worker stalled a repeat for over four minutes instead of 20 s.

**Cause.** The timeout adds what the worker has cost before the current wait. That wait was counted as one link timeout for each idle version, but charged with its real duration.

**Fix.** Both use the charged time since the latest step or rollback.

**Test:** `test_the_timeout_in_a_repeat_of_long_rounds_does_not_grow_with_its_own_wait`.
