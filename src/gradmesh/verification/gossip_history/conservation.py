"""Checks the last durable ledgers of all workers.

They are a consistent snapshot, provided that nothing was sent before it was durable.
"""

from collections import Counter
from collections.abc import Mapping

from gradmesh.verification.gossip_history.fingerprints import MODULUS
from gradmesh.verification.gossip_history.links import describe_push
from gradmesh.verification.gossip_history.replay import Evidence, LedgerReplay


def check_conservation(
    ledgers: Mapping[int, LedgerReplay], evidence: Evidence, *, expect_delivery: bool
) -> None:
    """Check that balances and shares in flight sum to zero in each generation."""
    members = {i: ledger for i, ledger in ledgers.items() if i not in evidence.removed_workers}
    totals: Counter[int] = Counter()
    for ledger in members.values():
        totals.update(ledger.balances)
        for peer, push in ledger.pending.items():
            receiver = members.get(peer)
            if receiver and receiver.incarnation == ledger.peer_incarnations.get(peer):
                totals[push.generation] += push.share - _find_accepted_part(ledger, receiver)
                evidence.report.counts["pushes_in_flight"] += 1
                if expect_delivery:
                    name = describe_push(ledger.get_outbound_key(peer), push.sequence)
                    evidence.report.add_finding("delivery", f"{name} was never settled")
    damaged_generations = evidence.unreplayed_generations.union(
        *(
            generations
            for ledger_key, generations in evidence.generations.items()
            if ledger_key in evidence.lost_ledgers or ledger_key[0] in evidence.removed_workers
        )
    )
    latest_generation = max((ledger.generation for ledger in members.values()), default=0)
    evidence.report.counts["generations"] = latest_generation + 1
    for generation, total in sorted(totals.items()):
        if total % MODULUS:
            is_open = generation == latest_generation
            evidence.report.add_finding(
                "conservation",
                f"balances and shares in flight do not sum to zero in generation {generation}"
                + (", and no reset has followed" if is_open else ""),
                is_exempt=generation in damaged_generations and not (is_open and expect_delivery),
            )


def _find_accepted_part(sender: LedgerReplay, receiver: LedgerReplay) -> int:
    """Return the fingerprint of what `receiver` has taken from the pending push of `sender`."""
    push, applied = sender.pending[receiver.index], receiver.applied.get(sender.index)
    is_same_link = receiver.peer_incarnations.get(sender.index) == sender.incarnation
    if (
        applied
        and is_same_link
        and (applied.sequence, applied.share) == (push.sequence, push.share)
    ):
        return applied.accepted
    return 0
