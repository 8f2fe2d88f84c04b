# An upgrade forgot absences and removals, or repeated the whole job

**Found by** an independent test of the operator's tools.

## How it showed

- A worker that was late, dead or removed under release 0.4.0, or removed under 0.3.0, left a wrong model. Nobody was named, and the
  audit passed. A late worker's merchant scored 0.48 against 0.80, and a removed shard's 16 to 38 times an unknown merchant's score.
- After the workers of 0.4.0 were stopped one by one, the upgraded job trained again from position 0, however short the absence was.

## Cause

The first step derived the rate columns from `weight` alone, which averages over 1% of the job. Within the tolerance, every earlier
step counted as right, and outside it, as wrong. The best version got no columns. An import listed only the current members.

## Fix

An idle version now adds the columns to the current and the best tally, and the rules of a new job apply from then on.

- `absent_rounds` gives a worker's last absence, and the last step that includes a removed worker.
- `total_count` bounds the steps of its earlier absences. The bound is loose for a slow worker, whose reused totals were not counted.
- Workers that were never absent have equal `weight`, bit for bit. A difference bounds the discounted sum of the absences, down
  to the rounding error. That excludes an absence in about the last 30 time constants, or 30% of the job's rounds at the peak rate.

The columns describe the worst history within these bounds. An import counts the manifest's members and all removed workers as
contributors, so any change of the members trains the job again. A delta with the earlier `prior_rate` still replays.

## What stays open

- No stored version has a savepoint. An absence that later steps cannot outweigh is repaired by repeating up to 100 times its rate, or the
  whole job. The reported stop cost one worker 75 rounds of 2,000, which is such a case. Only the disk of the worker that stopped first
  has a version from before it, and the protocol cannot make that a savepoint.
- Before those 30 time constants, a slow worker and an absent one have the same tally. Both count as absent.
- Gossip recorded no absences. A finished job takes no further version. Absences of equal length in all workers leave equal counts.

**Tests:** `tests/compatibility/test_prior_rates.py`, and `amended_run` in `test_released_files.py`.
