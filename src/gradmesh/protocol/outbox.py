"""Composes the messages of a worker from the difference between what it and each peer have."""

import math
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from gradmesh.protocol.actions import Send
from gradmesh.protocol.exchange.collector import SignatureCollector
from gradmesh.protocol.exchange.relay import Relay
from gradmesh.protocol.exchange.spot_checks import InputArchive, InputRequest
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import Receipt, count_vector_bytes
from gradmesh.protocol.exchange.versions import VersionId
from gradmesh.protocol.membership.completion import Completion
from gradmesh.protocol.membership.handover import Handover
from gradmesh.protocol.membership.links import UNKNOWN_STATE, Link, LinkTable
from gradmesh.protocol.membership.roster import TERMS_PER_VERSION, decode_mask, list_indexes
from gradmesh.protocol.membership.terms import Election
from gradmesh.protocol.messages import LinkState, Message
from gradmesh.protocol.tunnels import Tunnels

# A slow link carries at most this many unacknowledged vectors, and skips those in between.
_WINDOW_SIZE = 4
# A message takes further copies of pushes until they exceed this.
_MAX_COPY_BYTES = 2**21


class Outbox:
    """A peer acknowledges only with its own messages, and when it is probed.

    The next round replaces a lost push or version, so a link is probed only if no round follows.

    Attributes:
        collector: Set while this worker leads.
        deadline: No later than the next such probe.
    """

    def __init__(
        self,
        links: LinkTable,
        election: Election,
        relay: Relay,
        handover: Handover,
        completion: Completion,
        tunnels: Tunnels,
        nonce: int,
    ) -> None:
        self._links = links
        self._election = election
        self._relay = relay
        self._handover = handover
        self._completion = completion
        self._tunnels = tunnels
        self._nonce = nonce
        self.push: Push | None = None
        self._inputs: tuple[Push, ...] = ()
        self._archive = InputArchive()
        self._receipt: Receipt | None = None
        self._copy_links: set[Link] = set()
        self.collector: SignatureCollector | None = None
        self.deadline = math.inf

    def set_push(self, push: Push, inputs: tuple[Push, ...]) -> None:
        """A sum of the previous term can finish after the first push of this one."""
        if push.entries[0].term != self._election.term:
            return
        self.push = replace(push, sequence=self.push.sequence + 1 if self.push else 1)
        self._inputs = inputs if self._election.roster.is_defended else ()
        self._links.due_links[self._links.get_link(push.entries[0].parent)] = None
        election, self._copy_links = self._election, set()
        if push.entries[0].parent == election.leader:
            for link in map(self._links.get_link, election.roster.list_cosigners(election.term)):
                if link in self._links.open_links:
                    self._copy_links.add(link)
                    self._links.due_links[link] = None

    def set_input_request(self, child: int, request: InputRequest | None) -> None:
        link = self._links.get_link(child, is_dialed=False)
        link.own_input_request, link.needs_answer = request, True
        self._links.due_links[link] = None

    def set_receipt(self, receipt: Receipt | None) -> None:
        if receipt != self._receipt and self._election.roster.signature_count > 1:
            self._receipt = receipt
            links, leader = self._links, self._election.leader
            for link in (links.get_link(leader), links.tunnels.get((leader, True))):
                if link in links.open_links:
                    links.due_links[link] = None

    def note_version(self) -> None:
        links = self._links
        links.due_links.update((link, None) for link in links.open_links if link.state.is_pulling)

    def poll(
        self, create_state: Callable[[Link], LinkState], retry_seconds: float, now: float
    ) -> Iterator[Send]:
        links = self._links
        if self.push and self.push.entries[0].term != self._election.term:
            # A new leader sends no push that would release the inputs of its last sum.
            self._inputs, self._archive = (), InputArchive()
        if now >= self.deadline:
            self._probe_unacknowledged_links(now)
        due_links, links.due_links = links.due_links, {}
        for link in due_links:
            if link.own_state is None or link not in links.open_links:
                link.own_state = create_state(link)
            while message := self._create_message(link, link.own_state, now):
                if link.awaited_sequence == message.sequence:
                    link.retry_seconds, link.retry_at = retry_seconds, now + retry_seconds
                    self.deadline = min(self.deadline, link.retry_at)
                if link.route:
                    self._tunnels.send_message(link, message)
                else:
                    yield Send(link.peer, link.is_dialed, message)
                if not (message.decision or message.copies or _has_replicated_state(message)):
                    break
        while self._tunnels.queue:
            link, envelope = self._tunnels.queue.popleft()
            message = self._create_bare_message(link, create_state(link))
            message.envelope, link.sequence = envelope, message.sequence
            self._attach_receipt(link, message)
            yield Send(link.peer, link.is_dialed, message)

    def _probe_unacknowledged_links(self, now: float) -> None:
        self.deadline = math.inf
        for link in self._links.open_links:
            if link.awaited_sequence > link.acknowledged and link.asked_at > -math.inf:
                if now >= link.retry_at:
                    self._links.request_probe(link)
                    link.retry_seconds *= 2
                    link.retry_at = now + link.retry_seconds
                self.deadline = min(self.deadline, link.retry_at)

    def _create_bare_message(self, link: Link, state: LinkState) -> Message:
        return Message(
            self._nonce,
            link.sequence + 1,
            link.ordered_sequence,
            state,
            self._relay.received_id,
            link.held_push_sequence,
            input_request=link.own_input_request,
        )

    def _create_message(self, link: Link, state: LinkState, now: float) -> Message | None:
        message = self._create_bare_message(link, state)
        message.is_probe, message.is_answer = link.needs_probe, link.needs_answer
        has_news = self._attach_receipt(link, message) or state != link.sent_state
        if link.state is UNKNOWN_STATE:
            message.is_probe |= state.is_kept and link.asked_at == math.inf
            has_news &= message.is_probe
        else:
            has_news |= self._attach_vectors(link, message)
            has_news |= not link.route and self._attach_evidence(link, message)
        if not (has_news or message.is_probe or message.is_answer):
            return None
        link.sequence, link.sent_state = message.sequence, state
        link.needs_probe = link.needs_answer = False
        if has_news:
            link.awaited_sequence = message.sequence
        if message.is_probe:
            link.asked_at = min(link.asked_at, now)
        return message

    def _attach_vectors(self, link: Link, message: Message) -> bool:
        if len(link.vector_sequences) >= _WINDOW_SIZE:
            return False
        if message.state.subtree and (push := self.push) and push.sequence != link.push_receipt:
            entry = push.entries[0]
            is_current = (entry.term, entry.parent) == (self._election.term, link.peer)
            may_send = is_current and self._links.may_send_push()
            if may_send and link.start_transfer("push", push.sequence):
                message.push = push
                self._archive.add_sum(push, self._inputs)
        if link.state.is_pulling and not link.route:
            self._attach_version(link, message)
        # A second state, or a batch of inputs, would not fit. They follow in the next message.
        has_vectors = _has_replicated_state(message) or self._attach_large_inputs(link, message)
        if not (has_vectors or message.push or message.version):
            return False
        link.vector_sequences.append(message.sequence)
        message.is_probe |= len(link.vector_sequences) >= _WINDOW_SIZE - 1
        return True

    def _attach_version(self, link: Link, message: Message) -> None:
        sent_id = link.find_transfer("version")
        peer_id = sent_id if isinstance(sent_id, VersionId) else link.version_id
        if not self._lacks_version(link, peer_id):
            return
        encoded = self._relay.encode_version(peer_id)
        may_send = encoded.delta or not self._defers_snapshot(link, message)
        if may_send and link.start_transfer("version", encoded.header.id):
            message.version = encoded

    def _defers_snapshot(self, link: Link, message: Message) -> bool:
        """Behind a slow transfer, a snapshot would be obsolete on its arrival.

        It must not delay its term's certificate, without which the peer counts as disconnected.
        """
        lacks_term = link.state.term < self._election.certified_term <= self._relay.version.id.term
        sends_certificate = lacks_term and (message.is_answer or link.find_transfer("certificate"))
        return bool(sends_certificate or (link.state.is_busy and link.find_transfer("version")))

    def _attach_large_inputs(self, link: Link, message: Message) -> bool:
        is_handover = link.is_dialed and link.state.is_handing_over & message.state.is_handing_over
        if is_handover and link.start_transfer("optimizer", self._election.term):
            message.optimizer_state = self._handover.state
        # An optimizer's state and a batch of inputs do not fit in one message.
        if message.state.subtree and message.optimizer_state is None:
            batch = self._archive.answer_request(link.input_request, link.push_receipt)
            if batch and link.start_transfer("inputs", batch.request):
                message.inputs = batch
        has_root_inputs = self._attach_root_inputs(link, message)
        return has_root_inputs or bool(message.optimizer_state or message.inputs)

    def _attach_receipt(self, link: Link, message: Message) -> bool:
        """Return whether this co-signer has signed, asks for pushes, or has withdrawn."""
        if not link.is_dialed or link.peer != self._election.leader:
            return False
        message.receipt = receipt = self._receipt
        news = (receipt.signature, receipt.missing) if receipt else None
        is_new, link.sent_receipt = news != link.sent_receipt, news
        return is_new

    def _attach_root_inputs(self, link: Link, message: Message) -> bool:
        """A child sends its copy only once, because the leader replaces a lost one."""
        if self.push and link in self._copy_links:
            self._copy_links.remove(link)
            message.copies = (self.push,)
        if self.collector and link.receipt:
            if result := self.collector.find_differing_result(link):
                is_due = link.start_transfer("result", result.version.header.id)
                message.leader_result = result if is_due else None
            sent = link.find_transfer("decision")
            sent_number = sent[1] if isinstance(sent, tuple) and sent[0] == link.receipt.term else 0
            if decision := self.collector.find_next_decision(link, sent_number):
                link.start_transfer("decision", (decision.term, decision.parent.number + 1))
                message.decision = decision
            for push in self.collector.list_missing_pushes(link, decision):
                has_room = count_vector_bytes(message.copies) <= _MAX_COPY_BYTES
                if has_room and link.start_transfer(
                    f"copy {push.entries[0].index}", push.signature
                ):
                    message.copies += (push,)
        return bool(message.decision or message.copies or message.leader_result)

    def _lacks_version(self, link: Link, peer_id: VersionId) -> bool:
        own_id = self._relay.version.id
        if self._completion.is_finished:
            return own_id != peer_id and not decode_mask(link.state.finished) >> link.peer & 1
        # Against the direction of the trees, only an inherited version travels.
        may_send = not link.is_dialed or own_id.term < self._election.term
        return may_send and own_id > max(peer_id, link.version_id) and not link.state.has_final

    def _attach_evidence(self, link: Link, message: Message) -> bool:
        election, peer_state, completion = self._election, link.state, self._completion
        final = completion.final
        has_model = final and final.header.digest == self._relay.version.header.digest
        if has_model and not peer_state.has_final and link.start_transfer("final", True):
            message.final = final
        if mask := completion.notice_mask & decode_mask(message.state.finished):
            indexes = _select_signers(link, "notices", 0, mask, peer_state.finished)
            message.notices = tuple(completion.notices[i] for i in indexes if i != link.peer)
        if peer_state.term < election.term:
            self._attach_term(link, message)
        elif peer_state.term == election.term and (mask := decode_mask(message.state.complainers)):
            indexes = _select_signers(
                link, "complaints", election.term, mask, peer_state.complainers
            )
            message.complaints = tuple(election.complaints[index] for index in indexes)
        terms = message.amendments or message.certificate or message.complaints
        return bool(message.final or message.notices or terms)

    def _attach_term(self, link: Link, message: Message) -> None:
        election, certificate = self._election, self._election.certificate
        amendments = election.roster.membership.signed_amendments
        if missing := amendments[link.state.term // TERMS_PER_VERSION :]:
            is_due = link.start_transfer("amendments", len(amendments))
            message.amendments = tuple(missing) if is_due else ()
        # A handover normally arrives with its version. Sent ahead of that, it would make the peer
        # begin the term at an outdated version.
        is_needed = message.push or message.version or message.is_probe or message.is_answer
        is_due = link.state.term < election.certified_term and bool(
            is_needed or certificate.complaints
        )
        if is_due and link.start_transfer("certificate", election.certified_term):
            message.certificate = certificate


def _has_replicated_state(message: Message) -> bool:
    version = message.version
    return bool(version and (version.optimizer_state or version.ancestor_state))


def _select_signers(link: Link, kind: str, term: int, own_mask: int, peer_mask: bytes) -> list[int]:
    """Return those whose statements of `kind` the peer lacks, and that are not on their way."""
    known_mask, sent = decode_mask(peer_mask), link.find_transfer(kind)
    if isinstance(sent, tuple) and sent[0] == term:
        known_mask |= sent[1]
    if indexes := list_indexes(own_mask & ~known_mask):
        link.start_transfer(kind, (term, own_mask))
    return indexes
