# A validation without one worker discarded the best version

**Found by** an independent test of the core, on four real processes with a default MLP.

**How it showed.** The smallest shard overfitted from round 80 on. A pause of its worker for 3 s just before a validation made round 1,540 the result, with 8% more
held-out loss, and 36% more on that shard. A pause after the last step did the same with round 2,000. Nobody was named.

**Cause.** A validation compared only the workers that reported for it, and the others still gained. In the first round of an absence, no savepoint
existed yet that could retain the replaced best version. After the last step, the worker had missed nothing, so the job did not wait for it.

**Fix.** An absent member's latest validation loss counts, if it is finite and above its loss at the best version. So an absence cannot remove known evidence
against a version. A rollback restores the savepoint's losses, because those of discarded versions say nothing about the repeat.

Never replacing the best version without all its workers was rejected on paper: one dead worker would end early stopping.

**Limit.** Overfitting that begins after a worker's latest validation is unknown until it returns. If no rollback follows, the result can be later than the
best version by that absence and two intervals. It was one interval late in 10 of 227 simulated jobs with random absences, which an expected failure shows.

**Cost.** A dead worker's latest loss counts against all later versions, until the others' gains outweigh it. In an independent test, a job whose overfitting worker
was killed for good returned its fault-free result, with a loss of 0.404. Training on gave 0.380, because the overfitting receded. Only that worker's rows could show that.

**Tests:** `test_an_absence_at_a_validation_keeps_the_best_version` and `test_the_loss_of_a_discarded_version_does_not_count_for_a_dead_worker`.
