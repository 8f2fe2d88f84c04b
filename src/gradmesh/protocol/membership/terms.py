"""The current term, and the complaints that end it.

A complaint is never withdrawn, and its signer keeps following the term. So a false one costs
nothing, and a worker complains as soon as it has no path to the leader.
"""

import math
from collections.abc import Iterable

from gradmesh.protocol.membership.certificates import Complaint, TermCertificate, Verifier
from gradmesh.protocol.membership.roster import TERMS_PER_VERSION, create_mask
from gradmesh.protocol.signatures import sign_struct

# After this many terms in a row without a version, the delay of a complaint stops doubling.
_MAX_BACKOFF_STEPS = 6
_MAX_INFORMED_RETRIES = 2


class Election:
    """The caller compares `term` after each call, to notice that a term has started.

    Attributes:
        certificate: That of `certified_term`. A later term, which an amendment started, needs none.
    """

    def __init__(
        self,
        index: int,
        verifier: Verifier,
        certificate: TermCertificate,
        max_delay_seconds: float,
    ) -> None:
        self._index = index
        self._verifier = verifier
        self._max_delay_seconds = max_delay_seconds
        self._failed_term_count = self._earlier_complainer_mask = 0
        self.certificate = certificate
        self.term = -1
        self.update_term()

    def update_term(self) -> None:
        """Follow a new certificate or amendment."""
        rosters = self._verifier.rosters
        self.certified_term = self.certificate.term
        term = max(self.certified_term, rosters.membership.version * TERMS_PER_VERSION)
        if term > self.term:
            self.term, self.roster = term, rosters.get_roster(term)
            self.leader = self.roster.get_leader(term)
            self.complaints: dict[int, Complaint] = {}
            self.complaint_mask = 0
            self.deadline = math.inf

    def list_next_terms(self) -> range:
        return range(self.term + 1, self.term + 1 + self.roster.cycle_length)

    def find_next_term(self, present_mask: int) -> int:
        """Skip absent leaders, unless that has failed before: `present_mask` may be outdated.

        Few terms may have enough co-signers, so the first retries go by who has complained since.
        """
        mask = 0 if self._failed_term_count > 1 else present_mask
        if self.roster.signature_count > 1 and 0 < self._failed_term_count <= _MAX_INFORMED_RETRIES:
            mask = self._earlier_complainer_mask | self.complaint_mask
        mask &= ~(1 << self.leader)
        terms = (t for t in self.list_next_terms() if self.roster.can_sign(t, mask))
        return next(terms, self.term + 1)

    def note_progress(self) -> None:
        """A version of the current term has arrived."""
        self._failed_term_count = self._earlier_complainer_mask = 0

    def check_path(self, has_path: bool, present_mask: int, now: float) -> None:
        """Complain if there is no path now, and there was none one back-off delay ago."""
        if not has_path and self._index not in self.complaints:
            step_count = min(self._failed_term_count, _MAX_BACKOFF_STEPS)
            delay = self._max_delay_seconds * (2**step_count - 1) / 2**_MAX_BACKOFF_STEPS
            self.deadline = min(self.deadline, now + delay)
        if now >= self.deadline:
            self.deadline = math.inf
            if not has_path:
                self.sign_complaint(present_mask)

    def sign_complaint(self, present_mask: int) -> None:
        if self._index not in self.complaints:
            complaint = Complaint(self._index, self.term, self.find_next_term(present_mask))
            self._add_complaint(sign_struct(self._verifier.signer, complaint))

    def receive_complaints(self, complaints: Iterable[Complaint]) -> None:
        for complaint in complaints:
            if complaint.term == self.term and complaint.index not in self.complaints:
                self._verifier.verify_complaint(complaint)
                self._add_complaint(complaint)

    def receive_certificate(self, certificate: TermCertificate) -> None:
        if certificate.term > self.term:
            self._verifier.verify_term(certificate)
            self.accept_certificate(certificate)

    def accept_certificate(self, certificate: TermCertificate) -> None:
        """Take a certificate whose signatures have been verified."""
        if certificate.term > self.term:
            self._failed_term_count += certificate.handover is None
            signer_mask = create_mask(complaint.index for complaint in certificate.complaints)
            self._earlier_complainer_mask |= signer_mask | self.complaint_mask
            self.certificate = certificate
            self.update_term()

    def _add_complaint(self, complaint: Complaint) -> None:
        self.complaints[complaint.index] = complaint
        self.complaint_mask |= 1 << complaint.index
        if len(self.complaints) >= self.roster.complaint_count:
            self.accept_certificate(TermCertificate(None, tuple(self.complaints.values())))
