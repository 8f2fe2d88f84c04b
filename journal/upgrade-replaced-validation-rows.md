# An upgrade replaced the validation rows of a large directory

**Found by** an independent test of the data fixes.

**How it showed.** An unchanged directory had 1.1 million rows. After an upgrade from 0.4.0, 3,103 of its 3,276 validation rows had been trained on.

**Cause.** Release 0.4.0 stored no digest of the files. That counted as a change, which sampled such a directory again.

**Fix.** A selection without a digest is kept, and gets that of the present files. On real processes, all 3,276 rows keep their role.

**Test.** `test_selection_of_an_earlier_release_is_kept_above_the_tracked_size`.
