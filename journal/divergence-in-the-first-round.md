# A divergence in the first round leaves the other workers waiting

**Found by** an independent test of the operator's tools, on deployments of three to five workers with `sgd` at a rate of 1e6.

**How it showed.** One or two workers exited with 4. The others waited with the reason `recovery`. At a rate of 200, all exited with 4, and so did `train` at either rate.

**Cause, from reading.** The others exit only if they are no quorum. They are a bare one, but a job's start needs more, because none of them has caught up.

**Open.** No fix was tried. No model is wrong, and the diverged worker's log has the cause.

**Test.** An expected failure in `tests/worker/test_diverged_deployment.py`.
