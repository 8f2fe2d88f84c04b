# The version named another release

**Found by** a review of the upgrade promises.

**How it showed.** `gradmesh --version` and `check` printed 0.3.0 for the tree engine, whose workers cannot connect to those of 0.3.0.

**Cause.** The protocol version rose without the package's.

**Fix.** The package is 0.5.0. The changelog calls the first tree release 0.4.0. There is no cost.

**Test:** `tests/test_version.py`.
