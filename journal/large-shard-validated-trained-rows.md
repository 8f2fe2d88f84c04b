# A new file made a large shard validate on trained rows

**Found by** the tests of stale-validation-rows.md, as an expected failure.

**How it showed.** After any change, a directory of over 1,048,576 rows validated on a new sample, most of which had been trained on.

**Cause.** Such a shard stores no hash for each row, so no row kept its role.

**Fix.** The selection stores a hash for each file. If files were only added, their share of the validation rows comes from a sample of those files, and the others stay.

**Cost.** The scan decodes the added files once more.

**Open.** A stored row does not tell which file had it. After a removal or a rewrite, keeping it could validate an outdated label, which cost more than the new sample does.

**Tests.** `test_a_directory_above_the_tracked_size_validates_no_trained_row` and `test_small_files_above_the_tracked_size_get_their_share`.
