# A job of five waited for a dead worker after a lost disk

**Found by** the kill campaign, in one of 18 jobs.

**Cause.** A lost disk and a death alone leave three workers that have caught up, and those train on. In simulations, the job waits only if a third worker has restarted and has not caught up either.

**Why it must wait.** Let workers 0 and 1 run, 2 be restarted, 3 have an empty disk, and 4 be dead. Workers 2, 3 and 4 are a quorum, and may have published rounds while 0 and 1 were cut off.
If worker 2 was then restored from a backup, only worker 4 has those rounds. Nothing in the four reports shows that restore, and the job promises to survive one beside any number of lost disks.
So any rule that continues here can lower a published round. The operator starts worker 4, or waives it.

**Tests:** `test_a_restart_beside_a_lost_disk_requires_the_dead_one_of_five_workers` runs both histories, and `test_three_of_five_workers_train_on_beside_a_lost_disk_and_a_dead_worker` the one without the restart.
