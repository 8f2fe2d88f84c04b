# Faults of data identity that stay open

A review of the manual's limits listed these. I reasoned about each fix below, and built none. [Partial copies](partial-copies-of-shards.md) and [versions](versions-in-different-files.md) have their own entries.

| Fault | Fix that I considered | Why not |
|---|---|---|
| An almost empty window is trained on | Keep the previous window | After a real gap, that trains on rows outside the window. The worker reports it, and `status` fails |
| A changed batch size gives no exact epochs | Give the sampler the new size | Its position would jump, so every worker with segments would stop to load one. The present sample has no bias |
| `train` does not compare the files of a shard with a time column, or of over 32 GiB | Compare sizes and times | Late labels and expiry change them on purpose. The worker's own check of the shard's identity applies, as in a deployment |
| A restore repeats steps on the latest files | Keep expired rows | The shard is the user's, and can have terabytes. A repair never restores across such a loss |
| `members update` keeps the row weight | Sign a new weight | A weight is fixed for a worker's index in the ledger and in the checks of its parents. The command names the remedy, which is to remove and add the shard |
| Absences under 0.4.0 are not repaired | Reconstruct them | That release did not record them. The result has `has_unverified_weights` |
| An edit of numbered rows is forgotten with the state directory | End the validation at every replacement machine | Machines are replaced daily, so a job of weeks would lose its validation without any edit |
| An edited copy arrives before its original is deleted | End the validation if a removed row's time remains in a later file | Several files for one day, which expire one at a time, look the same |
