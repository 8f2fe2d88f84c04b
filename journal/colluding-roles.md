# Attackers that hold several roles at once

A review of the journal listed three gaps. Two remain, and `tests/protocol/test_collusion.py` has them as expected failures.

## A leader and an aggregator

Only the parent checks a sum. In a simulated weight test in which the two attackers have those roles in every term, 19 of 40 workers ended
at weight 0. Nobody was named. The audit was `incomplete`, but only because the last step had a forged sum too.

None of these was built:

| Option | Why not |
|---|---|
| Workers leave an aggregator whose sum is clipped | In that run, no sum was clipped |
| Each co-signer checks one sum in 8 | Three of six must refuse. That is 7 times the traffic of checks, and the aggregator could depose any honest leader |
| Each checks one in 48 | Three of them need most of a term |
| The aggregator's children check it, within their site | The most promising. A version would have to name its input's pushes, and children would need an honest path to it |

## Two final models

Two sets of 5 of the 7 roots share 3, so a leader and two co-signers can sign two chains. Requiring 6 signatures for a proposal would take
a fourth attacker, but stored final certificates have 5, and the loss of one site could then block the end. Only a lock with a view change
closes the gap: see [co-signing.md](co-signing.md).

## Altered sums do not fail the audit at 900 workers

That is no bug. One worker's false log looks exactly like an altered sum above it, so up to `f` of them prove nothing against the model.
The verdict is `incomplete`, never `passed`: it lists the senders, and `train` and `audit` exit with 3. `tests/protocol/test_forged_disks.py` covers it.
