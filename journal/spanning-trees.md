# Push-pull over spanning trees

## The problem

Gossip pushes to one neighbor and pulls from one in each round. It needed far more rounds than synchronous training
for a loss, and it trained a wrong objective while its audit passed: after a bridged partition, six of 20 workers ended at
weight 0.001. Its audit could not see that, because nobody ever holds a worker's whole contribution. Push-pull needs only
two spanning trees with a common root, so we kept the algorithm and changed its matrices.

Commit 470ffbb is the first that ran the main job from start to finish under the standard fault mix, without attackers: 24
processes in six sites, held-out loss 0.10596 against 0.10597 without faults. `terms.md` has the term rule,
`applied-weights.md` the end of a job, and `root-optimizer.md` the optimizer.

## Against gossip

Loss for the rounds: on the long task, 256 rounds end 0.4% to 1.3% below 2,048 steps of tuned Adam, and gossip 3.5% to 7.6%
above (`root-optimizer.md`, which also separates the optimizer's gain from the exchange's).

Time of `gradmesh train`, for the MLP on `generate` data with 25,000 rows a worker and no faults. These are medians of three
alternating runs of 5a22982 and 021745e on 32 idle cores, with the slowest in parentheses.

| Workers | Job | Gossip | Trees |
|---|---|---|---|
| 8 | 500 rounds | 3.1 s (3.7), 0.0962 | 5.4 s (6.0), 0.0956 |
| 24 | 500 rounds | 4.5 s (5.3), 0.0967 | 9.0 s (10.4), 0.0953 |
| 96 | 500 rounds | 11.5 s (13.4), 0.0963 | 16.6 s (20.6), 0.0949 |
| 8 | Default | 6.3 s (7.0), 0.0960 | 6.2 s (7.5), 0.0965 |
| 24 | Default | 9.8 s (13.7), 0.0964 | 8.3 s (8.3), 0.0957 |
| 96 | Default | 28.1 s (36.8), 0.0958 | 16.1 s (31.0), 0.0952 |

A round of the trees takes up to twice as long, because nothing overlaps: gradient, sync, sum, step, sync, signature. With 24 and
96 workers, 500 of them still beat gossip's 2,000 in time and in loss. The default job of 8 workers loses 0.5%: it stops early, at a
version that is 1% worse than running in full. A profile of one worker is flat; the sync and the gradient are its largest parts.
We have done no speed work beyond the table below.

## The switch

Commit 776bfc3 is the last with gossip.

Gossip was to be deleted once trees, with their defence, were at least as good under the standard fault mix. We ran
`benchmarks.faults.time_to_target --seed 7`: 24 processes in six sites on 32 idle cores, the MLP on the long task, no attacker.
Tuned central Adam reaches 0.03879. Cells are the seconds until every worker stays within that distance of it: the median of three
alternating runs of 44840b1, and the slowest.

| Job, in rounds x rows a worker | +0.5% | +1% | +2% | +3% | Final loss |
|---|---|---|---|---|---|
| Trees, 128 x 4,096 | 15.6 (16.8) | 15.4 (15.6) | 14.4 (15.2) | 12.7 (15.2) | 0.03834 to 0.03877 |
| Trees, 96 x 2,048 | never | 15.8 (never) | 13.4 (19.0) | 13.4 (17.0) | 0.03901 to 0.03953 |
| Trees, 64 x 4,096 | never | never | 12.9 (13.6) | 11.9 (13.5) | 0.03919 to 0.03929 |
| Gossip, 1,024 x 1,024 | never | never | never | 10.4 (10.7) | 0.03985 to 0.03987 |
| Gossip, tuned, 512 x 1,536 | never | never | 5.5 (6.2) | 4.8 (5.6) | 0.03941 to 0.03946 |
| Gossip, tuned, 1,024 x 768 | never | never | 9.4 (10.6) | 8.4 (8.8) | 0.03929 to 0.03937 |

"Tuned" is `l2 = 1.3e-6`, `epsilon = 1e-5` and a rate of 0.04 or 0.03. We tried 15 settings of gossip on this data, with up to 4,096
rounds (37 s), and none ended below 0.03926. For trees we varied only the rounds and the rows, in seven settings.

So trees win at the 1% target that the other benchmarks use, because gossip does not reach it. They lose by a factor of 2.3 at 2%. We
had expected them to win at every target, from the round counts alone. But a round of this small model is latency: about 90 ms against
gossip's 11 ms. Seconds for 128 rounds at abdfa4d, one run each, with terms of 60 and of 4 rounds:

