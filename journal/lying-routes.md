# Routes and leaders that lie

## The problem

Signatures protect what a version says, but not whether one arrives. Every unsigned field of a message was believed: paths, subtrees,
version identifiers, wait reasons and the mask of finished workers. Reading the code, and then tampered workers that were written
apart from it, showed that one worker could stop a job in four ways. It could name a version that does not exist, claim to have the final
model, give an excuse as the leader, or delay its pushes a little more in every round.

All figures are simulated weight tests of 256 rounds, one run each. Unless stated otherwise there are 42 workers in six sites, of which up to two attack.

## Options

**Sign every field.** A signature shows who lied, but only a comparison with the outcome shows that it was a lie. So workers judge by the outcome
alone, which the signed versions give them. Only "finished" has no later outcome, and is signed.

**Prove a relay's delay with a signed header.** That needs another attachment, and a neighbor can have the header and withhold the body.
Pulling from whoever claims to be ahead needs neither: the first to deliver becomes the parent. The same rotation among claimants
protects the inherited and the final version.

**Check a leader's excuse** against the end's budget. A leader can always name a colluder as its straggler. Long waits are now signed idle
versions, and a timer needs no reasons. The wait for the start has no version, so it takes a second leader's word.

**Bound the grace period by a multiple of the median child's delay.** A subtree takes two more hops than a leaf, so at a large model's size it would always be
late, and the multiples of three levels compound. The bound is instead a fraction of the whole round, and a sum says how long its sender waited.

| Fraction of a round | Fresh totals, with 90% jitter | With slow vector operations | Time with two silent attackers | With two that are 10 ms late |
|---|---|---|---|---|
| 0.25 | 79% | 91% | 1.13 | 1.07 |
| 0.4 | 95% | 99% | 1.37 | 1.26 |
| No bound | 100% | 99% | 1.47 | 1.46, and more with any longer delay |

These are 40 workers in one site. We took 0.3. A distant minority is then no longer waited for, so its pushes must be held for longer. With 5 of 26
workers 50 ms away, holding for 3 rounds made them leave their aggregator and cost 14 further versions, and holding for 8 cost none. They keep
their weight, but apply 56 new totals in 200 rounds, against 177 in a job without the defense, which takes twice as long.

## What each rule gains

| Rule | Attack | Without | With |
|---|---|---|---|
| Leave a parent after omissions | A site's head omits | 21 of 59 totals applied, for the worst worker | 48 |
| The leader names whom it awaits | The same, in the last part (16.7 s without attack) | 19.3 s, and an election | 17.6 s |
| Pull from a neighbor when a version is overdue | A site's relay withholds for a term | 85 of 128 totals | 113 of 118 |
| Or when two versions behind | A relay adds delay gradually (4.89 s for 59 rounds) | 5.23 s | 4.95 s |
| Probe everybody after the timer expires | Two leaders in a row withhold complaints; 84 workers behind a neutral zone | Still stalled after 30 s | Round 70 at 10.2 s |
| A sum reports its sender's wait | Four silent workers of 84 | 5.62 s for 59 rounds | 4.77 s |
| After a failed term, skip by who has complained | 9 of 20 workers freeze | 10.2 s for 90 rounds | 6.8 s |

Removed, because they gained nothing: probing the grandparent when a parent denies its path (7.71 s without, 7.82 s with), shorter waits at lower
levels (4.86 s, 4.77 s), longer batches of complaints while terms fail (766,000 events, 731,000), and co-signers' own rules against
leaders that omit or stay, which the complaints always preceded.

In a job of 16.7 s, a leader that stalls with an excuse costs 3.1 s, and one that omits a quarter of the workers 2.5 s. One that adds 0.2 s to each
round stays just under the limit, and costs 10.9 s. Two silent site heads make the first 220 rounds 1.3 times as long.

## Wrong guesses

- The reference round began at 20 ms, and only an election could raise it. That bounded a slow first leader, but gave every job with rounds
  above 80 ms a false election. The first leader may now take a quarter of a liveness timeout a round, and three transfers of the model.
- Longer batches of complaints, while a large job has no version, tripled the messages of a staggered start of 260 workers (1,504 to 4,825 each). The likely
  cause is that a peer repeats every complaint that the outdated mask lacks. Backing off only the probes cut each worker's dials from 71 to 60, and its sockets from 45 to 29.
- "Leave the parent" after a fixed count sends a whole site to the leader at once. The count now grows with the planned depth, so ancestors move first.
- A fixed limit on skipped terms fails when a site is down, because long runs of terms then lack co-signers. The limit counts the terms that could sign in the
  previous leader's last version. The current leader could omit the candidates that it wants to skip.

## Left open

- A leader can omit up to `f` workers for its term. If one complainer sufficed, attackers could end every honest term.
- A silent attacker spends the end's budget, as a hung worker does. Its floor made a job of 4.9 s take 26 s. In a long job the budget and the slack multiply, to more than twice the time.
- A lying pull parent can name its subtree as awaited, and so send it to the leader one level at a time, while a round is overdue.
- An omitting aggregator costs its children three rounds in each turn in which they do not [bypass](forged-sums-in-every-term.md) it.
- Floods of messages are not limited.
