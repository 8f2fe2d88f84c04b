# A repair discarded the training on a replaced file

An independent test of the connectors replaced a file during another worker's absence. The repair restored an earlier checkpoint, and a coefficient that only the lost rows determine
fell from 1.9 to 0.3, with a passed audit. A gradient must report lost rows, so that the job extends itself instead. It did not in four cases.

| Case | Fix |
|---|---|
| Any version that was not smaller counted as an append | It must have the earlier last bytes at the same offset, and the same deletions in its table |
| A file was deleted while the worker was down. The removal was recorded at a step that the job had already counted | The first four cursors of such a process report it |
| The state directory was lost, or the shard is one file | The same, unless the shard has its signed files or the file of its latest start |
| The step of the removal had no rows, and so no gradient | The next gradient reports it |

Cost: after a replacement machine has started on a shard whose signed files have expired, an earlier absence is repaired by an extension.

Tests: `test_only_an_append_keeps_the_rows_of_a_file_that_is_not_smaller` and `test_loss_of_rows_is_reported_by_a_gradient_that_the_job_counts`.
