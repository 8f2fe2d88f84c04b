# Verifying the tree engine

## Problem

The audit shares the protocol's code, and sees only what is on the disks. Gossip passed 10,000 seeds and
still trained wrong weights after a bridged partition, because its fuzzer generated none, and ended most faults early.
The checker and the fuzzer were written apart from the engine. Everything below is simulated.

## The checker

- **Sums are checked at each node,** against its own logged total and its children's sent pushes. A comparison at the root
  alone needs a tolerance that grows with the depth.
- **Checksums are not enough.** An aggregator declares the checksum of what it kept by rounding, so it can declare a whole
  worker. The online audit passes that planted bug. The checker also compares values, within one unit of the encoding.
- **Data positions.** The first rule, that a repeated total must be identical, failed on honest slow workers, which
  computed the same rows again. Now a repeat must end at the data position, and be computed before those rows were applied.
  The rule found totals of abandoned versions, and totals 14 to 23 rounds old, in the root's sum.

Of 20 planted bugs the audit fails 8, and calls 1 incomplete. It passes all seven about syncs and published rounds, both
about data positions, a biased step and a leader that is never replaced. The checker finds 17, and the fuzzer's other
rules the other three. The biased step passed even those at first, because the run without faults had the same bug
and excused it. That run must now treat all workers alike.

The matrix test measures `X`, `Y` and `G` from bytes, and builds `R` and `C` only from who sent to whom. A tree's matrix
is the limit of its one-hop matrix. An absent worker's column follows the links that it had, which is how its total expires.

## The fuzzer

| Choice | What it found |
|---|---|
| Faults that start at log records, on the holder of a role | A worker absent from the last round ended 4% to 20% off, unnamed |
| Connections with handshakes, resets and retransmission | Rounds closed without workers that were only dialing: 30 rounds became 759 |
| Partial reachability that lasts, with a separate computation of who is connected | A resigned leader dialed nobody; a quorum without rows kept its term; each term restarted the start timeout |
| Stalls of a sync or a step, in a process that still answers | Such a leader was never replaced |
| A named worker needs a cause | An old term's sum replaced the new term's push, and a healthy job used up its budget |
| Early stopping in 15% of the seeds | Best versions that were stepped or validated without some workers, up to 38% off |

| Engine | Seeds | Failed |
|---|---|---|
| 2d00e51 | 0 to 1,499 | 185 |
| c4e3469 | 0 to 1,499 | 10 |
| f75b39a | 100,000 to 109,999 | 64, of which at least 3 were errors of the fuzzer |
| 9446106 | 200,000 to 208,523 | 19; `docs/verification.md` lists them |
| ebb3517, with the defense | 430,000 to 430,399 | 0 |

With the defense, 22% of the seeds have 20 to 45 workers, and faults are also aimed at co-signers, so earlier seeds name other jobs. A seed
now takes about 5 s. Short runs before that last one found a clip that removed an honest worker, and the restoration of a best version without a
site that had since returned. Jobs of 25 and 38 workers with most dials blocked still wait too long, while terms without co-signers fail one by one.

Reading the code found one hole that the first 1,500 seeds had not: after one addition, "the half with the lowest index"
and a majority of the old members can be disjoint, and both sides finished.

## Wrong guesses, and changes to the checks

- The first validation loss was the distance from a chosen round. It made early stopping select unconverged models, which
  is no fault of the engine. It is now the real loss, plus 1e-7 a round after that round.
- A healthy worker may be named once stalled workers have used up half of the budget, and after an amendment that follows
  the proposal. Any other exhausted budget still fails.
- The run without faults is a noisy reference. With few rounds and short terms it converges by the luck of its phase, so
  some failures are the optimizer's, with equal weights. They still count.
- A failing seed that passes after a change proves little, because any change reorders the events. Only the rate over a
  range does, and each fresh range found new causes.
- Cumulative totals make a lost push harmless, but not free: at 300 workers, losing 0.3% of the messages made 40 rounds
  take 87 s instead of 45 s (3e625d9). The likely cause is that the grace periods of three levels add up.
- One seed ran for minutes, and hid the results behind it. Seeds now have a limit on events, and are printed as they end.
- The availability check demanded progress that the protocol does not promise. It now also needs a quorum of the members that remain after an
  amendment, and a term whose co-signers can dial its leader. It measures the start timeout on the slowest clock.

## Independent review after the defence

A second reader, who had written none of the code, read `protocol/`, `migration/`, `audit/` and the changes to tests and
checkers since `1ec6de9`, except those to the kernels' tests. All figures are simulated.

