# A checkpoint that all workers had skipped ended compaction

A review of the code and an independent test of clients' requests each suspected this. No periodic checkpoint was planned until the previous one was certified.
If every worker had passed that entry by loading another checkpoint, as at a second restore, all abstained, and the log grew for the rest of the job.

`is_checkpoint_due` no longer waits for one that a restore has discarded, or that is older than a certified one. A limit on the wait would have been simpler, but
would drop each checkpoint before slow disks had written it. The test is `test_a_checkpoint_that_all_workers_may_have_skipped_is_not_awaited`.
