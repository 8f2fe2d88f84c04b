"""A worker's durable state, and the records of its commit log.

A checkpoint record has the whole state, and any other record the fields that have changed.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec import Struct

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.chunks import MIN_CHUNK_BYTES, encode_payload
from gradmesh.protocol.actions import Persist
from gradmesh.protocol.exchange.totals import EncodedTotal, RootInput
from gradmesh.protocol.exchange.versions import (
    EncodedVersion,
    Version,
    create_initial_version,
    decode_version,
    encode_version,
)
from gradmesh.protocol.membership.certificates import FinalCertificate, TermCertificate
from gradmesh.protocol.status import Finding

# A checkpoint replaces the records once they have this many times the size of the model.
_MODELS_PER_SEGMENT = 8
_MIN_SEGMENT_BYTES = 15_000
_RECORD_OVERHEAD_BYTES = 16
_MAX_FINDING_COUNT = 4


class Owner(Struct, frozen=True):
    """Whose log it is, the shape of its model, and where an earlier release had stopped.

    `first_loss` is that release's training loss, which is 0 for a worker that never had rows.
    """

    job_id: str
    index: int
    parameter_count: int
    dtype: str
    first_step_index: int = 0
    first_round: int = 0
    first_loss: float = 0.0


class Record(Struct, frozen=True, omit_defaults=True):
    """A checkpoint has `owner` and `format_version`. Format 1 is that of the gossip engine.

    An integer in `totals` is the index of a total in the previous state.
    """

    term: int
    round: int
    format_version: Literal[2] | None = None
    owner: Owner | None = None
    amendments: tuple[bytes, ...] | None = None
    certificate: TermCertificate | None = None
    totals: tuple[EncodedTotal | int, ...] | None = None
    version: EncodedVersion | None = None
    root_input: RootInput | None = None
    final: FinalCertificate | None = None
    is_incomplete: bool | None = None
    findings: tuple[str, ...] | None = None


@dataclass(frozen=True, slots=True)
class DurableState:
    """What a worker keeps across a restart.

    Attributes:
        version: The newest that its entries have named, or a later one.
        term: The highest term in which it may have pushed.
        round: The highest round that it has seen. It publishes none above it.
        totals: The latest total that a version has applied, for the offline audit, and any later.
        root_input: That of the latest step that it took as a leader.
        final: Set only together with the final version.
        is_incomplete: Whether it began on an empty or corrupt log, and no version has listed it.
        has_trained: Whether its kit shows that it has had a version. The log does not store it.
        findings: The latest messages about commits that its disk had lost at a start.
    """

    owner: Owner
    version: Version
    term: int = 0
    round: int = 0
    amendments: tuple[bytes, ...] = ()
    certificate: TermCertificate = field(default_factory=TermCertificate)
    totals: tuple[EncodedTotal, ...] = ()
    root_input: RootInput | None = None
    final: FinalCertificate | None = None
    is_incomplete: bool = False
    has_trained: bool = False
    findings: tuple[str, ...] = ()

    def list_findings(self) -> tuple[Finding, ...]:
        return tuple(Finding(self.owner.index, "lost_commits", text) for text in self.findings)

    def join_findings(self, message: str) -> tuple[str, ...]:
        return (*self.findings, message)[-_MAX_FINDING_COUNT:]

    def limit_round(self, committed_round: int) -> int:
        """Return the round that it may publish, given one that a quorum has synced."""
        return max(self.owner.first_round, min(self.round, committed_round))

    @property
    def loss(self) -> float:
        """That of the latest total, or 0."""
        return self.totals[-1].total.loss if self.totals else 0.0


_REPLACED_FIELDS = ("amendments", "certificate", "root_input", "final", "is_incomplete", "findings")

decode_record = msgspec.msgpack.Decoder(Record).decode


def create_state(
    job_id: str,
    index: int,
    model: FloatVector,
    step_index: int = 0,
    round_number: int = 0,
    loss: float = 0.0,
) -> DurableState:
    owner = Owner(job_id, index, len(model), model.dtype.str, step_index, round_number, loss)
    return DurableState(owner, create_initial_version(model), round=round_number)


def recover_state(records: Iterable[Buffer]) -> DurableState:
    """Replay a checkpoint and the records after it. The model of version 0 is not stored."""
    state = None
    for record in map(decode_record, records):
        if owner := record.owner:
            model = np.zeros(owner.parameter_count, owner.dtype)
            state = DurableState(owner, create_initial_version(model))
        assert state is not None
        values = ((name, getattr(record, name)) for name in _REPLACED_FIELDS)
        changes = {name: value for name, value in values if value is not None}
        if record.version:
            changes["version"] = decode_version(record.version, state.version)
        if record.totals:
            old = state.totals
            changes["totals"] = tuple(old[t] if isinstance(t, int) else t for t in record.totals)
        state = replace(state, term=record.term, round=record.round, **changes)
    assert state is not None
    return state


class Committer:
    """Collects changes while a commit is in flight, and writes them as one record.

    Attributes:
        durable: The state that is on the disk.
        pending: That state, with all changes that have been requested since.
    """

    def __init__(self, state: DurableState) -> None:
        self.durable = self.pending = self._written = state
        self._callbacks: list[Callable[[float], None]] = []
        self._written_callbacks: list[Callable[[float], None]] = []
        model_bytes = state.version.state.model.nbytes
        self._is_large = model_bytes >= MIN_CHUNK_BYTES
        # The first commit of a process is a checkpoint.
        self._free_bytes = 0

    @property
    def is_idle(self) -> bool:
        return self.pending is self.durable

    def write(self, callback: Callable[[float], None] | None = None, **changes: Any) -> None:
        """Change fields of the state. `callback` gets the time at which they are durable."""
        self.pending = replace(self.pending, **changes)
        if callback:
            self._callbacks.append(callback)

    def write_total(self, total: EncodedTotal, step_index: int) -> None:
        """`step_index` is the data position in the current version."""
        totals = self.pending.totals
        if not totals or totals[-1] is not total:
            # After a restart, the current version can be older than the ones that applied these.
            number = total.total.version_number
            later = [old for old in totals if old.total.version_number >= number]
            earlier = [old for old in totals if old.total.version_number < number]
            applied = [old for old in earlier if old.total.next_step_index <= step_index]
            applied.sort(key=lambda old: old.total.next_step_index)
            # A parent can use the gradient before a calibration again in the round after it.
            gradients = [old for old in applied if not old.total.is_calibration]
            calibrations = [old for old in applied if old.total.is_calibration]
            calibrations = [old for old in calibrations if old.total.step_index == step_index]
            # A late total with buffers differs in each round, and the version applied the last one.
            rebased = [old for old in later[2:] if old.total.version_number == number]
            self.write(
                totals=(*gradients[-1:], *calibrations[-1:], *later[:2], *rebased[-1:], total)
            )

    def write_version(self, version: Version) -> None:
        if version.id > self.pending.version.id and not self.pending.final:
            self.write(version=version)

    def poll(self, current_version: Version) -> Persist | None:
        if self.is_idle or self._written is not self.durable:
            return None
        payload = encode_payload(self._create_record(self.durable), is_large=self._is_large)
        is_checkpoint = len(payload) + _RECORD_OVERHEAD_BYTES > self._free_bytes
        if is_checkpoint:
            self.write_version(current_version)
            payload = encode_payload(self._create_record(None), is_large=self._is_large)
            state = self.pending.version.state
            version_bytes = state.model.nbytes + state.tally.nbytes
            if latest := self.pending.version.latest_optimizer_state:
                version_bytes += len(latest.state)
            self._free_bytes = max(_MIN_SEGMENT_BYTES, _MODELS_PER_SEGMENT * version_bytes)
        self._free_bytes -= len(payload) + _RECORD_OVERHEAD_BYTES
        self._written, self._written_callbacks, self._callbacks = self.pending, self._callbacks, []
        return Persist(payload, is_checkpoint, self.pending.round)

    def handle_commit(self, now: float) -> None:
        self.durable, callbacks, self._written_callbacks = (
            self._written,
            self._written_callbacks,
            [],
        )
        for callback in callbacks:
            callback(now)

    def _create_record(self, base: DurableState | None) -> Record:
        """Return the difference from `base` to the pending state, or a checkpoint."""
        state = self.pending
        fields = {name: getattr(state, name) for name in _REPLACED_FIELDS}
        totals: tuple[EncodedTotal | int, ...] = state.totals
        if base:
            fields = {name: new for name, new in fields.items() if new is not getattr(base, name)}
            indexes = {id(total): index for index, total in enumerate(base.totals)}
            totals = tuple(indexes.get(id(total), total) for total in totals)
        else:
            fields |= {"format_version": 2, "owner": state.owner}
        if state.version.id.number and not (base and base.version is state.version):
            fields["version"] = encode_version(state.version, base.version.id if base else None)
        return Record(state.term, state.round, totals=totals, **fields)
