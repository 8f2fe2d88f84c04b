# Extending a finished job hung

An independent test of the operator's tools found two cases. Both assumed that a finished job stays finished.

**PyTorch programs.** A restarted program got the former result at once and left its loop. The amendment then arrived from another worker, and the core called
a learner that no loop served. Now a loop that has not trained gets the result only when its worker exits, which is when `gradmesh worker` stops listening too.
If a loop has ended before the amendment arrives, the worker exits with a warning. The cost is that a finished program that is run again returns from its loop
after the linger time, which it used to spend at its exit. The tests are the last two of `tests/pytorch/test_continuous_loops.py`.

**Jobs of 0.3.0.** All final gossip versions have one entry ID, but each worker's ledger has its own cursor and round, so the workers refused each other's totals.

| Option | Result |
|---|---|
| A ledger from shared values only | The round and the missing workers can differ too, and 0.6.0 has already written the other ledgers |
| A rank for each worker's final version | A finished worker would replace its result with another's, without any extension |
| **That rank only once the job is extended** | Chosen. A start rewrites the log if it has no step after the final version, so a job that hung under 0.6.0 continues too |

If the amendment reaches all workers only after their starts, one of them must be restarted. They linger for three seconds by default.
The test is `test_a_finished_run_whose_workers_have_different_cursors_is_extended`.
