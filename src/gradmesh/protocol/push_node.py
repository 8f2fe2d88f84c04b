"""A worker's node in the push tree of one term: from its children's messages to its own push."""

from collections.abc import Callable
from functools import partial

from gradmesh.protocol.actions import Action, Compute
from gradmesh.protocol.exchange.acceptor import Acceptor
from gradmesh.protocol.exchange.aggregator import Aggregator, Inbox
from gradmesh.protocol.exchange.spot_checks import CheckHistory
from gradmesh.protocol.exchange.stopping import is_validation_due
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import sign_push
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.control import ControlPlane
from gradmesh.protocol.membership.links import Link
from gradmesh.protocol.membership.roster import decode_mask
from gradmesh.protocol.messages import Message
from gradmesh.protocol.outbox import Outbox
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.signatures import Signer


class PushNode:
    """Accepted pushes collect in `inbox`. A leader's `Root` reads it in place of `aggregator`."""

    def __init__(
        self,
        settings: ProtocolSettings,
        inbox: Inbox,
        control: ControlPlane,
        outbox: Outbox,
        signer: Signer,
        history: CheckHistory,
        add_action: Callable[[Action | None], None],
    ) -> None:
        self._term, self._roster = term, roster = control.election.term, control.election.roster
        self._control = control
        self._add_action = add_action
        self._acceptor = Acceptor(
            term, inbox, roster, settings, signer, history, outbox.set_input_request, add_action
        )
        self._settings = settings
        self.inbox = inbox
        self._require_validation(inbox.version)
        # A bound method would form a cycle, and keep the pushes in memory after the term.
        send_push = partial(_send_signed_push, outbox, signer, add_action)
        self.aggregator = Aggregator(
            inbox, signer, roster, settings, send_push if roster.is_defended else outbox.set_push
        )

    def start_round(self, version: Version, round_seconds: float, now: float) -> None:
        is_inherited = version.id.term < self._term
        self.inbox.pacer.start_round(version, round_seconds, now, is_inherited=is_inherited)
        self._require_validation(version)
        self.inbox.start_round(version)
        self._acceptor.add_version(version)

    def _require_validation(self, version: Version) -> None:
        position = version.header.progress.position
        self.inbox.needs_validation = is_validation_due(self._settings, position)

    def receive_message(self, link: Link, message: Message, now: float) -> None:
        if message.inputs:
            self._acceptor.receive_inputs(message.inputs, link.peer)
        if push := message.push:
            is_child = link.state.subtree and link.state.term == push.entries[0].term == self._term
            if is_child and not link.is_dialed and push.sequence > link.held_push_sequence:
                self._acceptor.receive_push(push, link.peer, now)
                link.held_push_sequence = push.sequence

    def check_pushes(self) -> None:
        """Verify new pushes, and agree with the parent and the children on duplicate workers."""
        if self._roster.is_defended:
            self._add_action(self._acceptor.poll())
            parent = self._control.router.push.parent
            mask = parent.state.excluded if parent and parent.state.term == self._term else b""
            self.inbox.exclude_workers(decode_mask(mask))
            self._control.announce_exclusions(self.inbox.exclusions)


def _send_signed_push(
    outbox: Outbox,
    signer: Signer,
    add_action: Callable[[Action], None],
    push: Push,
    inputs: tuple[Push, ...],
) -> None:
    sign = partial(sign_push, signer, push)
    add_action(Compute("vectors", sign, lambda signed, _: outbox.set_push(signed, inputs)))
