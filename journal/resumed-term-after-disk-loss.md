# A leader resumed its term after it had lost its disk

**Found by** the fuzzer, in simulation: seed 930010.

**How it showed.** The leader signed a second version 28 without its optimizer's state. Its co-signers refused that, and logged that a worker is faulty.

**Cause.** With an empty disk, the leader learned its own term from the others as a new one. A defended job ignores the pushes that name a version of that
term, because an attacker could send those. It also ignored the signed version that the leader had pulled.

**Fix.** A leader that holds a version of its term before its first step closes no round, and resigns.

**Test.** The stored case `930010` of `tests/verification/test_fuzz.py`.
