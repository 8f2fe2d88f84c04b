"""Logs what left a worker before it was durable, so that the audit can report it.

An early push, receipt or round moves no mass, and after a crash it looks like an old disk. The
driver therefore compares what it sends with the syncs that it has completed. The monitor does not
read `CommitWriter.published` or the outbox, whose errors it must detect.
"""

from gradmesh.gossip.actions import Persist
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.messages import CommitStamp, Message, Push, Request
from gradmesh.protocol import FindingKind


class DurabilityMonitor:
    """Records the first finding of each kind. A worker with correct code has none."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._synced_commit_index = context.state.progress.commit_index
        self._synced_round = context.state.progress.round

    def note_sync(self, action: Persist) -> None:
        """Call this when the record of `action` has been synced, and no earlier."""
        self._synced_commit_index, self._synced_round = action.commit_index, action.round

    def check_message(self, peer: int, message: Message) -> None:
        """Check the pushes and receipts in a message that is about to be sent."""
        context = self._context
        transfers = [message.push if isinstance(message, Request) else message.receipt]
        for notice in message.header.notices:
            if notice.origin == context.index and not isinstance(notice.body, CommitStamp):
                transfers.append(notice.body)
        for transfer in transfers:
            if (
                transfer
                and transfer.stamp.commit_index > self._synced_commit_index
                and transfer.stamp.start_nonce == context.state.start_nonce
            ):
                self._record_first_finding(
                    "early_push" if isinstance(transfer, Push) else "early_receipt",
                    f"it sent a {type(transfer).__name__.lower()} of commit "
                    f"{transfer.stamp.commit_index} to worker {peer}",
                )

    def check_round(self, round_number: int | None) -> None:
        """Check a round that peers or a client are about to see."""
        if round_number is not None and round_number > self._synced_round:
            self._record_first_finding("early_round", f"it published round {round_number}")

    def _record_first_finding(self, kind: FindingKind, event: str) -> None:
        if all(finding.kind != kind for finding in self._context.state.findings):
            synced = f"commit {self._synced_commit_index}, round {self._synced_round}"
            message = f"{event} when its log was synced only up to {synced}"
            self._context.record_finding(kind, message)
            self._context.log_event("durability_alarm", message, is_warning=True)
