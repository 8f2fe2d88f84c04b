# Overlapping absences left a worker 9.5% off

**Found by** a new test of the rollback to the best version, in simulation.

**How it showed.** In a job with early stopping and `adam`, one worker was absent from round 21 to 80, and another from round 50. The first ended with 9.5% more weight than the others.

**Cause.** The second absence replaced the savepoint, with the optimizer's state of round 50. The savepoint then moved back to the best version of round 20,
which made it look valid for the first worker again. But the second moments lacked 29 of that worker's gradients, so its steps were too large.

**Fix.** A savepoint is not replaced while the best version precedes it. The job now ends within 1% of the fault-free model.

**Cost.** In that situation, a rollback for the second worker also repeats the rounds since the first one left.

**Test:** `test_overlapping_absences_keep_the_fault_free_model`.
