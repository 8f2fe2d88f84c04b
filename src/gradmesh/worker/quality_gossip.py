"""Spreads the reports of `monitoring.quality` along the tree, beside the core's packets.

Each message has all reports, except those that the receiver, a parent, has sent in the latest
interval. So one that is lost, repeated or reordered needs no handling.
"""

import time

import msgspec

from gradmesh.arrays import Buffer
from gradmesh.decoding import create_checked_decoder
from gradmesh.monitoring.quality import WorkerReport, compute_report_interval
from gradmesh.transport.endpoint import Endpoint
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.shard_learner import ShardLearner

# No packet starts with 0xC1. The last byte is the format version.
_MAGIC = b"\xc1quality\x01"
_MAX_REPORT_BYTES = 256

_decode_reports = create_checked_decoder(msgspec.msgpack.Decoder(list[WorkerReport]))


def has_reports(payload: Buffer) -> bool:
    return bool(payload[: len(_MAGIC)] == _MAGIC)


class QualityGossip:
    def __init__(self, components: WorkerComponents, endpoint: Endpoint) -> None:
        self._components = components
        self._endpoint = endpoint
        self._board = components.history_recorder.quality_board
        self._due_at = 0.0
        self._parent_message: tuple[int, list[WorkerReport]] | None = None

    def send_if_due(self) -> None:
        """Renew this worker's report, and send all reports to its parent and its children."""
        if (now := time.monotonic()) < self._due_at:
            return
        node, learner, board = self._components.node, self._components.learner, self._board
        members = self._components.membership.members
        self._due_at = now + compute_report_interval(len(members))
        board.reports = {
            i: report for i, report in board.reports.items() if i in members and i != node.index
        }
        if isinstance(learner, ShardLearner):
            board.reports[node.index] = learner.create_report(node.index, node.state.plan.round)
        if not board.reports:
            return
        parent, endpoint = node.roles.router.parent, self._endpoint
        children = [k for k in node.links.live_links if k.state.is_pulling and k is not parent]
        messages = [(children, board.list_reports())] if children else []
        if parent and parent in node.links.live_links:
            messages.append(([parent], self._list_unknown_reports(parent.peer)))
        for links, reports in messages:
            payload = _MAGIC + msgspec.msgpack.encode(reports)
            for link in links:
                send = endpoint.send_request if link.is_dialed else endpoint.send_reply
                send(link.peer, payload)

    def receive_reports(self, peer: int, payload: Buffer) -> None:
        """Raise ValueError if `payload` is malformed."""
        node, members = self._components.node, self._components.membership.members
        # The sender may know of members that this worker does not.
        if len(payload) > 2 * _MAX_REPORT_BYTES * len(members):
            raise ValueError(
                f"{len(payload)} bytes of reports are too many for {len(members)} workers"
            )
        reports = _decode_reports(payload[len(_MAGIC) :])
        self._board.merge_reports(reports, members.keys() - {node.index}, node.state.plan.round)
        if (parent := node.roles.router.parent) and parent.peer == peer:
            self._parent_message = peer, reports

    def _list_unknown_reports(self, parent: int) -> tuple[WorkerReport, ...]:
        """Otherwise a parent would decode the whole job's reports once for each child."""
        (sender, reports), self._parent_message = self._parent_message or (None, []), None
        rounds = {report.index: report.round for report in reports if sender == parent}
        own_index = self._components.node.index
        return tuple(
            report
            for index, report in self._board.reports.items()
            if report.round > rounds.get(index, -1) or index == own_index
        )
