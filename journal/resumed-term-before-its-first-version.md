# Co-signers accused a leader whose disk was restored

**Found by** the fuzzer, in simulation: seed 5000036.

**How it showed.** The co-signers had signed a term's first version when the leader's disk was restored. The new process led the same term, and closed
another first round. They refused it, and logged that a worker is faulty. No worker got either version, and the result was right.

**Cause.** A leader [recognizes its own term](resumed-term-after-disk-loss.md) by a version of it, and none had been published.

**Fix.** A co-signer follows one process of its leader. After a decision, it withdraws at a message of that term from another process, so the leader resigns.
A test of the receipts by the leader would not suffice: they can arrive after it has closed the round.

**Cost.** None. The term ended before, too.

**Test.** The stored case `5000036` of `tests/verification/test_fuzz.py`.
