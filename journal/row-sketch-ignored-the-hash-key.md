# A summary's row digests confirmed guessed rows despite `hash_key`

**Found by** an independent test of the clients. Without the key, it confirmed 66 of 250 guessed rows, each with its label, from a site's statistics file.

**Cause.** The sketch of partial-copies-of-shards.md hashed rows without the key. Its comment assumed that 32 bits are too few to identify a row, but they suffice to confirm a guess.

**Fix.** The row hashes pass through the same keyed function as the keys.

**Test:** `test_key_digests_depend_on_the_hash_key`.
