# Commands failed on a read-only run, and an older kit reported a false failure

An independent test of the operator's tools found both.

**A read-only run,** such as a mounted backup. `status`, `audit`, `checkpoints` and `report` exited with 1, because they opened the table of processes for writing. Release 0.6.0 did the same.
`export` of a continuous job also asks for the status since 0.7.0, for its warning of a useless model, so it exited with 1 after it had replaced its output.
A process that cannot write the run now maps that table read-only, and takes a missing one as empty. `stop` refuses such a run. No error of the warning's query fails an export.

**An older kit.** After two changes of `training.rounds`, `status` with a kit that had only the first listed it as failed. It compared the kit's last change with the log's present value.
`status` now fetches the later amendments once, before it judges anything, where it had done so only for the addresses. Without all logged amendments, that comparison is omitted.

**Tests:** `tests/client/test_copies.py`.
