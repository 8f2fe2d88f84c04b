# A write behind a flag was lost when its round repeated

An independent test of the PyTorch clients found it. A loop pruned a mask behind `if optimizer.round >= 100 and not is_done`, the form of the manual.
After a pause of one worker, or a `restore`, the job returned to a round before 100. The flag stayed true, so the model ended unpruned, with exit code 0.

## Cause

The loop's learner applied earlier edits of `param_groups` again, but nothing recorded that a round had a write.

## Fix

`WriteHistory` records each write to a tensor that is not written in consecutive rounds, with a sample from before it and a copy of the result. The job's state lists the rounds whose writes the model has.

- If a repeat omits the write, and the sample is as it was, the copy is assigned. That covers masks and frozen parameters.
- Otherwise the result would be that of another model, so the loop is refused. A restart clears the flag, and is the remedy.
- So that no fault causes that refusal, such a write makes the worker report that earlier steps cannot be repeated. A repair then extends the job.

I considered refusing every omitted write, which needs no copies. But then each `restore` across a pruning step would end all programs.
Preventing restores alone does not cover the operator's `restore`, or an entry that a failover discards.

## The same mistake elsewhere

- An extension rewinds `loop_state` but not the model, so a flag in it made the write twice. The first write to a tensor is now discarded in an extension. I first discarded all occasional writes there, but that would have removed periodic ones.
- A worker that loaded a later checkpoint skipped the write's round, and then made the write late. It now runs a discarded round first, as for edits.
- A restart exactly in the write's round discarded the first body as the program's setup, with the write. For a loop that reads `round` and has spare iterations, that body now belongs to the previous round.

## What the first version broke

An independent test of this fix used writes that depend on the model, such as a copy of the best weights so far. After a `restore` that should have erased a worker, the job assigned the discarded weights again.
I had taken every omitted write for one that a flag suppresses. A probe on the earlier model would tell them apart for buffers, but not for parameters, whose earlier values are gone.
Now only a tensor's single write is assigned or refused on a model that differs. Several writes to one tensor are left to the loop, and prevent repairs from going back before them.
So a `restore` can still lose the milestones of gradual pruning, if their flags are outside `loop_state`. That is an expected failure.

A further independent test found that this also barred restores for a plain periodic write, as under `round % 10 == 5`. So while a worker is absent, the round of such a write now runs a second time.
A write that recurs has no flag, and bars nothing. Without an absence there is no second run, because it would shift the loop's own counters.
At first it ran for every write, so a loop that counted its iterations made up to 23% more writes, as the next test showed. It now runs once for each tensor, and not in a continuous job. That still moves such a loop's later writes by up to two rounds.

## Limits and cost

A pruning mask that depends on the weights gets the result of the discarded rounds, unless its flag is in `loop_state`.
A process keeps copies of the tensors of its latest 16 writes. A restarted loop that reads `round` runs one more body.

`tests/pytorch/test_occasional_writes.py` has each case. `test_skipped_and_accumulated_batches_resume_in_order` counted distinct batches to accumulate three,
which the discarded body's repeated batches defeat. It now counts all batches, with the same assertions.

## Other writes of that round

An independent test of the clients counted 118 writes of every step in an extended job of 120 steps. An extension discards all writes of a round that has a tensor's first one, and round 1 has the first of every per-step write.
I considered keeping those of the tensors that the previous round has written too, and did not build it. Such a write can read the discarded one: an average of the weights would take in a second pruning.
One omitted update is the smaller error. `test_an_extension_keeps_the_write_of_each_step` is an expected failure.
