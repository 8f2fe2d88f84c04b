# Row weights, and shards in S3

The alternatives here were argued, and not measured. docs/performance.md has the times of what was built.

## Weights

| Option | Objection |
|---|---|
| Draw rows in proportion to their weights | It works with any trainer, but discards the positives that sampling the negatives was meant to keep |
| Divide by the minibatch's mean weight | A ratio of sums is biased when a few rare rows are heavy |
| **Multiply the loss, and divide by the shard's mean** | A custom trainer must cooperate, so `check` tests that it does |

The label is the sign bit of the weight, so a cached row has no more bytes. Jobs reach the weighted optimum of scikit-learn within 5% of each score.
In two simulations of 24 defended workers that kept 1, 1/10 or 1/50 of their negatives, the lowest applied weight was 1.000, and 0.996 with log-normal amounts as a further factor.

## S3

| Option | Objection |
|---|---|
| Mirror the objects in the state directory | 2 TB of disk |
| Pass a PyArrow file system through every function | Run records, links and arguments all hold paths |
| **Any path with the part `s3:` is an object** | A local directory cannot have that name |

A scan is one listing, whose sizes and times answer the later `stat` calls. Table logs are refused, since their libraries would each need the credentials.
The tests use moto's server, which is a Python package. A trial with MinIO showed that a wrong key gave "matches no object", because a glob skips
directories that it may not read.
