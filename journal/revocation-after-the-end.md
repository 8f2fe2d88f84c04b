# A revocation after the job's end did not say that the model includes the worker

**Found by** an independent test of the operator's tools.

**How it showed.** `members revoke` printed the same success as in mid-run, where the job trains again without that worker.

**Cause.** The check for changes after the end skipped revocations, because they must still succeed.

**Fix.** `revoke` and `deliver` warn, and name the workers. They still exit with 0, because the certificate is refused.

**Test:** `test_a_revocation_after_the_end_says_that_the_model_includes_the_worker`.
