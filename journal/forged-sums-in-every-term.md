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

## Under changing leaders, and without any sum

**Symptom.** Each parent learns by itself, so the only dialable worker of a site forged sums under every new leader. If it withheld the sum of most
workers, no version showed its children that they were omitted, and the job stopped.

**Cause.** A child's suspicion ended with the term, and a term without versions raised none.

**Fix.** `ParentHistory` outlasts the terms. A parent that a worker has left gets a penalty of 20 terms, and is bypassed while it has more than one.
So is an ancestor in two terms that timed out. If that bypass times out too, half of the later terms retry it, and all workers choose the same ones.
A hint from the leader would be faster, but it reaches the children through the attacker.

These are simulated weight tests of 27 workers, 200 rounds and terms of 20, one run each. The first layout takes 11.6 s without an attack.

| The only dialable worker | Before | After |
|---|---|---|
| Of 25 workers withholds its sums | At round 20 after 60 s | 17.5 s |
| Of 25 workers withholds versions | At round 22 after 60 s | 19.1 s |
| Of 10 workers drops its children's vectors | A weight 84% off, unnamed | All within 0.01% |

On 30 real processes with default timeouts and a busy host, the job with withheld sums was still running after 150 s. It now ends after 56 s, against 11 s
without the attack, with the same loss, and names only the attacker.

In a simulated job of 64 rounds, the children of a withholding relay found the leader by themselves after one timeout. That is no bypass, and the job took 14 s.

**Cost.** Each bypassing worker sends its own vector between the sites. An honest aggregator can be bypassed for one term after a long wait, and for up to 20
if it was too slow for its children twice.

## Left open

- Children that can dial no higher ancestor cannot bypass.
- A forgery that no check selects, as in the last rounds of a term, causes no penalty.

Holding every sum of an aggregator that its children cannot bypass was tried, in simulated weight tests of a chain of 20, 1 and 6 workers, one run each. It
changed no result, and was not adopted:

| The middle worker | Spot checks | Every sum is held |
|---|---|---|
| Is honest | 3.9 s | 4.8 s, and it uploads all its inputs in every round |
| Drops or forges its children's vectors until 95% of the rounds | Equal weights after 12 s | Equal weights after 20 to 24 s |
| Drops them until the end | Its children are named as missing after 34 s | Unfinished after 120 s |

## Tests

`tests/protocol/test_held_sums.py`.
