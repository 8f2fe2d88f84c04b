"""The contents of a history. Vectors appear only as fingerprints and digests."""

from gradmesh.verification.history.fingerprints import Fingerprint
from gradmesh.verification.history.formats import (
    Clip,
    Entry,
    Fields,
    FinalCertificate,
    Header,
    RootInput,
    Total,
    VersionId,
)


class VersionSummary(Fields, frozen=True):
    """`model_digest` is set for a snapshot, and `step_digest` for a delta with a step."""

    header: Header
    model_digest: bytes | None
    step_digest: bytes | None
    clip_factors: bytes = b""


class Write(Fields, frozen=True, tag=0):
    """A record is about to be written. `digest` identifies it and all since the last checkpoint."""

    digest: bytes
    term: int
    round: int
    totals: tuple[tuple[Total, Fingerprint], ...] = ()
    version: VersionSummary | None = None
    root_input: RootInput | None = None
    final: FinalCertificate | None = None


class Start(Fields, frozen=True, tag=1):
    """A process has recovered `records` from its log."""

    records: tuple[Write, ...]


class Sync(Fields, frozen=True, tag=2):
    pass


class PushSent(Fields, frozen=True, tag=3):
    peer: int
    entries: tuple[Entry, ...]
    vector: Fingerprint
    rounding_checksum: int
    clips: tuple[Clip, ...] = ()


class VersionSent(Fields, frozen=True, tag=4):
    version: VersionSummary


class VersionReceived(Fields, frozen=True, tag=5):
    version_id: VersionId


class RoundPublished(Fields, frozen=True, tag=6):
    round: int


class CompletionSent(Fields, frozen=True, tag=7):
    """The worker has told a peer that it has saved the final model."""


Event = (
    Start
    | Write
    | Sync
    | PushSent
    | VersionSent
    | VersionReceived
    | RoundPublished
    | CompletionSent
)
