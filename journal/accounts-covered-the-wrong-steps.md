# Three accounts were measured against the job's whole life

**Found by** independent tests of the record of clients' requests and of the operator's tools, on real processes, and by a study of the causes in simulation.

| Symptom | Cause | Fix |
|---|---|---|
| An added worker had 0.84 of its share, reported as 0.99 | Its debt was divided by the share since round 0 | `initial_share` and `initial_rate` exclude the steps before it was expected |
| A healthy worker that was added after a lower `local_steps` was named. A starved one in a continuous job was not | The mean minibatches of whole lives were compared | `row_deficit` compares each step with its own median. A continuous job averages over `decay_rounds` |
| A worker of a continuous job was named 32,000 steps after its last clip | `clipped_rate` never fell | It decays with the moving average |

The cases on real processes now pass: the added worker has a true weight of 1.000, and nobody is named after the `set`.
The weights were also divided by the least clipped worker's, which hid a clip of all workers. That is deleted.

**Cost.** Three more numbers for each worker. An added worker's absence is now repaired sooner. A ledger of 0.6.0 has no record of the share before an addition, so a worker that was added under it keeps the former measure.

**Tests.** `tests/progress/test_shortfalls.py`.
