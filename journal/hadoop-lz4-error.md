# Spark's LZ4 files were called corrupt

**Found by** an independent test of the connectors.

**How it showed.** A `.csv.lz4` file from Spark was refused as corrupt, with the remedy to export it again.

**Cause.** Spark writes Hadoop's block format, and PyArrow reads only LZ4 frames.

**Fix.** The error names that cause, and gzip or Parquet as the remedy.

**Test.** `test_hadoop_lz4_file_is_refused_with_a_usable_remedy`.
