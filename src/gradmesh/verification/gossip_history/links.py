"""Compares what the two ends of a link have logged and sent."""

from dataclasses import dataclass, field

from gradmesh.verification.gossip_history.events import LinkKey
from gradmesh.verification.gossip_history.report import HistoryReport

# The sequence number, the generation and the share's fingerprint. A query has no share.
PushIdentity = tuple[int, int, int | None]
# The same, with the accepted fraction. A refusal has no share.
Outcome = tuple[int, int, int | None, int]


@dataclass(slots=True)
class LinkHistory:
    """Everything that was ever durable or sent on a link, even if a disk has lost it since.

    Attributes:
        receipts: The sequence number and the fraction of each durable receipt.
        acknowledged: The same for each receipt that was sent.
    """

    logged: set[PushIdentity] = field(default_factory=set)
    sent: set[PushIdentity] = field(default_factory=set)
    applied: set[Outcome] = field(default_factory=set)
    receipts: set[tuple[int, int]] = field(default_factory=set)
    acknowledged: set[tuple[int, int]] = field(default_factory=set)
    settled: set[Outcome] = field(default_factory=set)


def describe_push(key: LinkKey, sequence: int) -> str:
    return f"push {sequence} on link {key[0]} -> {key[2]}"


def check_link(key: LinkKey, link: LinkHistory, report: HistoryReport) -> None:
    """Check that each end acted only on what the other end really sent."""
    mentioned = {(sequence, generation) for sequence, generation, _ in link.sent}
    for sequence, generation, share, fraction in link.applied:
        if fraction == 0:
            was_sent = (sequence, generation) in mentioned
        else:
            was_sent = share is not None and (sequence, generation, share) in link.sent
        if not was_sent:
            message = f"{describe_push(key, sequence)} was applied, but never sent in that form"
            report.add_finding("authenticity", message)
    for outcome in link.settled:
        sequence, _, _, fraction = outcome
        if outcome not in link.applied or (sequence, fraction) not in link.acknowledged:
            report.add_finding(
                "settlement",
                f"{describe_push(key, sequence)} was settled with fraction {fraction}, "
                "but the receiver did not log and acknowledge that outcome",
            )
