"""The checker's own description of wire messages and log records.

It lists the fields up to the last one that the checker reads. Later ones are ignored.
"""

from msgspec import Raw, Struct
from msgspec.msgpack import Decoder

# The term, the number, and a tag from the signature.
VersionId = tuple[int, int, int]
CLIP_DENOMINATOR = 65537


class Fields(Struct, frozen=True, array_like=True, gc=False):
    pass


class Total(Fields, frozen=True):
    version_number: int
    step_index: int
    next_step_index: int
    weight: float
    checksum: int


class EncodedTotal(Fields, frozen=True):
    total: Total
    share: memoryview | None
    unused_blocks: bytes = b""
    shift: int = 0


class Entry(Fields, frozen=True):
    index: int
    term: int
    version: VersionId
    round: int
    nonce: int
    total: Total | None
    parent: int


class Clip(Fields, frozen=True):
    start: int
    stop: int
    numerator: int


class Push(Fields, frozen=True):
    entries: tuple[Entry, ...]
    share: memoryview | None
    shift: int
    rounding_checksum: int
    clips: tuple[Clip, ...]


class Sketch(Fields, frozen=True):
    checksum: int
    data: bytes


class RootInput(Fields, frozen=True):
    parent: VersionId
    entries: tuple[Entry, ...]
    sketch: Sketch
    rounding_checksum: int
    clips: tuple[Clip, ...]


class Progress(Fields, frozen=True):
    position: int
    round: int
    committed_round: int
    repeated_rounds: int
    skipped_rounds: int
    regular_seconds: float
    overtime_seconds: float
    best_position: int
    restored_position: int
    failed_number: int
    input_digest: bytes
    recovery_rounds: int
    idle_count: int
    is_repeating: bool


class Header(Fields, frozen=True):
    term: int
    number: int
    parent: VersionId
    progress: Progress
    max_age: int
    compute_seconds: float
    nonces: tuple[int, ...]
    is_proposal: bool
    next_term: int | None
    optimizer_summary: bytes
    digest: bytes
    state_digest: bytes
    signature: bytes

    @property
    def id(self) -> VersionId:
        return self.term, self.number, int.from_bytes(self.signature[:8])


class Delta(Fields, frozen=True):
    validation_losses: Raw
    keeps_parent: bool
    restores_best: bool
    contributions: Raw
    discount: float
    step: memoryview | None
    exact_step: Raw
    clip_factors: bytes


class Snapshot(Fields, frozen=True):
    model: memoryview


class EncodedVersion(Fields, frozen=True):
    header: Header
    delta: Delta | None
    snapshots: tuple[Snapshot, ...]


class FinalCertificate(Fields, frozen=True):
    header: Header
    entries: tuple[Entry, ...]


class LinkState(Fields, frozen=True):
    term: int
    inherited: Raw
    complainers: Raw
    has_final: bool
    finished: bytes


class Message(Fields, frozen=True):
    nonce: int
    sequence: int
    acknowledged: int
    state: LinkState
    version_id: Raw
    push_receipt: int = 0
    is_probe: bool = False
    is_answer: bool = False
    is_overtaking: bool = False
    push: Push | None = None
    version: EncodedVersion | None = None


class Record(Struct, frozen=True):
    """An integer in `totals` refers to a total of an earlier record."""

    term: int
    round: int
    totals: tuple[EncodedTotal | int, ...] | None = None
    version: EncodedVersion | None = None
    root_input: RootInput | None = None
    final: FinalCertificate | None = None


decode_message = Decoder(Message).decode
decode_record = Decoder(Record).decode
