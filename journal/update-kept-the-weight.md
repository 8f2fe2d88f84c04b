# `members update` kept a worker's row weight

**Found by** a review of the known limits, by reading.

**How it showed.** With `data.weighting = "rows"`, a shard that was replaced by one of three times the rows kept its weight, with a warning.
After a split, the remainder kept the weight of the whole, and the added half got its own as well.

**Cause.** An index had one weight for the job's life, which its learner got at the start.

**Fix.** An "update" signs the new weight. Each version of the members has its own weights, the worker scales its gradient by that of its term, and the entry invalidates the totals that have the former one.
An update of 0.6.0 has no weight, and keeps the earlier one. The ledger records an added worker with its first weight, because a replay knows later amendments too.

The weight must be relative to shards that may have grown since they were signed. An update divides by their mean growth, as `members add` does, which gives the worker exactly its share of the present rows.
That alone [depended on the order](updates-of-several-shards.md) of several updates.

**A wrong first rule** divided by the growth of the shard that had changed least, which is exact in any order once all are updated. Two independent tests of that fix found that one dormant shard then sets the unit:
an update of an unchanged directory moved it from 25% to 77% of the objective, silently. Its test of exact ratios after one pass went with it.

**Tests.** `tests/client/test_updated_weights.py`. Its first test compares the model of a real run with the shards' row counts.
