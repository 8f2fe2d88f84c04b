# Checkpoints queued without a bound on a slow disk

An independent test of large models limited one disk to 80 MB/s. With 42M parameters, that worker's memory rose from 0.9 to 3.0 GB in 50 s.
The others certify checkpoints at their own pace, and each queued a copy of the whole state. No file was deleted while any write was pending.

A worker now writes one at a time, and deletes files between two writes. Before it copies the state again, it drops the queued ones that are certified.
It never drops an uncertified one: if all workers did, the job would wait for that digest for ever. The plan may have dropped a checkpoint by the
time that a slow disk has it, so compaction now uses any checkpoint that was ever certified.

The test is `test_a_slow_disk_skips_checkpoints_and_still_compacts_its_log`.