### Checks that had lost strictness

| Check | Evidence | Now |
|---|---|---|
| The offline audit tolerated up to `f` altered sums | With 37 of 40 logs false, all below one aggregator, it passed with an error of 0 | It replays the root's sum, reports the error, and is incomplete. Tests and fuzzer allow honest jobs no altered sum |
| "Exact at the root" only without root clips | A root that clipped one input could declare another as rounding | The fingerprint has the signs of the root's sketch, so the root's values are compared too |
| The value tolerance grew by one encoding unit for each clipped input | By reading: a clip rounds by one fixed-point unit | That unit |
| "N passed" counted skipped seeds | By reading | Only checked seeds |
| The fuzzer's jobs had no label rate | No seed had a calibration round, so none could find the zero-label totals that entered steps | Three seeds in four calibrate |
| Mutated messages, unusable gradients, bounded memory and logs | Their tests were deleted with gossip | Ported |

An altered sum cannot fail the audit, because one liar's log would then suffice. At 900 workers `f` is 45, which is more
than a leader normally has children, so "more than `f`" never happens there. `incomplete` gives an attacker nothing new:
it gets that verdict by deleting its disk.

### Changes that were accepted

- `attackers=` skips only a liar's own sums, and sums that a liar made ambiguous. It is empty by default.
- The online audit needs no signature check, because parents verify entries before they sum them.
- A second final model after disk damage and a start timeout was excused before, and is a stated limit.
- The availability oracle excuses a connected quorum whose co-signers cannot dial a leader. That is a real loss of
  availability. The oracle also takes the co-signers from the protocol's `Roster`, so it cannot see a bad choice of them.
- The ported process tests have fewer rounds and the same tolerances. One asks only for any repeat, where it had asked for
  a quarter of the job, and still checks the weights.

### Faults in the protocol

| Fault | Evidence | Fix |
|---|---|---|
| A child that is always one round late missed the round after each calibration | Weight 0.969; with early stopping, 180 repeated rounds against 0 | An expired calibration push gives way to the push that it replaced: 1.000, and 0 |
| A loss that needs a positive row ended every worker in round 0, from 20 workers on | `DivergenceError` | Such a worker sends its ordinary total |
| A relay's delta could have a mask of any length, and was applied before its digest was checked | 32 kB took 1.2 s and 18 MB; the time is quadratic | The decoder bounds the three fields that size the tally |
| A child's `held_seconds` could push its parent's above the decoder's limit | The honest parent's sum was refused | An arrival is no earlier than the round's start |
| A new leader kept the inputs of its last sum for its whole term, and undefended aggregators kept inputs too | 12 and 25 times the model's size, at 48 workers | Released |

Nothing was wrong in 14 weight tests with calibration: amendments between 19 and 20 workers at three positions, a late
return with early stopping, jobs that end just after a calibration, and row weights of 13 to 1 with a killed or slow worker.
The largest error was 0.23%. In 75 jobs in which one member mutated 30% of its messages, no honest worker raised or was blamed.

### Left open

- A child whose lateness is near the 8 rounds for which a push is held still loses weight around calibrations: 0.985, and 57
  repeated rounds against 33 without calibration.
- A parent or co-signer retains a push's whole message, so each attacker can pin the largest allowed message there.
- A defended leader that has 24 children retained 71 times the model's size, including the 12 above. That would be 11 GB at
  40M parameters, but it was measured at 200,000, where the backlog for co-signers holds more rounds.

## Open seeds at 8f7094b

Of 1,366 seeds from 720000 on, these fail. The run was stopped, so slow seeds are underrepresented.

| Seeds | Failure | What is known |
|---|---|---|
| 720161, 720627, 720929, 720973; also 710715 | Weights 3% to 36% off, and nobody named | All but 720973, which was not examined, are defended jobs of 30 rounds. In 710715 the whole schedule is repeated for a late worker, oscillates at the peak rate, and loses three steps to calibration. It passes without the early calibrations |
| 720967, 720742 | No progress after the faults | In 720967, 11 workers hold the same idle version and none needs a gradient, but the leader waits for `gradients`. Not diagnosed |
| 720809, 721001 | Healthy workers named | Their budget was spent |
| 720124 | Two final models, one from before an amendment | Probably the removal of a cut-off quorum |

From earlier ranges: in 700184 most dials are blocked, and 710576, which also fails `availability`, was not examined. In 710090 a
co-signer refuses a leader whose disk was rolled back within its term. That looks right, but the fuzzer counts every refusal.
