"""Spreads the reports of `monitoring.quality` along the tree, beside the core's packets.

Each message has all reports, so one that is lost, repeated or reordered needs no handling.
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
        payload, endpoint = _MAGIC + msgspec.msgpack.encode(board.list_reports()), self._endpoint
        for link in node.links.live_links:
            if link is node.roles.router.parent or link.state.is_pulling:
                send = endpoint.send_request if link.is_dialed else endpoint.send_reply
                send(link.peer, payload)

    def receive_reports(self, payload: Buffer) -> None:
        """Raise ValueError if `payload` is malformed."""
        node, members = self._components.node, self._components.membership.members
        # The sender may know of members that this worker does not.
        if len(payload) > 2 * _MAX_REPORT_BYTES * len(members):
            raise ValueError(
                f"{len(payload)} bytes of reports are too many for {len(members)} workers"
            )
        reports = _decode_reports(payload[len(_MAGIC) :])
        self._board.merge_reports(reports, members.keys() - {node.index}, node.state.plan.round)
