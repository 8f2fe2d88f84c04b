# A damaged last record was dropped as a torn tail

A review of the journal listed this, and a test on a simulated disk confirmed it. The log's header says how far the file is synced,
but it was not synced itself until the next commit. A power loss could therefore leave a confirmed record behind that offset. If
the record was then damaged, recovery dropped it without a report, and the worker voted as if its log were whole.

A commit now syncs the header too, before it returns. One sync for both cannot work: a header that reaches the disk before its
record would make an ordinary power loss look like damage, and after a power loss at every site no quorum would be left.

The cost is a second sync of one sector for each commit. The format is unchanged. The test is
`test_a_last_record_that_is_damaged_after_a_power_loss_is_corrupt`.
