# A late co-signer refused a valid version after an amendment

**Found by** the fuzzer, with seed 1203355. It was seen only in simulation.

**How it showed.** One co-signer logged "an earlier membership may have passed version 58", and signed no more in that term. The version was valid.

**Cause.** The other co-signers had certified it first. Its arrival cleared the workers' reports, which the pending review still needed.

**Fix.** A worker stops sending those reports then, but keeps them until the term ends.

**Test:** `tests/protocol/test_late_review.py`.
