# A spent budget left added workers out

**Found by** the fuzzer, in simulation: the stored cases `721142` and `recovery-266`.

**How it showed.** The result named three added workers as missing, although they could contribute before the job ended.

**Cause.** All repairs of a job share one budget, and earlier faults had spent it.

**Open.** The workers are named, so the result is not silently wrong.

**Test.** Both cases are expected failures of `test_stored_case_passes` in `tests/verification/test_fuzz.py`.
