# A slow leader missed a loop's edits

**Found by** an independent test of the fixes to loop edits.

**How it showed.** With three workers, one at a quarter of the speed, `lr *= 0.99` ended 3.2% off, and edits at `optimizer.round == 31` and three later rounds 1.2%. A leader's pause of 20 s cost 0.6%.

**Cause.** The leader stepped with the values of its loop's latest round, and the job recorded only the edits of rounds that this loop ran.

**Fix.** A round closes only with the leader's own gradient of it. A leader resigns once its loop is a liveness timeout overdue. The same runs are within 3e-6.

The first version stalled for the whole pause. The paused worker had no total in the new term's first round, and then reused its old one. That counted as a return, and the
rollback waited for it. Any pause that began with a term had that effect. A paused worker now drops its total once a step has lacked it.

The only candidate cannot resign. It continued during its pause unless the loop had already set a rate, which lost a first edit: a loss of 1,576 instead of 452. It now always waits.

**Tests:** `tests/pytorch/test_slow_leader.py`.
