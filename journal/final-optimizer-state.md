# A finished job has no optimizer state

- **Finder:** an independent test of the clients.
- **Symptom:** after `eval()` of `AdamWScheduleFree`, a parameter was 1.65 instead of 1.51.
- **Cause:** the final version omits the state, so `eval()` finds no entry.
- **Open:** keeping the previous version's state in memory would give late workers and later starts another model than the others. A fix needs the state in the final version.
- **Test:** the expected failure `test_finished_job_has_its_optimizer_state`.
