# A rollback that had two digests

## How it showed

In the fuzzer's seed 880475, a defended job of 30 rounds, workers that had lost their disks refused a correct version as altered.

## Cause

A version keeps its parent's medians if the model is unchanged, which was tested by the arrays' identity. After a calibration round, the
savepoint has the current model. That is one array at the leader, and two at a worker that has decoded a snapshot.

## Fix and test

The test compares the models' digests. `test_a_rollback_to_the_same_model_has_one_digest_after_a_snapshot` is in `tests/protocol/test_worker_medians.py`.
