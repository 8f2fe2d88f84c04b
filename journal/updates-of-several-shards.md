# Updates of several shards left wrong weights

**Found by** a review of changed tests, one of which repeated each update three times.

**How it showed.** With `data.weighting = "rows"`, three shards of 600 rows were edited to 2,400, 1,200 and 1,800, and each was updated once. One had 10% too much or too little weight, without a report.

**Cause.** An update divides its rows by the other shards' mean growth, and signed only its own weight. The first update took the edits of the others for growth, and no later one corrected it.

**Fix.** An update signs several weights. Each shard that still has the rows of its latest `add` or `update` gets its share again, against the mean growth of the remaining ones.
A member's label deviations, from which the clip derives its limit, change in proportion to its weight.

A worker reports its files only when they change, so its report can precede its update for good. The update's own count then stands for it.

## Options

| Option | Why not |
|---|---|
| One divisor for all updates in a row | Two of ten shards that grew tenfold would get 5 instead of 10, by arithmetic |
| Sign the present rows of all members | Those of a remote shard are its worker's report. Once `f + 1` shards have grown a hundredfold, attackers could claim as much |

With the built rule, a report can only confirm a count that the operator has signed. Extreme ratios still count as the nearest true one.

**Limit.** A shard whose rows change by over 2% between the two commands keeps the weight of its own update. So does an added worker on another machine that has not started yet.

**Tests.** `tests/client/test_updated_weights.py`. `test_a_deployed_job_trains_on_the_rows_of_several_updated_shards` reads the weights from the final model of real workers, whose shards the command cannot see.
