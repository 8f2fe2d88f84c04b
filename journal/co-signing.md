# Co-signing: what stops a leader that cheats

## The problem

The leader holds the whole step. With 5% attackers, one term in twenty has a tampered leader, and one bad step is
enough. `test_without_cosigners_a_leader_ruins_the_model` shows it: a leader that negates its steps for one term
fails the weight test. Earlier lockstep models had ruled out the cheap answers. A bound
on the step's size cost over 690% of the loss at a tenure of 100 rounds, and the coordinate-wise median of three
independent SOAP replicas diverged under one attacker.

## The rule

A term has `3k + 1` roots, where `k = min(f, 2)`, and a version needs `2k + 1` signatures. The leader's children send a
signed copy of each push to the co-signers. The leader sends its few free decisions (which pushes count, who is connected,
how long the round took, its successor), and any push that a co-signer lacks. Each co-signer runs the same function on
them, and returns a signature. It is a replicated state machine whose log is the leader's input.

## Options

Only the second alternative was built. The other figures are arithmetic.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When | Before anybody uses the version | Use at once, certify later, roll back on refusal | That hides a round trip. But "the newest version wins" would become "the newest certified one", every worker would hold two or three models, and the fuzzed election rule would change. Overlapping the rounds hides the same latency |
| Who sends the input | Each child, to every root that it can dial | Only the leader (f4697f4) | See "Cost". Forwarding remains for lost copies, and for co-signers behind a firewall |
| Who co-signs | Any worker that can dial the leader | Only candidates | A co-signer accepts no connection. The users' layout has a few candidates in a neutral zone, and attackers may hold all of them |
| How many | 3 of 4, or 5 of 7 | `f + 1` of `f + 3` | With 2 of 4, a leader signs two chains with one honest co-signer each, and can get two final models. With `2k + 1` of `3k + 1`, any two sets share `k` co-signers |
| Which sets | Fixed slices of one seeded order | A fresh sample for each term | Attackers hold 5 of a random 7 in six terms of a million, which is 6% over 10,000 terms. With 129 slices it is 0.06%, for ever |
| The order | Every site in proportion to its size | Sites in turn | In turn, two tiny sites of attackers beside one large site hold five of seven |
| Equality | The same bytes, or else a tolerance | Only one of the two | See below |

**Equality.** SOAP's eigenvectors are ill-conditioned, and Adam gives the directions that are only rounding noise a full
step, so no useful tolerance covers two BLAS builds. The built-in optimizers are therefore bitwise reproducible
([root-optimizer.md](root-optimizer.md)), and a co-signer signs its own result without seeing the leader's. A user's PyTorch
optimizer cannot be. If the digests differ, the leader sends its version, and the co-signer adopts it if the difference
is within 1/64 of the step's norm, and every value within 1/4 of the largest step in its block of 64. The norm alone would
not do: at 40M parameters, 1% of it is 60 steps on one parameter. The first rule, 1/32 for each block, was both too strict
(Muon passed 24 of 60 steps between two instruction sets) and too lax (it let a leader drift a built-in optimizer's model).
Built-in optimizers now get 2^-14, for initial models that differ in their last bits.

**The optimizer's state** is the other way to ruin a model: hand the next leader a huge momentum. Its digest is in the
term's last header. A state without that digest is ignored.

**Votes.** Co-signers verify every entry of a term's first round, unless the term directly follows a handover. Forged
votes there could hide a final version. Later rounds only sample.

**Omissions.** Co-signers first also refused a leader that stayed, skipped or finished while more than `f` omitted workers
complained (9732d8c). The workers' own complaints ([lying-routes.md](lying-routes.md)) always came first, so that was deleted.

## The chance that attackers hold a term

Union bounds over the sets that `Roster` derives, for 5% attackers chosen without knowledge of the seed.

| Layout | Sets | Five roots of any set, ever | The last leader and two of its co-signers |
|---|---|---|---|
| Fewer than 60 workers | | 0 | 0 |
| 100 in six sites | 15 | 0.0004% | 0.09% |
| 900 in six sites | 129 | 0.06% | 0.15% |
| 900 behind a neutral zone of 3 | 18 | 0.009% | 0.15% |
| The same, and all 3 are attackers | 18 | 0.1% | 2.8% |

Five roots can sign any model. A leader with two co-signers can sign two chains, of which each is a correct result of
signed pushes, and so split the final model. The last column assumes that attackers do not choose the last term; each
term that they can skip is another draw. Closing this gap needs a lock at the workers and evidence for unlocking, as in
PBFT's view change. A lock alone turns the split into a deadlock between two halves.

## Cost

`python -m benchmarks.faults.round_times`, 24 processes on 32 idle cores, 110,000 parameters, three alternating runs. The
clip was still a NumPy placeholder of 11 ms.

| | An ordinary round | 192 rounds without faults |
|---|---|---|
| No defence | 29 to 34 ms | 7.4 to 8.2 s |
| The leader forwards 23 pushes to 3 co-signers | 78 to 85 ms | 16.0 to 17.6 s |
| Children send copies; libsodium; a relay in each site | 58 to 62 ms | 12.4 to 13.0 s |

The three changes of the last row were not timed separately. libsodium verifies in 74 us, and OpenSSL in 131 us. The
relays' own comparison ran on a busy host, and showed nothing.

With the final clip, `benchmarks.performance.defense_cost` gives 15.1 to 15.3 ms against 26.1 to 27.2 ms at 10,000 parameters, and
1.5 to 1.9 s against 3.8 to 3.9 s for the 40M example on 20 workers. The target was 15%; these are 72% and 149%.

What remains is serial work at each root for each child (decrypt, hash, verify, checksum, norm), and one more round trip. A round
of 15 ms cannot absorb that within 15%: the 23 signatures alone take 1.7 ms. Two changes could, and neither is built.
Overlapping the rounds hides the latency. For large models, the leader could send only its sum, whose digest seeds a random
sketch that each child then signs; co-signers would check the sum against those sketches, and need one vector instead of all.
Behind firewalls that matters most, because there the leader still forwards every site's sum to six co-signers.

## What went wrong

- The first version stalled for 20 s at every scheduled term change. A handover certificate arrives before its version is
  decoded, so the co-signer began with the version before, and waited for ever.
- I first meant co-signers to take each parent from the pull tree. At 2% message loss a worker skips a version every
  few dozen rounds, and a co-signer that skips one has lost the optimizer's state for the term. So each continues from its own results.
