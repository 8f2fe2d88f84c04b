# `status` showed round 0 for a recovering worker

**Found by** an independent test of the operator's tools.

**How it showed.** A worker that had published round 272 was restarted alone. `status` with a kit that had no record of rounds showed 0.

**Cause.** A worker reports no round until it has caught up, and its own row among the members had 0 instead.

**Fix.** That row has the committed round of the stored version, as for a stopped worker of a run.

**Limit.** This is a lower bound. After a kill, the stored version can be older than the last published round. The log does not show
whether a later synced round was committed, so showing that one could publish a round that the job then loses.

**Test:** `test_a_recovering_worker_lists_the_committed_round_of_its_stored_version` in `tests/protocol/test_reported_state.py`.
