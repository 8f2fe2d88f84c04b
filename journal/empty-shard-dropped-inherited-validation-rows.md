# A briefly empty shard ended early stopping after an upgrade

**Found by** an independent test of validation rows, on real processes. A file was exported again, and had only its header for 1.5 s. An MLP then overfitted, with 28% more loss.

**Cause.** The validation rows of 0.4.0 stay while the present ones are too few for the shard. No number is too few for an empty shard, so they were dropped, and the returning rows all counted as trained.

**Fix.** An empty shard keeps them.

**Test:** `test_selection_of_an_earlier_release_is_kept_if_only_trained_rows_remain`.
