# Attackers that hold several roles at once

A review of the journal listed three gaps. `tests/protocol/test_collusion.py` has what remains of them as expected failures.

## A leader and an aggregator

Only the parent checks a sum. In a simulated weight test in which the two attackers have those roles in every term, 19 of 40 workers ended
at weight 0. Nobody was named. The audit was `incomplete`, but only because the last step had a forged sum too.

The offline audit now lists the workers in an altered sum as missing, so it names all 19 in that run. It replays only the latest step, so attackers
that stop at 95% of the rounds still go unnamed. That case is the expected failure. None of these was built:

| Option | Why not |
|---|---|
| Workers leave an aggregator whose sum is clipped | In that run, no sum was clipped |
| Each co-signer checks one sum in 8 | Three of six must refuse. That is 7 times the traffic of checks, and the aggregator could depose any honest leader |
| Each checks one in 48 | Three of them need most of a term |
| Co-signers select a sum, and the leader fetches its inputs | An aggregator releases its inputs once the leader has a later sum, and a co-signer may lag by 32 rounds. Keeping 8 sums of 24 inputs takes 7.7 GB at 40M parameters and 8 bits |
| Workers sign a fixed projection of their totals | It is public, so the aggregator can correct its forged sum in as many values as the projection has |
| The aggregator's children check it, within their site | The most promising. A version would have to name its input's pushes, and children would need an honest path to it |

## Two final models

**Symptom.** In a simulation, a leader withheld its final certificate, and the workers got a second signed version of that term. They
finished with the second model, and the certificate of the first stayed valid.

**Cause.** Two sets of 5 of the 7 roots share 3, so a leader and two co-signers can sign two chains. An honest worker took any version with a
greater identifier, and so acknowledged both. After a handover, co-signers also only sampled the votes for the inherited version.

**Fix.** A worker that holds a proposal takes no other model of that term, also after a restart. Two quorums share an honest worker, so once a
quorum has acknowledged a proposal, no other version of that term gets a quorum's votes. The roots verify every vote in a term's first round.
A version of a later term, a final certificate or an amendment ends the lock.

Requiring 6 signatures for a proposal would take a fourth attacker, but stored final certificates have 5, and the loss of one site could then block the end.

**Cost.** Each root verifies one more signature for each worker and term. The three roots can still sign two chains, and give each to half of the
workers. The job then waits, the holders of the lower version log the leader's index, and its revocation lets the job end. Ending that wait
without the operator needs a further round of votes before the proposal, and a header field that marks it. Stored signatures leave no room for one.

**Test.** `tests/protocol/test_conflicting_proposals.py`. No built-in attack signs two chains, so it has not run on real processes.

## Altered sums do not fail the audit at 900 workers

That is no bug. One worker's false log looks exactly like an altered sum above it, so up to `f` of them prove nothing against the model.
The verdict is `incomplete`, never `passed`: it lists the senders, and `train` and `audit` exit with 3. `tests/protocol/test_forged_disks.py` covers it.
