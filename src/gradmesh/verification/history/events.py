"""The contents of a history. Vectors appear only as fingerprints."""

from gradmesh.verification.history.fingerprints import Fingerprint
from gradmesh.verification.history.formats import (
    CheckpointId,
    Clip,
    EntryId,
    Fields,
    Header,
    Total,
    Vote,
)

# Each with its worker's index. They list a tree in preorder.
Votes = tuple[tuple[int, Vote], ...]


class EntrySummary(Fields, frozen=True):
    id: EntryId
    header: Header
    vector: Fingerprint


class SumSummary(Fields, frozen=True):
    """A push, or the input of a leader, of whose `vector` only the checksum is known."""

    head: EntryId
    votes: Votes
    vector: Fingerprint
    rounding_checksum: int = 0
    clips: tuple[Clip, ...] = ()


class StateSummary(Fields, frozen=True):
    term: int = 0
    min_round: int = 0
    base: CheckpointId | None = None


class Write(Fields, frozen=True, tag=0):
    """A record is about to be written. `digest` identifies its location and its content."""

    digest: bytes
    state: StateSummary | None = None
    totals: tuple[tuple[Total, Fingerprint], ...] = ()
    entries: tuple[EntrySummary, ...] = ()
    round_input: SumSummary | None = None
    input_digest: bytes = b""
    is_reset: bool = False


class Start(Fields, frozen=True, tag=1):
    """A process has found these on its disk."""

    records: tuple[Write, ...]
    checkpoint_digests: tuple[bytes, ...] = ()


class Sync(Fields, frozen=True, tag=2):
    pass


class PushSent(Fields, frozen=True, tag=3):
    peer: int
    push: SumSummary


class EntrySent(Fields, frozen=True, tag=4):
    """An entry that `is_detached` was sent without its vector."""

    entry: EntrySummary
    is_detached: bool = False


class EntryReceived(Fields, frozen=True, tag=5):
    entry_id: EntryId


class RoundPublished(Fields, frozen=True, tag=6):
    round: int


class CompletionSent(Fields, frozen=True, tag=7):
    """The worker has told a peer that it has saved the final model."""


class CheckpointSynced(Fields, frozen=True, tag=8):
    digest: bytes


Event = (
    Start
    | Write
    | Sync
    | PushSent
    | EntrySent
    | EntryReceived
    | RoundPublished
    | CompletionSent
    | CheckpointSynced
)
