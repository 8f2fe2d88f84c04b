# Momentum enlarges a missed step

**Found by** the fuzzer, in simulation, once it varied the optimizer and the rate: the controls of seeds 1000499, 1001084 and 1001143.

**How it showed.** Workers were added in the first rounds of jobs of 45 to 120 rounds, whose rates were too low to converge. Their parameters ended 3.4% below
the others' with `momentum`, 2.9% below with `adam` and 4.5% above with `soap`. Nobody was named.

**Cause,** inferred and not traced. The rule for applied weights counts each step with its learning rate. An optimizer with state also applies an
early gradient in later steps, and an adaptive one scales a parameter's later steps by it.

**Open.** No fix was tried. A lower tolerance would roll back far more absences in jobs that converge.

**Test.** `test_an_early_addition_has_its_share_of_an_unconverged_model` in `tests/verification/test_fuzz.py` is an expected failure for seed 1001143.
Seed 1000499 has passed since other changes to the protocol.
