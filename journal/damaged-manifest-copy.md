# One worker's damaged copy of the manifest blocked every command of a run

An independent test of the operator's tools flipped one bit in a worker's `manifest.json`, or in its `authority.pem`. `train`, `status`, `audit`, `export`, `report` and `set` then exited with 2, and advised to copy a kit again. Release 0.6.0 did the same.

The commands read each log with the manifest beside it, although those copies exist only for a state directory without its run. They now use the run's kit for all logs, which also deletes the cache's table of manifests.
Treating such a log as empty would have been shorter, but `status` could then have shown a lower round. A log of another job counts as empty. It used to count with that job's progress, so `status` showed its worker as finished.

**Tests:** `test_the_commands_of_a_run_need_no_workers_copy_of_the_manifest` and `test_the_log_of_another_job_is_no_progress_of_a_run`.
