# A checkpoint was deleted between two stripes

An independent test of the operator's tools exported over a link of 10 Mbit/s, and all five attempts failed. A worker kept a served checkpoint for a liveness
timeout after each request, and a stripe of 4 MiB took longer than that. A returned worker's download had the same limit.

The two most recently served files that have further stripes now stay for 60 s. The count bounds the disk if downloads are abandoned.
The test is `test_a_checkpoint_outlasts_the_pause_between_two_stripes_of_a_slow_download`.
