# Checked sums

A parent adds its children's pushes and forwards one vector. This entry covers how the audit follows a clip,
what a parent accepts, and how an aggregator is kept from altering its sum. All attack figures are simulated with
`python -m benchmarks.attacks`, with 256 rounds and 5% attackers.

## Accounting for a clip

The audit compares the checksum of the root's sum with the sum of the workers' signed checksums, modulo 2^64.
A clip breaks that equation.

| Option | Result |
|---|---|
| The parent adds the checksum of what it withheld | Rejected on paper. It is a remainder: a wrong or unreported factor still balances |
| Workers sign real projections, compared within a tolerance | Rejected on paper. A child at the edge of the tolerance moves its honest parent over it |
| Factors k / 2^16 | 2^16 has no inverse modulo 2^64, so each level would lose 16 bits of the checksum |
| **Factors k / 65537** | Chosen. The root multiplies each signed checksum by its reported factors, exactly |

A push lists each clip with its range of entries. A rounded cumulative factor would not be linear, and the offline
replay needs the factor of each link. The list is empty when nothing was clipped. The kernel keeps only the low
32 bits of each value's rounding error, so that this term cannot absorb a fault of the kernel. At 40M parameters
a scaled addition takes 24 ms of CPU, against 19 ms for a plain one.

Eight planted bugs (a halved or omitted factor, in the sum or in the report, at an aggregator or at the root) fail
the online audit, the replay and the history checker. A clip that an aggregator declares as rounding fails the last two.
A tally that omits the factors fails only the history checker.

The tally keeps the withheld weight in its own column. The schedule never reads it, because a repeat cannot
restore what a clip removes.

## Lying children

One false checksum or signature failed every worker's audit, and a false weight took 99% of the objective
without being named. The rule now is that an invalid push counts as absent, and that validity is closed under
honest summation. A parent can then ban a sender for the term without ever banning an honest one.

That closure decided three details:

- **Aggregators verify every signature.** If they sampled, the leader could find a forgery that an honest
  aggregator had missed, and would refuse a whole site. Only the roots sample. The leader also verifies each entry that is new in
  a push, which is one verification for each worker and term.
- **Verified entries are not cached by equality.** `0.0 == -0.0`, but their encodings differ, so a child could
  pass an invalid signature through its parent.
- **Co-signers tolerate 2f forged entries,** because an honest leader's sample misses a few.

The checksum of a 40M-parameter push takes 16 ms of CPU, and its digest 7 ms. Both run when the push arrives.

**A worker with several parents.** Two sums with one worker cannot be added, and dropping either loses a site.
Counting the worker twice would let it enter every group's median. Accepting only planned children breaks
the fallback routes. So the parent tells one child to leave the worker out, and that child sums again.

| 42 workers, weight test, 16 additional parents | Time | Honest workers named | Lowest honest weight |
|---|---|---|---|
| Without exclusions | Unfinished after 6x | 32 | 0.22 |
| With them | 1.48x | 0 | 0.995 |
| With them, attack switched on and off (period 2, 8) | 1.48x, 1.56x | 0 | 0.995 |

**False data positions.** A late sum is dropped if one of its totals does not fit its worker's position, so one liar
can remove a distant site. I expected to have to tolerate such totals, and to weaken the history checker for
it. That was unnecessary: the omitted workers move to the leader, and had weights of 0.96 to 0.99 at round 80, with 15 to
80 ms of additional latency. Workers that can dial no higher parent are reported as absent.

## Aggregators that alter their sums

An aggregator can hide any change in its rounding checksum. It could replace its whole site's gradient for a term,
while the tally reported full weights.

| Option | Why not |
|---|---|
| Change aggregators every few rounds | Not built. Each attacker still controls its share of the rounds: 6% in a site of 17, and 30% if all are in one site. That exceeds the 2% tolerance, and goes unreported. Late sums lose their aggregator at every change |
| Random sketches that workers sign a round later | Not built. The aggregator's own total can absorb an alteration of one radius, about 4 median norms with the sketch's error. The sum of 17 orthogonal totals has 4.1. Workers and aggregators would also keep several rounds of vectors, and a false clip passes |
| Sketches seeded by the hash of the sum | Not built. The seed can be ground, and a colluding parent skips the check |
| **Spot checks** | Chosen. They are exact, cover the clip factors, and reuse the co-signers' validation |

The parent selects the first sum and then one in 8, asks for the signed inputs, and recomputes it. The attacker below
aggregates a site in a late term, is honest until its first check has passed, and ignores later requests.

| 42 workers | First check only | One in 8 | One in 4 | Every sum |
|---|---|---|---|---|
| Drops its children's vectors: final weight error, seeds 11, 12 | 0.1%, **100%** (reported as 0) | 0.04%, 0.4% | | |
| The same, seed 11: rounds with an error above 10% | about 64 | about 16 | | |
| Newton direction, MLP: loss increase, seeds 11, 12 | 10.2%, 13.2% | 7.2%, 11.4% | 7.9%, 11.3% | 7.2%, 11.1% |
| The same: lowest honest weight | 0.34 | 0.974 | 0.981 | 0.984 |

Checking every sum gives the same loss as one in 8, so what remains is the attackers' effect as ordinary workers.
One in 4 would keep the six honest workers of that site above 0.98, for twice the traffic. These runs used the first
version of the clip rule.

**A colluder as parent.** An aggregator may push to any worker, so it can choose one that does not check. The tally
therefore lists each worker's parent, and a worker leaves an aggregator that takes a detour. Without this rule the
weight error stayed above 10% for about 56 rounds, and with it for about 24.

## Removed again

- After an ignored request, every further sum had to be checked before it counted, so that a restarted aggregator
  could continue. None of 59 honest aggregators entered that mode, with 2% or 10% of the messages lost and
  reordered. Sums now just wait for the answer.
- Workers complained of a leader that made them take a detour. A worker that the leader refuses already
  complains at once, before it has found another parent.

## Not solved

A leader that is an attacker can skip the checks of a colluding site head. With 5% random attackers and six sites,
that is about 1% of the terms. In a late term at 100 workers it cost 44% of loss, against 9% with an honest leader.
Co-signers could check too, but it takes three of six to block a version, so all would need the inputs. That doubles
a head's upload, and the leader would have to relay them to co-signers that accept no connections. Leaving an
aggregator whose sum is clipped would not help against one that stays just inside the radius.

## Honest aggregators were accused

In 2 of 22 defended fuzz cases from seed 500000 on, workers reported missing answers of an honest aggregator. In seed 500002, three did, which named it in `altered_sums`.

A trace of the requests showed that the aggregator never got them. The accusers had restarted with old disks, and replayed entries that listed the votes of their previous
process. They took those for their own votes, and started checks of sums that were 15 entries old. A worker now counts an entry only if it voted for its parent itself,
after the log had confirmed its process. An aggregator also keeps an answer for a link timeout, so a connection that is dialed again does not lose it.
