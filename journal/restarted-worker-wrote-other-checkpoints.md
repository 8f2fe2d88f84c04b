# A restarted worker wrote other checkpoints for the rest of its job

**Found by** an independent test of PyTorch loops. After one worker's restart, a loop that clamps its weights spent about eight more iterations at each checkpoint than in 0.6.0. A loop with a fixed number of them ran out.

**Wrong guess.** The probes of the loop's writes were the suspect. They were only the effect: the worker loaded every certified checkpoint, and went back a few rounds for that.

**Cause.** The learners' states were equal, but the ledgers' bytes were not. `ModelProgress.memory` is a float, and `compute_memory` returned the int 5. A restart decodes the ledger, which makes that 5.0 in its retained snapshots,
and MessagePack encodes the two differently. The tests compared decoded ledgers, for which 5 equals 5.0. So in any kind of job, each restarted worker fetched and loaded every later checkpoint, or the others did if its own was certified.

**Fix.** `encode_job_state` decodes the ledger once before it encodes it, so a checkpoint has the declared type in every field. A `float()` in `compute_memory` would have left the next such field open.

With two real workers, the restarted loop no longer goes back at the later checkpoints. A repair still uses up a fixed number of iterations, in the same round as with 0.6.0, and as the manual says.

**Test.** `test_a_restarted_worker_writes_the_checkpoints_of_the_others`. Without the fix, every checkpoint after the restart had two digests.
