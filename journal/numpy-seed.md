# `simulate_job` failed on a NumPy seed

**Found by** an independent test of the Python API.

**How it showed.** `seed=np.int64(1)` raised `TypeError`.

**Cause.** Python's `random` takes no NumPy integers.

**Fix.** The seed is converted to `int`.

**Test.** `tests/simulation/test_job_seeds.py`.
