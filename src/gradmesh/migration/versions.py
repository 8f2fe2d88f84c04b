"""What the logs of earlier releases contain. A *version* is a model with the job's progress."""

from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from gradmesh.arrays import Buffer
from gradmesh.protocol import TERMS_PER_VERSION, Counter, Owner, compute_digest

Medians = tuple[list[float], float, float, float]


class Progress(Struct, array_like=True):
    """A rollback lowers `position`. `round` is the highest position so far."""

    position: Counter
    round: Counter
    committed_round: int
    repeated_rounds: int
    skipped_rounds: int
    regular_seconds: float
    overtime_seconds: float
    best_position: Counter
    restored_position: int
    failed_number: int


class Header(Struct, array_like=True):
    """What the roots of `term` have signed. A version of term 0 was imported from a gossip log."""

    term: Annotated[int, Meta(ge=0)]
    number: int
    parent: tuple[int, int, int]
    progress: Progress
    max_age: int
    compute_seconds: float
    nonces: list[int]
    is_proposal: bool
    next_term: int | None
    optimizer_summary: bytes
    digest: bytes
    state_digest: bytes
    signature: bytes
    cosignatures: list[tuple[int, bytes]]

    @property
    def membership_version(self) -> int:
        return max(self.term, self.parent[0]) // TERMS_PER_VERSION


class Snapshot(Struct, frozen=True, array_like=True):
    """A model, and the arguments of `decode_tally`."""

    model: Buffer
    tally: bytes
    tally_rates: bytes = b""


class SignedVersion(Struct, frozen=True, tag=True, kw_only=True):
    """A version of release 0.4.0 or 0.5.0, with everything that its signatures cover.

    Attributes:
        header_fields: The `Header` as it was encoded, which differs between the releases.
        best: The best validated model so far.
        savepoint: The position and the model before an absence that was not repaired yet.
        root_state: The latest replicated state of the roots, which includes the optimizer's.
        has_own_state: Whether that is from this version, and not from an ancestor.
        final_votes: Those of the quorum that has made this version the job's result.
    """

    header_fields: list[Any]
    current: Snapshot
    best: Snapshot | None = None
    savepoint: tuple[Counter, Snapshot] | None = None
    medians: Medians | None = None
    calibration: Buffer | None = None
    root_state: Buffer | None = None
    has_own_state: bool = False
    final_votes: list[list[Any]] | None = None

    @property
    def header(self) -> Header:
        return msgspec.convert(self.header_fields, Header)

    @property
    def membership_version(self) -> int:
        return self.header.membership_version

    @property
    def model(self) -> Buffer:
        return self.current.model

    @property
    def is_final(self) -> bool:
        return self.final_votes is not None

    def check_digest(self) -> None:
        """Raise ValueError unless the content is what the header names."""
        header, parts = self.header, []
        for item in (self.current, self.best, self.savepoint[1] if self.savepoint else None):
            if item:
                parts += [compute_digest(item.model), item.tally, item.tally_rates]
        if self.savepoint:
            parts.append(self.savepoint[0].to_bytes(4))
        if self.medians:
            parts.append(msgspec.msgpack.encode(self.medians))
        if self.root_state:
            digest = compute_digest(self.root_state)
            parts.append(b"\1" if self.has_own_state and digest == header.state_digest else digest)
        if self.calibration:
            parts.append(compute_digest(self.calibration))
        if compute_digest(b"".join(parts)) != header.digest:
            raise ValueError(f"version {header.number} does not have the digest in its header")


class GossipVersion(Struct, frozen=True, tag=True, kw_only=True, omit_defaults=True):
    """The model of worker `index` under a release up to 0.3.0. Each had another, and signed none.

    Attributes:
        position: The rounds that the model has trained, in the unit of the converted job.
        round: The one that the worker has published.
        is_extended: Whether a final model starts further rounds, which need one worker's ledger.
    """

    index: Counter
    model: Buffer
    position: Counter
    round: Counter
    step_index: Counter
    membership_version: Counter
    missing_workers: tuple[int, ...]
    is_final: bool
    is_extended: bool = False


Version = SignedVersion | GossipVersion


@dataclass(frozen=True)
class OldState:
    """A worker's log. `round` is the highest that the worker may have published."""

    owner: Owner
    amendments: tuple[bytes, ...]
    round: int
    version: Version | None
    findings: tuple[str, ...] = ()
