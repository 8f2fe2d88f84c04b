# A long schedule delayed a start, and a leader's first step

**Found by** a review of the rollback, whose table of rates steps a PyTorch scheduler through the whole job.

**How it showed.** A loop without a scheduler and with a billion rounds did not start. With `CosineAnnealingLR` and a million rounds, a start took 9 s, and each
worker's first step as a root at round 900,000 another 5 s, which exceeds the default liveness timeout.

**Cause.** The table advanced round by round, also without a scheduler. It left only the last eight checkpoints, so any earlier round was replayed from round 0.

**Fix.** Without a scheduler, no table is computed. With one, up to 64 checkpoints cover the whole schedule, and that first step takes 0.06 s.
The 9 s remain. They pass before the worker joins, so no peer waits for them in a round.

**Tests:** `test_any_round_of_a_tabulated_schedule_needs_a_short_replay`, and the billion rounds of `test_stopped_program_exits_with_0_and_without_a_final_model`.
