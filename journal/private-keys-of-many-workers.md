# Honest workers with private keys were clipped in a job of 900

**Found by** an independent run on 48 machines. Among 900 equal shards with four private keys each, one honest worker was clipped to 0.96.

I had no logs, so I ran the real learners and the clip in lockstep, with one parent for 900 workers and 100 rounds. Three workers kept 0.95 to 0.97.

**Wrong guess.** A worker's gradient on its own key balances the regularizer of all 900, so I blamed the tail of a length with four terms. I wrote a discount for the rows that a shard owns. It changed nothing.

**Cause.** The 3,600 keys are hashed into 16,384 buckets, so a fifth collide. Each of the three workers had two or three collisions, such as its key with 68% positives and another's with 17%.
Two shards then pull one weight apart for ever, which is what an attack on a worker's keys looks like.

**Fix.** The statistics show such buckets. One in which a shard has at least a fifth of the weight counts up to three times in its `gradient_scale`. Nobody was then clipped in that job, or named in one with 500 rows and rarer positives.

**Not enough.** With 8,000 rows, `l2 = 1e-6` and keys whose log odds differ by about 1, the median is only noise, and 29 of 900 were still named, from 0.57. An allowance for that would be as large as a hotspot's, for half of the workers.
The cure is an encoding in which a shard's frequent keys [do not collide](colliding-keys.md).

**Test:** `test_shards_whose_private_keys_have_one_bucket_get_a_wider_limit`, and the expected failure beside it.
