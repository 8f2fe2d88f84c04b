"""The checker's own description of packets and log records.

An array lists the fields up to the last one that the checker reads. Other fields are ignored.
"""

from collections.abc import Iterator

from blake3 import blake3
from msgspec import Raw, Struct
from msgspec.msgpack import Decoder

from gradmesh.arrays import Buffer

# The term, the index, and the digest of the header.
EntryId = tuple[int, int, bytes]
# The entry, the digest and the size.
CheckpointId = tuple[EntryId, bytes, int]
CLIP_DENOMINATOR = 65537
TERMS_PER_VERSION = 2**32


class Fields(Struct, frozen=True, array_like=True, gc=False):
    pass


class Total(Fields, frozen=True):
    model_number: int
    step_index: int
    next_step_index: int
    weight: float
    checksum: int


class Rows(Fields, frozen=True):
    row_count: int
    width: int
    gaps: memoryview
    share: memoryview


class Vector(Fields, frozen=True):
    share: memoryview
    shift: int = 0
    usage: Raw = Raw()
    calibration: Raw = Raw()
    tables: tuple[Rows, ...] = ()
    reference: bytes = b""


class Contribution(Fields, frozen=True):
    total: Total
    vector: Vector | None


class Envelope(Fields, frozen=True):
    index: int
    content: bytes


class Vote(Fields, frozen=True):
    term: int
    head: EntryId
    parent: int
    total: Total | None = None


class Clip(Fields, frozen=True):
    start: int
    stop: int
    numerator: int


class Push(Fields, frozen=True):
    head: EntryId
    envelopes: tuple[Envelope, ...]
    vector: Vector | None = None
    rounding_checksum: int = 0
    clips: tuple[Clip, ...] = ()


class Sketch(Fields, frozen=True):
    checksum: int


class RoundInput(Fields, frozen=True):
    parent: EntryId
    envelopes: tuple[Envelope, ...]
    sketch: Sketch
    rounding_checksum: int
    clips: tuple[Clip, ...]


class PlanSummary(Fields, frozen=True):
    """The state after a header's parent."""

    round: int = 0
    position: int = 0
    restored_index: int | None = None
    has_result: bool = False
    is_final: bool = False


class RoundSum(Struct, frozen=True):
    contributors: bytes
    weight: float
    rate: float = 1.0
    weight_factors: dict[int, float] = {}
    clip_factors: dict[int, float] = {}
    input_digest: bytes = b""


class Header(Struct, frozen=True):
    term: int
    parent: EntryId
    voters: bytes = b""
    round_sum: RoundSum | None = None
    checkpoint: CheckpointId | None = None
    next_term: int | None = None
    plan: PlanSummary = PlanSummary()

    @property
    def commits_parent(self) -> bool:
        return self.parent[0] == self.term

    @property
    def result(self) -> CheckpointId | None:
        """The checkpoint with which this entry ends the job."""
        return self.checkpoint if self.plan.is_final and self.commits_parent else None


class SignedHeader(Fields, frozen=True):
    content: bytes

    def decode_header(self) -> tuple[EntryId, Header]:
        header = _decode_header(self.content)
        return (header.term, header.parent[1] + 1, blake3(self.content).digest()), header


class Entry(Fields, frozen=True):
    signed: SignedHeader
    vector: Vector | None


class ViewChange(Fields, frozen=True):
    term: int
    next_term: int


class PeerState(Fields, frozen=True, tag=0):
    term: int
    path: Raw = Raw()
    subtree: bytes = b""
    lagging: bytes = b""
    finished: bytes = b""


class TermCertificate(Fields, frozen=True, tag=2):
    handover: SignedHeader | None = None
    view_changes: tuple[Envelope, ...] = ()


class Entries(Fields, frozen=True, tag=5):
    entries: tuple[Entry, ...]


class Submission(Fields, frozen=True, tag=9):
    push: Push


class Packet(Fields, frozen=True):
    incarnation: int
    sequence: int
    head: Raw
    committed_index: int
    messages: tuple[Raw, ...] = ()


class HardState(Struct, frozen=True):
    amendments: tuple[bytes, ...]
    certificate: TermCertificate
    base: CheckpointId | None
    min_round: int

    def compute_term(self) -> int:
        requests = (_decode_view_change(item.content) for item in self.certificate.view_changes)
        terms = sorted(request.next_term for request in requests) or [0]
        if self.certificate.handover:
            _, header = self.certificate.handover.decode_header()
            terms = [header.next_term or header.term]
        return max(terms[len(terms) // 2], len(self.amendments) * TERMS_PER_VERSION)


class Record(Struct, frozen=True):
    hard_state: HardState | None = None
    entries: tuple[Entry, ...] = ()
    contributions: tuple[Contribution, ...] = ()
    round_input: Raw = Raw()
    is_reset: bool = False


_decode_header = Decoder(Header).decode
_decode_view_change = Decoder(ViewChange).decode
_decode_packet = Decoder(Packet).decode
_decode_message = Decoder(PeerState | Entries | Submission).decode
_decode_fields = Decoder(list[Raw]).decode
# A small integer is its own encoding.
_ENCODED_TAGS = {b"\x00", b"\x05", b"\x09"}
decode_record = Decoder(Record).decode
decode_round_input = Decoder(RoundInput).decode
decode_vote = Decoder(Vote).decode


def iterate_messages(payload: Buffer) -> Iterator[PeerState | Entries | Submission]:
    for message in _decode_packet(payload).messages:
        if _ENCODED_TAGS.intersection(map(bytes, _decode_fields(message)[:1])):
            yield _decode_message(message)


def decode_indexes(mask: bytes) -> set[int]:
    return {index for index in range(8 * len(mask)) if mask[index // 8] >> index % 8 & 1}
