# Co-signers refused an optimizer with a per-worker attribute

**Found by** an independent test of the replicated optimizer state.

**How it showed.** With `optimizer.log_path = f"log-{index}.txt"`, 20 workers stayed in round 0.

**Cause.** The state had every attribute, and co-signers compare it in every round.

**Fix.** It omits attributes that still have their initial value.

**Open.** A measured time [ends the job with an error](unsigned-steps.md). Accepting it would let a leader set any number that an optimizer keeps in an attribute.

**Tests:** `test_cosigner_accepts_an_attribute_that_differs_by_worker` in `tests/pytorch/test_handover_state.py`.
