# An optimizer that stored a time stalled its job

- **Finder:** an independent test of the replicated optimizer state.
- **Symptom:** 20 workers stayed in round 0, with only `refused_version` events.
- **Cause:** every co-signer refused every leader, and took that for a fault of this leader.
- **Fix:** a co-signer raises `InputError` if its successor of one version still differs after a whole cycle of terms, from more leaders than can be attackers or, if most candidates are honest, from all of its leaders. Only rounds that it has run itself count, and no built-in optimizer. All 20 processes then exited after 34 s.
- **Tests:** `tests/pytorch/test_unsigned_steps.py`.
- **Open:** a job with one candidate still stalls. An independent test of the first fix showed that an exit lets one faulty leader end all workers.
