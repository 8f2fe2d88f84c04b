# Frequent keys of two shards shared a bucket

**Found by** [a run of 900 workers](private-keys-of-many-workers.md) with four private keys each. Two shards pulled one weight apart, and the clip took that for an attack.

| Option | Result |
|---|---|
| More buckets | 3,600 keys still have about six collisions in 2^20 |
| A wider limit for those shards | As large as a hotspot's, and an attacker could use it in any direction |
| Own buckets for just the colliding keys | The statistics would have to link a key's digest to its residue, and 44 bits identify a card number |
| **Own buckets for all known keys, if frequent ones would collide** | Chosen. A shard with fewer than 256 keys lists all its digests anyway |

The hashed buckets remain for later keys, so the table grows by at most 29%. Other jobs keep their encoding, and so does a resumed one.

In one simulated job each, with `l2 = 1e-6`, 6 of 100 workers were named before, from a weight of 0.57, and none of 101 after. All weights were 1.000. I did not repeat the run of 900.

**Open.** A column in which any shard has 256 keys or more is still only hashed. And one key can really have very different rates in two shards, which is the expected failure.

**Test:** `test_frequent_keys_of_shards_with_few_keys_do_not_share_buckets`.
