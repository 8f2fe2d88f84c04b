"""Hands each message of a packet to the part of the node that it is for."""

from dataclasses import dataclass

from gradmesh.protocol.components import Components
from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.reduce.deadlines import scale_time
from gradmesh.protocol.rounds import RoundKeeper
from gradmesh.protocol.wire import messages
from gradmesh.protocol.wire.actions import Log
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import Message, Packet, PeerState


@dataclass(frozen=True, slots=True)
class Receiver:
    _parts: Components
    _rounds: RoundKeeper

    def handle_packet(self, peer: int, is_dialed: bool, packet: Packet, now: float) -> None:
        """Raise ValueError at the first invalid message. The node remains usable."""
        parts = self._parts
        if parts.is_stopping:
            return
        links, link = parts.links, parts.links.get_link(peer, is_dialed=is_dialed)
        was_responsive = links.is_responsive(peer, now) and link in links.live_links
        previous_state, is_premature = link.state, False
        received, has_loss = link.receive_packet(packet, now)
        links.record_packet(link, packet, now)
        request_at = min(scale_time(self._rounds.roles.inbox, now), now + links.timeout_seconds / 2)
        if has_loss:
            parts.timeouts.record_loss()
        try:
            for message in received:
                try:
                    if not parts.vectors.hold_message(link, message, request_at):
                        self._handle_message(link, message, now)
                except messages.PrematureMessageError:
                    is_premature = True
                except ValueError:
                    self._distrust_link(link)
                    raise
                finally:
                    self._rounds.follow_term(now)
        finally:
            if packet.messages and not is_premature:
                link.acknowledge_packet(packet.sequence)
            self._rounds.needs_routes |= not was_responsive or link.state is not previous_state

    def handle_held_messages(self, now: float) -> None:
        parts = self._parts
        for link, message, release_message in parts.vectors.iterate_ready_messages():
            try:
                self._handle_message(link, message, now)
            except messages.PrematureMessageError:
                continue
            except ValueError as error:
                self._distrust_link(link)
                parts.emit(Log("invalid_message", f"worker {link.peer}: {error}", is_warning=True))
            release_message()
            parts.links.mark_due([link])
            self._rounds.follow_term(now)

    def _handle_message(self, link: Link, message: Message, now: float) -> None:
        parts = self._parts
        match message:
            case messages.CheckInput():
                parts.checker.receive_input(link, message)
            case messages.Submission() | messages.Proposal() | messages.Endorsement():
                try:
                    self._rounds.roles.receive_message(link, message)
                except messages.PrematureMessageError:
                    self._rounds.accept_handover(now)
                    self._rounds.roles.receive_message(link, message)
            case messages.Readiness():
                self._rounds.roles.receive_readiness(link, message)
            case messages.Entries():
                # A worker votes for only one of two conflicting entries within their term.
                last, head = (message.descendants or message.entries)[-1].id, parts.log.head
                is_conflict = (
                    last[:2] == head[:2] and last > head and head.term == self._rounds.roles.term
                )
                if self._rounds.roles.has_closed_round or is_conflict:
                    raise messages.PrematureMessageError
                self._rounds.follower.receive_entries(message, now)
                link.needs_packet |= link.head.is_newer_than(parts.log.head)
            case messages.VectorCopy():
                parts.vectors.receive_copy(link, message, self._rounds.roles.router.parent)
            case messages.StripeState() | messages.VectorStripe():
                parts.vectors.stripes.receive_message(link, message, now)
            case PeerState():
                link.state = message
                # An amendment that the sender lacks may have extended the job.
                if message.term // TERMS_PER_VERSION >= parts.membership.version:
                    others_mask = decode_mask(message.finished) & ~(1 << parts.index)
                    parts.completion.finished_mask |= others_mask
            case messages.Amendments():
                self._rounds.handle_amendments(message.signed_amendments, now)
            case messages.TermCertificate():
                self._rounds.handle_certificate(message, now)
            case messages.ViewChanges():
                parts.election.receive_requests(message.envelopes)
            case messages.Notices():
                parts.notices.receive_notices(message.envelopes)
            case messages.CheckpointOffer():
                self._rounds.follower.receive_offer(link.peer, message, now)
                self._rounds.fetch_key = None
            case messages.StripeRequest():
                if not parts.downloader.forward_stripe(link, message):
                    parts.files.receive_request(link, message, now)
            case messages.Stripe():
                parts.downloader.receive_stripe(link, message, now)
                self._rounds.fetch_key = None

    def _distrust_link(self, link: Link) -> None:
        """A parent that has sent an invalid message may never send a valid one."""
        if link is self._rounds.roles.router.parent and self._parts.election.roster.is_defended:
            self._rounds.needs_routes |= self._rounds.roles.router.suspect_parent()
