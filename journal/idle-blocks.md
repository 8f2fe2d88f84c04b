# A restarted worker kept the memory of its catch-up

**Found by** an hour of the continuous 40M job in [limits.md](limits.md). A worker had 1,140 MiB, and after most restarts 1,750 to 2,180 MiB for as long as it ran. Its peak at each checkpoint rose from 1,470 to as much as 2,500 MiB.

**Cause.** The buffer pool released free blocks only when it allocated a new one, on the assumption that keeping a block cannot raise the peak. A catch-up left 82 blocks of 8 MB from a download and one of 384 MB from loading it.
No later round allocated a block, and a checkpoint's copy came on top of them.

**Fix.** Every five minutes, a worker releases the blocks that nothing has used since the previous time, and trims the heap. A shorter interval would free the blocks that the next checkpoint reuses.

My first version trimmed only if it had released a block. On real workers it gained nothing: checkpoints had begun to use the pool, which then freed the small blocks by itself, and glibc kept their 500 MB.

With both, a restarted worker fell from 2,095 to 1,650 MiB after five minutes, and one with a lost disk from 1,820 to 1,490. The others had 1,600 to 1,660, which now includes the blocks of a checkpoint's copy.
The peak during the catch-up remains.

**Tests.** `test_only_blocks_without_a_use_between_two_calls_are_released` and `test_a_running_worker_releases_an_idle_block`.
