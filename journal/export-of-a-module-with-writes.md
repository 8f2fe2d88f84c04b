# `export` failed for a module that writes in `forward`

An independent test of the PyTorch clients found it. With a clamp in `forward`, `export` of a run exited with 1: "an export has no shard".

An export replays the entries after the newest checkpoint. A step that follows a write needs the forward pass, and so the worker's rows.
The export now writes the newest checkpoint in that case, as it does for a program's own loop. That model is usually at most 64 rounds older.

The test is `test_a_module_that_writes_in_forward_is_exported_from_its_newest_checkpoint`.

The same test found that an export [lacked a loop's last write](last-write-of-a-loop.md).
