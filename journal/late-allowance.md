# A late allowance left its worker undertrained, and unnamed

## How it showed

An independent test of the protocol ran `members allow` for an honest worker that had been clipped to 0.36 for 59% of a job. The result showed it at 0.996 and named nobody.
Its merchants' effect was 26% too small, and its loss 3% higher than with an early allowance.

## Cause

Only `withheld_weight` records a clip, and it forgets within about 1% of the job. A model [need not](undertrained-returned-worker.md).

## Fix

The first version after an amendment that raises a clipped worker's allowance is idle, and gives that worker a deficit in the tally's rate columns. The tally has no history of
factors, so the deficit assumes the recent ones for all steps. The job then trains once more, as after an addition. Until then that worker is named as missing.
In the same job on real processes, its loss is now within 0.3% of that with an early allowance.

Counting every clipped step as partly absent was rejected on paper: any attacker could then make the job repeat, and no repeat restores what the clip removes.

## Cost

One more run of the job, also if the worker was clipped only recently. The job releases its savepoint, which lacks the deficit.

## Left open

A worker whose clipping ends without an allowance is no longer named once the tally has forgotten it. Its gradient has then shrunk to a typical length, as it does
when the model has learned its rows. An allowance after that causes no repeat.

## Tests

`tests/protocol/test_late_allowance.py`.
