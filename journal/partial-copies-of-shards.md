# A shard with some rows of another was accepted

**Found by** a review of the manual's limits. Only equal shards and equal files were recognized. A part of a shard in another format had twice its weight, and nobody was named.

**Fix.** The statistics already hash their first 131,072 rows. They now keep the 256 smallest hashes, and two such sketches estimate which part of either shard is in the other.

| Objection to a sketch | Answer |
|---|---|
| A copied row can equal a recurring one, also after each site has removed its duplicates | Only a shard with two columns of many values, and with few equal rows, has a sketch |
| It confirms guessed rows | A digest has 32 bits, and such rows have many more |
| Sites may share a public file on purpose | The limit is half of a shard's rows, as for its files |

**Open.** A smaller overlap passes, and so does one beyond the first rows, or in a shard with under about 3% of the other's sampled rows. Kits have no sketches, so `members add` compares only shards on its machine.
The expected failure has two rows that could be separate events.

Tests: `test_a_shard_that_has_mostly_rows_of_another_is_refused` and `test_shards_whose_rows_recur_by_chance_are_accepted`.

## A common first file was taken for most of a shard

An independent test of the clients gave two shards of 980,000 rows one common file of 80,000, which sorted first. `provision` refused them, because the first rows are no sample of the other files.
Now a shard of several files counts as contained in another only if the sample has all of its rows. Hashing every row would decide more cases, but costs about 0.5 s for each million.
Test: `test_a_common_first_file_counts_only_as_its_part_of_a_shard`.
