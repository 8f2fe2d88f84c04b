# Co-signing: what stops a leader that cheats

## The problem

The leader holds the whole step. With 5% attackers, one term in twenty has a tampered leader, and one bad step is
enough. `test_without_cosigners_a_leader_ruins_the_model` shows it: a leader that negates its steps for one term
fails the weight test. Earlier lockstep models had ruled out the cheap answers. A bound
on the step's size cost over 690% of the loss at a tenure of 100 rounds, and the coordinate-wise median of three
independent SOAP replicas diverged under one attacker.

## The rule

A term has `3k + 1` roots, where `k = min(f, 2)`, and a version needs `2k + 1` signatures. The leader forwards the signed
pushes of each round, and its few free decisions: who is connected, how long the round took, and its successor. Each
co-signer runs the same function on them, and returns a signature. It is a replicated state machine whose log is the
leader's input.

## Options

None of these alternatives was built. The figures beside them are arithmetic.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When | Before anybody uses the version | Use at once, certify later, roll back on refusal | That hides a round trip. But "the newest version wins" would become "the newest certified one", every worker would hold two or three models, and the fuzzed election rule would change. Overlapping the rounds hides the same latency |
| Who sends the input | The leader | Each child, to every root | All roots need exactly the leader's set of pushes, so forwarding is needed as the fallback anyway. It is the main cost of the rule for large models |
| Who co-signs | Any worker that can dial the leader | Only candidates | A co-signer accepts no connection. The users' layout has a few candidates in a neutral zone, and attackers may hold all of them |
| How many | 3 of 4, or 5 of 7 | `f + 1` of `f + 3` | With 2 of 4, a leader signs two chains with one honest co-signer each, and can get two final models. With `2k + 1` of `3k + 1`, any two sets share `k` co-signers |
| Which sets | Fixed slices of one seeded order | A fresh sample for each term | Attackers hold 5 of a random 7 in six terms of a million, which is 6% over 10,000 terms. With 129 slices it is 0.06%, for ever |
| The order | Every site in proportion to its size | Sites in turn | In turn, two tiny sites of attackers beside one large site hold five of seven |
| Equality | The same bytes, or else a tolerance | Only one of the two | See below |

**Equality.** SOAP's eigenvectors are ill-conditioned, and Adam gives the directions that are only rounding noise a full
step, so no useful tolerance covers two BLAS builds. The built-in optimizers are therefore bitwise reproducible
([root-optimizer.md](root-optimizer.md)), and a co-signer signs its own result without seeing the leader's. A user's PyTorch
optimizer cannot be. If the digests differ, the leader sends its version, and the co-signer adopts it if every value is
within 1/32 of the largest step in its block of 64. A tolerance on the norm would be wrong: at 40M parameters, 1% of a
step's norm is 60 steps on one parameter.

**The optimizer's state** is the other way to ruin a model: hand the next leader a huge momentum. Its digest is in the
term's last header. A state without that digest is ignored.

**Votes.** Co-signers verify every entry of a term's first round, unless the term directly follows a handover. Forged
votes there could hide a final version. Later rounds only sample.

**Omissions.** A leader may skip successors that it cannot dial, or keep its term, and co-signers cannot tell that from a
lie. They refuse only while more than `f` omitted workers complain, so that an honest one is among them. They also
refuse such a leader's final proposal, but only if those workers were present when the term began. Without that
condition, workers that can be probed but cannot dial would stop every leader from ending the job.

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

## What went wrong

- The first version stalled for 20 s at every scheduled term change. A handover certificate arrives before its version is
  decoded, so the co-signer began with the version before, and waited for ever.
- I first meant co-signers to take each parent from the pull tree. At 2% message loss a worker skips a version every
  few dozen rounds, and a co-signer that skips one has lost the optimizer's state for the term. So each continues from its own results.
