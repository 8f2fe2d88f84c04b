# `export` failed for a module that writes in `forward`

An independent test of the PyTorch clients found it. With a clamp in `forward`, `export` of a run exited with 1: "an export has no shard".

An export replays the entries after the newest checkpoint. A step that follows a write needs the forward pass, and so the worker's rows.
The export now writes the newest checkpoint in that case, as it does for a program's own loop. That model is usually at most 64 rounds older.

The test is `test_a_module_that_writes_in_forward_is_exported_from_its_newest_checkpoint`.

## Still open

The same test found that a loop's write after the job's last `step` is missing from the export and from a later start. The final checkpoint is the state directly after that step.
A fix must run the loop's code up to its next iteration before that checkpoint, on enough workers to certify it. A loop that breaks or validates there would delay the job's end, and a worker that restarts has no such code to run. I have not built it.
`test_the_final_checkpoint_has_the_write_after_the_last_step` is an expected failure.
