# One interrupted worker removed the last write from every model

**Found by** an independent test of the PyTorch clients. Three loops pruned after their last step. After a kill, a SIGTERM or an exception of one of them there, or with an empty loader, all ended unpruned and exited with 0.
last-write-of-a-loop.md had introduced it.

**Cause.** The code after the last step is part of no round, so nothing compared it. A worker that had not run all of it still offered its checkpoint, and was the first to do so.

| Case | Fix |
|---|---|
| A restarted process replayed the last step without its loop | A loop that has written runs the last round's body, so that it waits in that `step` |
| An empty loader | Its state is inexact, so it takes the others' checkpoint |
| `close` submitted a partial body | After an exception or a SIGTERM it stops the worker instead, and the restart runs that code again |
| Workers write different values | A worker whose own result differs from the certified one raises `InputError`, as in any other round |

An exception and a `break` both close the generator of `iterate_batches`, and `sys.exception` shows neither. Treating both as an interruption would keep a loop that breaks from ever finishing.
Deferring the decision to `close` would let the whole job wait for the code after the loop. So the generator looks for a traceback at the loop's current instruction, once in a job.

The same test found that a SIGTERM there waited for the job's end without a timeout, which the third row fixes too.

**An extension made the last write twice.** The job decides on a repair after that code has run, so a frozen scale ended at 4 instead of 2. Discarding the second write, as in other rounds, would be wrong here:
the extension would train a final pruning away. So the state has the values from before the write, and an extension returns to them. A write that a flag then suppresses is assigned or refused, as after a restore.
A write to `optimizer.state` is not undone.

**Code after the loop counted as its last write.** A further independent test took its epochs from one iterator with `islice`, and then calibrated each site's bias. `close` ended the open body, so one site's calibration became the job's model.
Now only a read of `is_finished` or a `break` keeps the writes. After `close`, the exit, or a release of the iterator by another function than the loop's, the worker offers the state of the last step, leaves the module alone, and warns.
The cost is that a loop which breaks while a variable holds its iterator must read `is_finished` to have its last write exported.

**Limits.** `sys.exit` outside a `with` block, or an exception that is caught before `close` in a loop whose iterator it has not released, counts as such an end. The comparison then reports a differing result at the other workers.
A first write after the last step only warns. Waiting for that code in every loop would end loops that break at the last round before a repair has extended the job.

**Tests:** `tests/pytorch/test_final_writes.py`.

## Workers that leave the loop differently

An independent test of these fixes restarted one worker of a loop with a fixed number of iterations. Only that worker had one to spare, and so kept its last write. If the others' state was certified, it raised a false `InputError` about a write from its own rows.
A worker now accepts a final state that equals its own before that write, with the warning. If its state is certified instead, the others' warning is false, which I left.
The test is `test_a_worker_accepts_the_result_of_one_that_has_left_before_its_last_write`.

That warning now waits for the job's result, and is given only if the result lacks the write. The worker with the spare iteration also keeps its module, as the others do: it used to load the result, and so lost the clamp that it had under 0.6.0.

The worker whose differing last write is certified still exits with 0. Below 20 workers one report certifies a checkpoint, because workers that round differently never have two equal ones.
Comparing the writes first needs a further round after the job's last one. I did not build that.

## A read of `is_finished` before the write

An independent test of the clients printed its progress under `if optimizer.is_finished or ...`, and then applied a mask. That read ended the body, so the export was unmasked, without the documented warning: only a job that ended inside `step` looked for later writes.
The next read of `is_finished`, or a `break`, now does so after either kind of end.

The write itself cannot be kept. The read must wait for the job's end to be true, because a repair can still extend the job, and it looks exactly like the read after a loop, which the manual asks for.

Test: `test_a_write_after_a_read_of_is_finished_is_reported`.

## A variable that releases the iterator

The same test left a loop over `progress = tqdm(...)` with `break`, quantized the module, and then assigned `progress` again. Any release by the loop's function counted as its `break`, so the quantized weights became the job's model.
A release now counts only at an instruction with which a `for` statement drops its iterator. Any other gives the warning, and changes only the module.

`test_a_later_start_has_the_write_after_the_last_step` had imitated a `break` with a `del` after the loop, which cannot be told from a later one. It now has a real `break`, with the same assertions.

Tests: `test_code_after_the_loop_changes_only_its_own_module` and `test_a_for_statement_that_releases_the_iterator_keeps_the_last_write`.

## A loop that never reads `is_finished`

Its job ends inside the last `step`, so its export lacks the write after that, and nothing said so. If the loop has written before, `close` and the exit now give the warning.
Keeping the write would also keep all code after such a loop. Test: `test_the_last_write_of_a_loop_that_never_reads_is_finished_is_reported`.
