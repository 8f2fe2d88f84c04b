"""The signed evidence that a term has started, and that a version is final."""

from collections.abc import Iterable
from dataclasses import dataclass

from msgspec import Struct
from msgspec.structs import replace

from gradmesh.protocol.exchange.totals import Entry
from gradmesh.protocol.exchange.versions import Header
from gradmesh.protocol.membership.members import WorkerIndex
from gradmesh.protocol.membership.roster import Rosters, create_mask, format_term
from gradmesh.protocol.settings import Count
from gradmesh.protocol.signatures import Signer, has_valid_signature


class Complaint(Struct, frozen=True, array_like=True):
    """Worker `index` has lost its path to the leader of `term`, and accepts up to `next_term`."""

    index: WorkerIndex
    term: Count
    next_term: Count
    signature: bytes = b""


class TermCertificate(Struct, frozen=True, array_like=True):
    """Either the last header of a term that ended on schedule, or the complaints that ended it."""

    handover: Header | None = None
    complaints: tuple[Complaint, ...] = ()

    @property
    def term(self) -> int:
        """The term that it starts. The empty certificate starts term 0."""
        if self.handover:
            return self.handover.next_term or 0
        return min((complaint.next_term for complaint in self.complaints), default=0)


class FinalCertificate(Struct, frozen=True, array_like=True):
    """A proposal, and the entries of a quorum that has synced it in its term."""

    header: Header
    entries: tuple[Entry, ...]


class FinishNotice(Struct, frozen=True, array_like=True):
    """Worker `index` has synced the final certificate and its model."""

    index: WorkerIndex
    signature: bytes = b""


def list_acknowledgements(
    header: Header, entries: Iterable[Entry], signer: Signer
) -> tuple[Entry, ...]:
    expected = (header.term, header.id)
    matching = (entry for entry in entries if (entry.term, entry.version) == expected)
    return tuple(entry for entry in matching if has_valid_signature(signer, entry.index, entry))


@dataclass(frozen=True, slots=True)
class Verifier:
    """Each method raises ValueError for a statement that lacks the signatures that it needs."""

    rosters: Rosters
    signer: Signer

    def verify_header(self, header: Header) -> None:
        roster, signatures = self.rosters.get_roster(header.term), dict(header.cosignatures)
        if not has_valid_signature(self.signer, roster.get_leader(header.term), header):
            raise ValueError(f"version {header.number} is not signed by its term's leader")
        cosigners = roster.list_cosigners(header.term) if signatures else []
        valid_count = sum(
            has_valid_signature(self.signer, index, replace(header, signature=signatures[index]))
            for index in cosigners
            if index in signatures
        )
        if not valid_count == len(header.cosignatures) == roster.signature_count - 1:
            raise ValueError(
                f"version {header.number} is not signed by exactly {roster.signature_count} roots"
            )
        if header.next_term is not None:
            self._check_successor(header.term, header.next_term)

    def verify_complaint(self, complaint: Complaint) -> None:
        is_member = complaint.index in self.rosters.get_roster(complaint.term).members
        if not is_member or not has_valid_signature(self.signer, complaint.index, complaint):
            raise ValueError(f"the complaint of worker {complaint.index} has no valid signature")
        self._check_successor(complaint.term, complaint.next_term)

    def verify_term(self, certificate: TermCertificate) -> None:
        if certificate.handover:
            self.verify_header(certificate.handover)
            return
        term = max(complaint.term for complaint in certificate.complaints)
        signers = {c.index for c in certificate.complaints if c.term == term}
        if len(signers) < self.rosters.get_roster(term).complaint_count:
            raise ValueError(f"{len(signers)} complaints do not end term {format_term(term)}")
        for complaint in certificate.complaints:
            self.verify_complaint(complaint)

    def verify_final(self, certificate: FinalCertificate) -> None:
        header = certificate.header
        self.verify_header(header)
        entries = list_acknowledgements(header, certificate.entries, self.signer)
        mask = create_mask(entry.index for entry in entries)
        if not header.is_proposal or not self.rosters.get_roster(header.term).is_quorum(mask):
            raise ValueError(f"no quorum has acknowledged version {header.number} as final")

    def _check_successor(self, term: int, next_term: int) -> None:
        if not 0 < next_term - term <= self.rosters.get_roster(term).cycle_length:
            raise ValueError(f"term {format_term(next_term)} cannot follow {format_term(term)}")