| | Defence off | Defence on |
|---|---|---|
| No faults | 4.4, 8.5 (with 30 repeated rounds) | 11.4, 14.4 |
| Message faults only | 5.3, 7.7 | 13.1, 15.1 |
| The whole mix, with 66 to 68 repeated rounds | 8.5, 11.0 | 19.9, 22.3 |

We had blamed message loss, as in the simulation below. It is the smallest part. The co-signers' serial work costs most, then the rounds
that restore the weight of the site that was cut off, which gossip never checked. Those are the two leads for speed.

After the roots began to hand over the smoothed mean (e4696b1), 96 x 2,048 reached 1% in three runs of three, in 13.9 s (15.6), and
ended at 0.03865 to 0.03873. 128 x 4,096 took 10.1 and 14.1 s. That host was busy, and a limit of 100 s for each series of three jobs
ended the other run of it, for a cause that we did not determine.

Running gossip's tests of commands on trees found faults that the trees' own tests had missed: a corrupt log left no finding,
`simulate` dropped all findings, and one worker with a high version number could both choose what `status` showed and fail the online audit.

## Choices in the exchange

Simulated weight test, 600 rounds with 10 ms gradients, the standard fault mix without attackers, mean of three seeds. One
setting differs in each row. Cells are simulated seconds and repeated rounds. Every run ended with equal weights.

| | Six sites of 4, 20 ms round trip | One site of 30 |
|---|---|---|
| No faults | 23.1, 0 | 10.4, 0 |
| **As built** | 43.3, 0 | 19.8, 0 |
| A parent holds no earlier push | 61.6, 152 | 28.9, 151 |
| Stragglers compute all minibatches | 44.2, 0 | 33.8, 0 |
| Grace of 1.2 typical delays, not 1.5 | 38.3, 58 | 14.8, 0 |
| Grace of 2 | 53.6, 0 | 28.1, 0 |
| No early probe in the last part and a term's first round | 47.2, 0 | 26.2, 33 |
| An early probe in every round | 34.7, 0 | 13.8, 44 |

Message loss nearly doubles the time: some push is lost in most rounds, and the grace periods of the levels multiply. At 300
workers, 0.3% of loss does the same. An early probe in every round is the best lead. We did not take it, because it sent a
fifth more bytes here, all in small messages, and TCP loses no message. A grace of 1.2 looks good only because simulated
jitter is bounded; we did not try it on real cores.

**Data positions are in the version.** The first design let each worker infer from the versions which of its totals had been
applied. That fails when it skips a version, when a term continues from an older checkpoint, and when it loses its disk. With
the position in the tally there is no inference, and the same rule tells a parent that a held total is superseded.

**One outstanding total.** A straggler first began its next total before the previous one was applied. When the second was ready
too early, neither was valid, and the straggler's weight fell to 0.76. It now waits for the version that applies its total. A
worker that needs more than a round for one minibatch reads fewer rows for it.

**A straggler's slack** was half a typical round. That feeds back, because the straggler then sets the typical round. A quarter
took the site of 30 from 33.5 s to 21.5 s.

**Dither, not error feedback.** A value far below the largest of its block rounds to zero in every round, which biases the
objective. Error feedback needs a model-sized residual for each role, and fills in sparse tables. One offset for each push, from
the golden-ratio sequence, needs no state and keeps zeros. We did not compare their losses.

**Messages state, and attach.** There is one message type. It says what the sender has, and carries what the receiver is known to lack.
No attachment has its own timer or acknowledgement. A round costs 3.6 messages for each worker at 30 workers, and 4.2 at 904.

## Wrong guesses

- A median delay for each child, instead of the median of each round's slowest, should have stopped losses from inflating the
  grace period. It changed 43.9 s to 42.9 s, and 21.5 s to 21.5 s. Reverted.
- Healthy real workers were left out of the first round of a term, and fault-free jobs repeated 200 rounds. We blamed the next
  term's TLS handshakes, and staggered them: no change. A trace showed the cause. The inherited version counted as a round with
  no delay, so the first grace period was zero. After the fix, six jobs had no absence. No test had shown it, because
  the repeat made every result right.
- Having reverted that, we found on idle cores that a term change cost 1.9 to 2.4 rounds, and that the handshakes were the cause of this.
  Dialing the next term's parents in a staggered tick after the first version gives 0.7 to 0.8. The slowest 1% of rounds fell from 49 to 59 ms
  to 27 to 29 ms, with the same median.
- We expected a core of 3,000 lines. It has 4,400, with the members, settings and status that gossip shares.
