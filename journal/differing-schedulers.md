# The rate followed each leader's own schedule

- **Finder:** an independent test of the clients.
- **Symptom:** with `T_max = 15 * len(loader)` and unequal shards, the sum of the rates was 0.21 or 0.23, which no worker had asked for.
- **Cause:** the handshake compared only tensors.
- **Fix:** it also compares 64 rates, half of them concentrated on the warm-up, as rounded fractions of the peak. The peak itself may differ, so that a rolling restart can change it.
- **Test:** `test_handshake_refuses_a_scheduler_of_another_length`.
