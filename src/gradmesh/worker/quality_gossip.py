"""Spreads the reports of `monitoring.quality` along the tree, beside the core's packets.

Each message has all reports, except those that the receiver, a parent, has sent in the latest
interval. So one that is lost, repeated or reordered needs no handling.
"""

import time
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.monitoring.quality import compute_report_interval
from gradmesh.protocol import Envelope, sign_statement
from gradmesh.transport.endpoint import Endpoint
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.shard_learner import ShardLearner
from gradmesh.worker.signer import CertificateSigner, decode_envelopes

# No packet starts with 0xC1. The last byte is the format version.
_MAGIC = b"\xc1quality\x02"
_MAX_REPORT_BYTES = 320


def has_reports(payload: Buffer) -> bool:
    return bool(payload[: len(_MAGIC)] == _MAGIC)


class QualityGossip:
    def __init__(self, components: WorkerComponents, endpoint: Endpoint) -> None:
        self._components = components
        self._endpoint = endpoint
        self._board = components.history_recorder.quality_board
        kit, membership = components.kit, components.membership
        self._signer = CertificateSigner(kit.manifest.job_id, kit.credentials, membership)
        self._due_at = 0.0
        self._parent_message: tuple[int, list[Envelope]] | None = None

    def send_if_due(self) -> None:
        """Renew this worker's report, and send all reports to its parent and its children."""
        if (now := time.monotonic()) < self._due_at:
            return
        node, learner, board = self._components.node, self._components.learner, self._board
        members = self._components.membership.members
        self._due_at = now + compute_report_interval(len(members))
        for index in board.reports.keys() - members.keys():
            board.remove_report(index)
        if isinstance(learner, ShardLearner):
            self._renew_report(learner)
        if not board.reports:
            return
        parent, endpoint = node.roles.router.parent, self._endpoint
        children = [k for k in node.links.live_links if k.state.is_pulling and k is not parent]
        messages = [(children, list(board.envelopes.values()))] if children else []
        if parent and parent in node.links.live_links:
            messages.append(([parent], self._list_unknown_reports(parent.peer)))
        for links, reports in messages:
            payload = _MAGIC + msgspec.msgpack.encode(reports)
            for link in links:
                send = endpoint.send_request if link.is_dialed else endpoint.send_reply
                send(link.peer, payload)

    def receive_reports(self, peer: int, payload: Buffer) -> None:
        """Raise ValueError if `payload` is malformed, or has a forged report."""
        node, members = self._components.node, self._components.membership.members
        # The sender may know of members that this worker does not.
        if len(payload) > 2 * _MAX_REPORT_BYTES * len(members):
            raise ValueError(
                f"{len(payload)} bytes of reports are too many for {len(members)} workers"
            )
        envelopes = decode_envelopes(payload[len(_MAGIC) :])
        self._board.merge_reports(
            (x for x in envelopes if x.index in members and len(x.content) <= _MAX_REPORT_BYTES),
            self._signer,
            node.state.plan.round,
        )
        if (parent := node.roles.router.parent) and parent.peer == peer:
            self._parent_message = peer, envelopes

    def _renew_report(self, learner: ShardLearner) -> None:
        """Every worker verifies a new report, so unchanged values keep their signature.

        The held report can be one from before a restart, which the other workers have returned.
        """
        node = self._components.node
        report = learner.create_report(node.index, node.state.plan.round)
        if held := self._board.reports.get(node.index):
            if replace(report, round=held.round) == held:
                return
            report = replace(report, round=max(report.round, held.round + 1))
        envelope = sign_statement(self._signer, node.index, report)
        # A diverging model's loss can exceed the range that the other workers accept.
        with suppress(ValueError):
            self._board.merge_reports([envelope], self._signer, node.state.plan.round)

    def _list_unknown_reports(self, parent: int) -> list[Envelope]:
        """Otherwise a parent would decode the whole job's reports once for each child."""
        (sender, envelopes), self._parent_message = self._parent_message or (None, []), None
        known = {envelope.index: envelope for envelope in envelopes if sender == parent}
        return [item for index, item in self._board.envelopes.items() if item != known.get(index)]
