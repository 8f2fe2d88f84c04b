# Compacting a large Parquet directory ended the worker

An independent test of the data connectors replaced all files of a shard in segments by one valid file. The
next segment was due before the scanner had accepted that file, and the fallback took only old files.

The fallback now follows the rules of a restart, and validates the new files at once, so training waits for
that. The scanner also delays a removal by one scan if new files came with it. The test is
`test_compaction_of_a_shard_in_segments_keeps_all_rows`.

At first that delay could recur in every scan, and a second test showed that a rolling window then never
changed. It now applies to at most every other scan.
