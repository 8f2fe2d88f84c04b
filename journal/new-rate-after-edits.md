# A restart ignored a new initial rate

- **Finder:** an independent test of the clients.
- **Symptom:** after a warm-up in the loop, a restart with a tenth of `lr` kept the earlier rate.
- **Cause:** the job's record of edits has absolute values.
- **Open:** a refusal would also hit loops that assign the new rate later, as at the next epoch, and those work.
- **Test:** the expected failure `test_restart_with_a_lower_rate_applies_it_after_a_warmup`.
