# A spent budget left out a shard that gained its first rows

**Found by** reading the code. We reproduced it in a simulated job of 20 workers.

**How it showed.** Five partitions of one worker spent the budget. Another worker, provisioned without rows, then gained some, and was named although it was always connected.

**Cause.** Its first rows need a rollback to the initial model, but only an added worker's renewed the budget. With the defence, a worker's reserve is too small for that.

**Fix.** The first applied minibatch of an empty worker renews the budget too. That happens once for each worker.

**Cost.** Faults and attackers can spend the budget once more for each such worker. In a PyTorch loop, any worker can start as an empty one.

**Test.** `test_the_first_rows_of_an_empty_shard_renew_a_spent_budget`.
