# Counters that a restart resets

## Problem

A loop halves its rate every 12 iterations of its own counter, and also reads `round`, for a log line. If all workers restart before the first
edit, all counters restart together, and every edit comes late. A strict xfail recorded this as undecidable: within one process, that counter and
`if round >= 12 and not is_done` both edit once, and neither repeats the edit in a second run of the round. Occasional writes had the same hole.

## Options

| Option | Result |
|---|---|
| Refuse every edit that a rerun does not repeat | Refuses flags, which the manual allows. Used only where no other worker can be a witness |
| Run the body of every earlier round at a restart | Exact for counters, but takes as long as the job so far. Built and rejected, see below |
| Search the loop's frames for integers that change | `enumerate` and a progress bar would be refused beside any flag. Not built |
| Return an `int` subclass from `round`, which records comparisons | A log line at the same round passes by coincidence. Not built |
| Give the workers different counters | Chosen |

In the round after a restart or a repeat, the worker of rank `r` runs `r % 3` discarded bodies. A flag still fires in one round on all workers.
A counter fires in three different rounds, so no entry adopts the edit, and a worker whose edit the entry lacks raises an error. For a write, the
existing comparison of parameters does. With two offsets, the half that has the lowest index would be a quorum, and continue with the wrong rate.
The cost is at most two bodies for each restart, and a copy of the state if the loop has ever written to it.

The offsets run in the second round because the first lacks the code after `step`, and because the constructor must not show a round below the published one.

## What I got wrong

- I counted only a move to an earlier round as a shift. A restore by exactly one round runs the same round again, and 4 of 4 test programs were silently wrong.
- The extra load exposed an older fault: if most workers loaded a checkpoint, a measured time in an optimizer's attribute equaled the median for one round,
  and the next checkpoint had a different digest on every worker. An attribute that has differed now counts as differing from then on.
- Stale totals took part in the median of the reports. Their step count is now part of the report's structure, so they form another group.

## What remains

A counter whose first write, or first edit, falls in the one or two rounds before the offsets apply can still pass, and so can an occasional write by a job's only worker.
A counter that never reaches its value after the restart causes nothing that could be checked. A script with its own checkpoints has the same limit.

## The attempt to close the rest

The xfail is a counter that edits at 27, with a restart of all workers in round 16 of 30. I let a restarted loop run the bodies of all earlier rounds and discard their effects,
which took 8 lines in `LoopLearner._run_round`. With the scripted core and that restart, 12 counter programs gave:

| | Plain PyTorch's result | Refused | Wrong |
|---|---|---|---|
| Today | 0 | 11 | 1 |
| With all earlier bodies | 11 | 1, a counting step hook | 0 |

I expected a counter that starts from `optimizer.round` to overshoot. It did not, because it reads `round` in the first discarded body. One that a program restores from its own file would.

So it works, and I did not keep it. A restart would cost the forward and backward passes of the whole job so far, for every loop without `loop_state`, and nearly all of those have no such counter.
With a gradient of 1 s, that is 17 minutes in round 1,000, against 9 s today, and a worker that is killed more often than that never returns. The loop's own logging and checkpoints would run again too.
A time limit on the catch-up would make the result depend on the machine's speed. Nothing cheaper can find the edit: only running the program shows whether its 900th iteration differs from the others.
One worker that has not restarted is enough for the refusal, so the hole needs a restart of all of them.

## Fixed iteration counts

A warning left a loop's exit code at 0 with an unfinished model. An error on every early end would also hit programs that stop on purpose.
The error now needs as many calls of `step` as the job would have taken without repeats. It comes from that `step` unless the loop watches `round` or
`is_finished`, and otherwise from the end of the `with` block. An exit handler cannot set the exit code without `os._exit`, which would lose the program's unflushed files.
