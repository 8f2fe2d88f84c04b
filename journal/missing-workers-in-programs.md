# A program was not told that its model lacks a worker

An independent test of the PyTorch clients killed one of three workers for good. The other programs ended
without any output, because `RoundLoop` kept only the model of its result.

`MeshOptimizer` now has `applied_weights`, `missing_workers` and `clipped_workers`, and issues a
`RuntimeWarning`. An exception would keep the program from saving the model. The test is
`test_program_is_told_of_a_missing_worker`.
