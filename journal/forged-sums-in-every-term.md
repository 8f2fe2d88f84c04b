# An aggregator that forged its sums in every term

## How it showed

A review noted that the largest sum sets its own radius if the other inputs have at most `2f` workers, and that no built-in attack
falsified a sum's medians. The new attack `false_medians` does. In a simulated weight test, 28 workers had one dialable worker, and dialed
a site of 2. That worker added 1,000 times its sum's length, and reported 1,000 times its medians. Nobody was named, weights were off
by a factor of 400, and 60 rounds took 224 s instead of 4. With true medians the harm was the same, and all 28 were named.

## Cause

- A parent trusted a sum's medians until a spot check, up to 18 sums later.
- A failed or ignored check was forgotten with the term. The leader had no quorum without that sum, so the term ended at once, and the
  same worker aggregated the next one. Nearly every step of the job used a forged sum.

## Fix

A *held* sum counts only after its check. A parent holds:

- A sum that could be all but `2f` workers of a quorum, if its median length exceeds twice the latest checked one.
- The next 64 sums of a sender that has failed a check, or left one unanswered, also in later terms. Each further failure doubles that number.

A leader without a quorum names the workers in such a sender's sum as awaited, so they change their parent. The same attack now leaves
only the attacker named, and 200 rounds take 19 s instead of 12.

Holding every sum of most workers would be exact. But its sender would upload up to 25 vectors in each round, instead of about 4.

## Cost

A site with about half of the workers or more has an additional check in each calibration round whose gradients are twice as long, and
the round waits for it. An honest aggregator whose check is open when a term fails has its next 64 sums at that parent held.

## Left open

- Each parent learns by itself. If many workers take turns as the leader, a site's only dialable worker can forge up to 18 sums in each term.
- If that worker withholds the sum of most workers, no version shows its children that they are omitted, and the job stops.

## Tests

`tests/protocol/test_held_sums.py`. It has the stop as an expected failure.
