"""The proofs that an entry is certified, and that a term has started."""

import statistics
from collections.abc import Mapping
from dataclasses import dataclass

from gradmesh.protocol.consensus.roster import Rosters
from gradmesh.protocol.wire.entries import Header, SignedHeader
from gradmesh.protocol.wire.messages import PrematureMessageError, TermCertificate, ViewChange
from gradmesh.protocol.wire.signatures import Envelope, Signer, decode_statement, verify_envelopes


def get_certified_term(certificate: TermCertificate) -> int:
    """Attackers cannot move the median of the proposed terms outside the honest ones."""
    if signed := certificate.handover:
        return signed.header.next_term or signed.header.term
    requests = (decode_statement(item.content, ViewChange) for item in certificate.view_changes)
    return statistics.median_high([request.next_term for request in requests] or [0])


def sign_header(signer: Signer, signed: SignedHeader) -> bytes:
    return signer.sign(Header.__name__, signed.id.digest)


@dataclass(frozen=True, slots=True)
class Verifier:
    """Each method raises ValueError for an invalid argument.

    It raises PrematureMessageError for a term that follows an amendment which this worker lacks.
    """

    rosters: Rosters
    signer: Signer

    def verify_signatures(self, signed: SignedHeader, signatures: Mapping[int, bytes]) -> None:
        envelopes = [Envelope(i, signed.id.digest, item) for i, item in signatures.items()]
        verdicts = self.signer.verify_all(Header.__name__, envelopes)
        for index, is_valid in zip(signatures, verdicts, strict=True):
            if not is_valid:
                raise ValueError(
                    f"entry {signed.id.index} lacks a valid signature of worker {index}"
                )

    def verify_header(self, signed: SignedHeader) -> None:
        header, signers = signed.header, signed.signatures.keys()
        self._check_term(header.term, header.next_term)
        roster = self.rosters.get_roster(header.term)
        leader = roster.get_leader(header.term)
        is_complete = leader in signers and len(signers) >= roster.signature_count
        if not (is_complete and signers <= {leader, *roster.list_cosigners(header.term)}):
            raise ValueError(f"the signers {sorted(signers)} cannot certify entry {header.index}")
        if header.term < max(1, header.parent.term):
            raise ValueError(f"entry {header.index} has a lower term than its parent")
        self.verify_signatures(signed, signed.signatures)

    def verify_view_change(self, envelope: Envelope) -> ViewChange:
        request = decode_statement(envelope.content, ViewChange)
        self._check_term(request.term, request.next_term)
        if envelope.index not in self.rosters.get_roster(request.term).members:
            raise ValueError(f"worker {envelope.index} asks for a view change, but is no member")
        verify_envelopes(self.signer, [envelope], ViewChange)
        return request

    def verify_certificate(
        self, certificate: TermCertificate, verified: Mapping[int, Envelope] | None = None
    ) -> None:
        """`verified` has the requests that `verify_view_change` has accepted, by worker index."""
        if certificate.handover:
            self.verify_header(certificate.handover)
            return
        for item in certificate.view_changes:
            if not verified or verified.get(item.index) != item:
                self.verify_view_change(item)
        terms = {decode_statement(x.content, ViewChange).term for x in certificate.view_changes}
        count = len({item.index for item in certificate.view_changes})
        if len(terms) != 1 or count < self.rosters.get_roster(min(terms)).view_change_count:
            raise ValueError(f"{count} view changes for {len(terms)} terms start no term")

    def _check_term(self, term: int, next_term: int | None) -> None:
        if not self.rosters.has_roster(term):
            raise PrematureMessageError
        cycle_length = self.rosters.get_roster(term).cycle_length
        if next_term is not None and not 0 < next_term - term <= cycle_length:
            raise ValueError(f"term {next_term} cannot follow term {term}")
