# A rollback kept the first rounds of an absence

**Found by** an independent test of rollbacks. Adam and Adagrad ended 0.3% to 4% from the fault-free job, and a killed worker lacked about one minibatch.

**Cause.** The savepoint was created only when the absence exceeded the weight tolerance. So the restored model and moments had up to 1% of the
remaining rounds without that worker, whose data position stayed behind by as many rounds.

**Fix.** The savepoint is created at the first step without a member. It is released if that member returns within the tolerance, or moved forward if another
is still absent. No savepoint can hold the initial model, so an absence from the first step rolls back to that model instead.
On five real processes, Adam's largest relative error after a kill in 1,500 unconverged rounds fell from 0.34% to 0.06%. Adagrad was not measured.

**Cost.** A short absence also makes each worker hold a second model, and each root a second optimizer state. A rollback is longer by up to 1% of the job.

**Limits.** An absence that begins during another can still keep its first rounds, within the tolerance. A paused worker's reused total precedes the savepoint.

**Test.** `tests/protocol/test_savepoint_position.py`.
