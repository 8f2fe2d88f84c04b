"""Matches the two ends of every link, and finds the mass that is in flight."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from gradmesh.arrays import FixedVector
from gradmesh.gossip.accounts import InboundLink, OutboundLink
from gradmesh.gossip.ledger import compute_outflow_checksum
from gradmesh.gossip.state import WorkerState
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import decode_share, take_fraction
from gradmesh.kernels.sketches import compute_checksum


@dataclass(slots=True)
class LinkAudit:
    """The result for one link.

    Attributes:
        in_flight: The pending share, or the refund that the sender has not taken back yet.
        generation: The generation of `in_flight`.
    """

    violations: list[str] = field(default_factory=list)
    in_flight: FixedVector | None = None
    generation: int = 0


def audit_links(states: Mapping[int, WorkerState]) -> Iterator[LinkAudit]:
    """Check that on each link the receiver has applied a prefix of what the sender logged."""
    pairs = {(i, peer) for i, state in states.items() for peer in state.ledger.accounts.outbound}
    pairs |= {(peer, i) for i, state in states.items() for peer in state.ledger.accounts.inbound}
    for sender, receiver in sorted(pairs):
        if sender in states and receiver in states:
            yield _audit_link(states[sender], states[receiver])


def is_balance_explained(state: WorkerState) -> bool:
    """Return whether a worker's balances equal the net inflow that its links recorded."""
    accounts = state.ledger.accounts
    held = compute_checksum(state.ledger.balance)
    held += sum(sketch.checksum for sketch in accounts.retired.values())
    net_inflow = accounts.closed_link_checksum
    net_inflow += sum(link.accepted_checksum for link in accounts.inbound.values())
    net_inflow -= sum(map(compute_outflow_checksum, accounts.outbound.values()))
    return (held - net_inflow) & MASK_64 == 0


def knows_incarnation(state: WorkerState, peer: WorkerState) -> bool:
    """Return whether the links in `state` belong to the current incarnation of `peer`."""
    return state.ledger.accounts.incarnations.get(peer.ledger.index) == peer.incarnation


def _audit_link(sender: WorkerState, receiver: WorkerState) -> LinkAudit:
    outbound, inbound = OutboundLink(), InboundLink()
    if knows_incarnation(sender, receiver):
        outbound = sender.ledger.accounts.outbound.get(receiver.ledger.index, outbound)
    if knows_incarnation(receiver, sender):
        inbound = receiver.ledger.accounts.inbound.get(sender.ledger.index, inbound)
    receipt, pending = inbound.receipt, outbound.pending
    result = LinkAudit()
    name = f"link {sender.ledger.index} -> {receiver.ledger.index}"
    expected_checksum = outbound.accepted_checksum
    is_pending_applied = False
    if pending:
        result.in_flight = decode_share(pending.share, len(sender.ledger.balance))
        result.generation = pending.generation.number
        is_pending_applied = (receipt.sequence, receipt.checksum) == (
            pending.sequence,
            pending.checksum,
        )
        if is_pending_applied:
            accepted = take_fraction(result.in_flight, receipt.fraction)
            result.in_flight = result.in_flight - accepted
            expected_checksum += compute_checksum(accepted)
    is_settled = (receipt.sequence, receipt.checksum) == (outbound.sequence, outbound.checksum)
    if not (is_pending_applied or is_settled):
        result.violations.append(
            f"{name}: the {receipt.sequence} pushes applied do not match the "
            f"{outbound.sequence} settled and {int(pending is not None)} pending at the sender"
        )
    elif inbound.accepted_checksum != expected_checksum & MASK_64:
        result.violations.append(f"{name}: the two ends disagree on the mass that was accepted")
    return result
