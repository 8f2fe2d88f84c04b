"""The current term, and the view changes that end it.

A request for a view change is never withdrawn, and its signer keeps following the term. So a false
one costs nothing, and a worker signs one as soon as it has no path to the leader.

A process whose disk may be an old copy leads only if its own request is in the term's certificate.
Its requests have an incarnation. If one has, the certificate waits for that of the next leader.
"""

import math
import statistics
from collections.abc import Callable, Iterable

from gradmesh.protocol.consensus.certificates import Verifier, get_certified_term
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION, SignedHeader
from gradmesh.protocol.wire.masks import create_mask
from gradmesh.protocol.wire.messages import PrematureMessageError, TermCertificate, ViewChange
from gradmesh.protocol.wire.signatures import Envelope, decode_statement, sign_statement

# After this many terms in a row without an entry, the delay of a request stops doubling.
_MAX_BACKOFF_STEPS = 6
# Workers count as still starting until no request has arrived for this many link timeouts.
_START_TIMEOUTS = 3


class Election:
    """The caller compares `term` after each call, to notice that a term has started.

    Args:
        is_log_unverified: Returns whether the log may lack a term that this worker has led.

    Attributes:
        certificate: That of `certified_term`. A later term, which an amendment started, needs none.
        requests: The signed `ViewChange`s for `term`, by worker index.
        failed_term_count: The terms that view changes have ended since the latest entry.
        awaits_starts: Whether it starts no term itself while further workers are starting. The
            children of the absent ones would all push to the leader. A term or an entry ends that.
    """

    def __init__(
        self,
        index: int,
        incarnation: int,
        verifier: Verifier,
        certificate: TermCertificate,
        max_delay_seconds: float,
        is_log_unverified: Callable[[], bool],
    ) -> None:
        self._index = index
        self._incarnation = incarnation
        self._verifier = verifier
        self._is_log_unverified = is_log_unverified
        self.max_delay_seconds = max_delay_seconds
        self.failed_term_count = self._requester_mask = 0
        self.awaits_starts = False
        self._seen_count, self._seen_at = 0, -math.inf
        self._own_request: Envelope | None = None
        self.certificate = certificate
        self.term = -1
        self.update_term()

    @property
    def may_lead(self) -> bool:
        """Whether no earlier process of this worker has led `term`, which has just started."""
        is_included = self._own_request in self.certificate.view_changes
        return not self._is_log_unverified() or (is_included and self.term == self.certified_term)

    def update_term(self) -> None:
        """Follow a new certificate or amendment."""
        rosters = self._verifier.rosters
        self.certified_term = get_certified_term(self.certificate)
        term = max(self.certified_term, rosters.membership.version * TERMS_PER_VERSION)
        if term > self.term:
            self.term, self.roster = term, rosters.get_roster(term)
            self.leader = self.roster.get_leader(term)
            self.requests: dict[int, Envelope] = {}
            self._statements: dict[int, ViewChange] = {}
            self.request_mask = 0
            self.proposed_term: int | None = None
            self.deadline = math.inf

    def check_path(self, has_path: bool, present_mask: int, now: float) -> None:
        """Request a view change if there is no path now, and was none one back-off delay ago."""
        idle_seconds = (_START_TIMEOUTS if self.awaits_starts else 1) * self.max_delay_seconds
        if self._seen_count != len(self.requests):
            self._seen_count, self._seen_at = len(self.requests), now
        elif now >= self._seen_at + idle_seconds and self._start_term():
            return
        if not has_path and self.proposed_term is None:
            step_count = min(self.failed_term_count, _MAX_BACKOFF_STEPS)
            delay = self.max_delay_seconds * (2**step_count - 1) / 2**_MAX_BACKOFF_STEPS
            self.deadline = min(self.deadline, now + delay)
        if now >= self.deadline:
            self.deadline = math.inf
            if not has_path:
                self.request_view_change(present_mask)

    def request_view_change(self, present_mask: int) -> None:
        """Propose the first term whose roots are in `present_mask`."""
        if self.proposed_term is None and self._index in self.roster.members:
            self.proposed_term = self.find_next_term(present_mask)
            incarnation = self._incarnation if self._is_log_unverified() else 0
            request = ViewChange(self.term, self.proposed_term, incarnation)
            envelope = sign_statement(self._verifier.signer, self._index, request)
            # Without an incarnation, an earlier process may have signed an equal request.
            self._own_request = envelope if incarnation else None
            self._add_request(envelope, request)

    def find_next_term(self, present_mask: int) -> int:
        """While terms fail, `present_mask` may be outdated, so three rules take turns."""
        mask = (present_mask, self._requester_mask, 0)[self.failed_term_count % 3]
        mask &= ~(bool(self.term) << self.leader)
        terms = range(self.term + 1, self.term + 1 + self.roster.cycle_length * bool(mask))
        return next((term for term in terms if self.roster.can_sign(term, mask)), self.term + 1)

    def receive_requests(self, envelopes: Iterable[Envelope]) -> None:
        for envelope in (item for item in envelopes if self.requests.get(item.index) != item):
            term = decode_statement(envelope.content, ViewChange).term
            if term > self.term:
                raise PrematureMessageError
            if term == self.term and envelope.index not in self.requests:
                self._add_request(envelope, self._verifier.verify_view_change(envelope))

    def receive_certificate(self, certificate: TermCertificate) -> None:
        if get_certified_term(certificate) > self.term:
            self._verifier.verify_certificate(certificate, self.requests)
            self._accept_certificate(certificate)

    def follow_header(self, signed: SignedHeader) -> None:
        """A certified entry proves its own term, and the one to which it hands over."""
        if signed.header.term >= self.term:
            self.failed_term_count, self.awaits_starts = 0, False
        if (signed.header.next_term or signed.header.term) > self.term:
            self._accept_certificate(TermCertificate(signed))

    def _accept_certificate(self, certificate: TermCertificate) -> None:
        if not certificate.handover:
            self.failed_term_count += 1
            mask = create_mask(item.index for item in certificate.view_changes)
            self._requester_mask = mask | self.request_mask
        self.certificate, self.awaits_starts = certificate, False
        self.update_term()

    def _add_request(self, envelope: Envelope, request: ViewChange) -> None:
        self.requests[envelope.index], self._statements[envelope.index] = envelope, request
        self.request_mask |= 1 << envelope.index
        if len(self.requests) >= self.roster.view_change_count and (
            self.request_mask == self.roster.mask
            or not (self.awaits_starts or self._lacks_leader_request())
        ):
            self._start_term()

    def _lacks_leader_request(self) -> bool:
        requests = self._statements.values()
        next_term = statistics.median_high(request.next_term for request in requests)
        is_missing = self.roster.get_leader(next_term) not in self.requests
        return is_missing and any(request.incarnation for request in requests)

    def _start_term(self) -> bool:
        """Return False if the requests do not suffice."""
        if is_sufficient := len(self.requests) >= self.roster.view_change_count:
            self._accept_certificate(TermCertificate(None, tuple(self.requests.values())))
        return is_sufficient
