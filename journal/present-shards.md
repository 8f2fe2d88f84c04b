# `members add` judged a shard by what had been signed at provisioning

An independent test that followed the tutorial found two silent faults. Under row weighting, a moved shard got 75% of the objective instead of 33%, because all shards had grown
sixfold, and only its count was new. And once the time window had moved, a member's own directory was accepted again, and a successor was not recognized.

| Source of the present state | Verdict, by reasoning |
|---|---|
| A successor inherits the weight, and IDs are compared | Fixes the two scripts. A new shard beside grown ones, and a copy on another machine, stay wrong |
| Ask each worker | Misses outbound-only workers, and the dead one that is being replaced |
| Put counts and digests in the log | A signed format for values that no worker needs |
| Add them to the gossiped reports | Chosen. The others keep a dead member's report until it is removed, and the removal signs its digests |

The signed row count of an added worker is its present count, divided by the growth of the members. So workers need no new field. Reports are unsigned, so a defended job takes each count only from its own worker, and as many
extreme growth factors as there can be attackers are clamped. My first version lacked the former, so one relay could have forged all counts. The first script now gives a mean score of 0.0469 for a pooled rate of 0.0471, where it gave 0.080.

**A wrong guess.** I refused a shard if more than half of the four sampled files were equal. My own test then failed once: samples of two nearly equal sets of files can share
only one. Where only two samples can be compared, one common file now suffices.

A later independent test found that my first version took equal S3 URLs at different endpoints for one shard, and that a revocation waited for the storage of its worker.
The reports now decide between equal IDs, a removal reads no shard, and only a directory with a unique ID is read on the operator's machine.

The tests are in `tests/client/test_present_shards.py`.

**Cost.** A report has up to about 100 more bytes, and every job now sends reports. A stopped job with row weighting reads its local shards for an addition.
