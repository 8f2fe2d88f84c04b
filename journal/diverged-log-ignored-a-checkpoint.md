# A diverged log ignored a checkpoint of an earlier term

This was known from reading the code. A worker's last entry had a later term than its neighbors' newest checkpoint, and had been replaced. Their logs
no longer reached back to it, and it refused the checkpoint as older than its head. Below 20 workers, the job waited for it for ever.

The follower compared the checkpoint with its head in three places. It now has one rule, which also accepts a checkpoint that its log lacks if the
certifying entry is newer than its head. The test is `test_a_checkpoint_with_an_earlier_term_than_the_head_replaces_a_diverged_log`.
