"""Versions: what travels down the pull tree.

A version is a signed header and the state that its digest covers: the model, a tally with a row
for each worker, the best validated model so far, and a savepoint from before an absence. A worker
that has the previous version gets a `Delta`, and derives the same bytes as the leader did. Any
other worker gets a snapshot.
"""

from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cached_property
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import Meta, Struct, msgpack
from msgspec.structs import astuple

from gradmesh.arrays import Buffer, FloatVector, view_bytes
from gradmesh.buffers import allocate_like
from gradmesh.protocol.defense.medians import WorkerMedians
from gradmesh.protocol.exchange.blocks import check_share, subtract_exact_values, subtract_share
from gradmesh.protocol.exchange.tally import (
    CONTRIBUTION_TYPE,
    TALLY_TYPE,
    Presence,
    StepRates,
    Tally,
    add_contributions,
    add_rate,
    add_times,
    clear_empty_flags,
    decode_tally,
    encode_tally,
    mark_empty_workers,
    reset_absent_rounds,
    resize_tally,
    restore_step_indexes,
    restore_tally,
    restore_weights,
    retain_absences,
)
from gradmesh.protocol.membership.members import MAX_WORKER_COUNT, Mask, WorkerIndex
from gradmesh.protocol.membership.roster import TERMS_PER_VERSION, Roster, decode_mask
from gradmesh.protocol.settings import Count, Counter, Quantity, Unsigned
from gradmesh.protocol.signatures import compute_digest

CALIBRATION_BITS = 8
# The tally grows to the length of these before the digest can show that a relay has altered them.
_Rows = Annotated[bytes, Meta(max_length=MAX_WORKER_COUNT * CONTRIBUTION_TYPE.itemsize)]


class VersionId(NamedTuple):
    """A greater identifier is a newer version. `tag` is taken from the signature."""

    term: Count = 0
    number: Count = 0
    tag: Unsigned = 0

    def supersedes(self, other: "VersionId") -> bool:
        """Return whether it is newer, and can descend from the parent of `other`.

        A quorum has synced that parent, so a version with a lower number lacks published rounds.
        """
        return self > other and self.number >= other.number - 1


NO_VERSION_ID = VersionId()
INITIAL_VERSION_ID = VersionId(tag=1)


class Progress(Struct, frozen=True, array_like=True):
    """The state of the schedule, which each leader passes to the next.

    Attributes:
        position: The steps of the schedule that the model has taken. It falls when the last part
            is repeated, and when a term continues from an older checkpoint.
        round: The highest position that the job is known to have reached.
        committed_round: A round that a quorum has synced, so that workers may publish it.
        repeated_rounds: The rounds that were added to restore equal weights.
        skipped_rounds: Those that early stopping left out before the first repeat or restart.
        regular_seconds: The time of all rounds, without waits.
        overtime_seconds: What late workers have cost, in waits and in repeated rounds, since the
            latest amendment. It starts below 0 if rounds were repeated before that.
        best_position: The position of the best validated model, or 0 if none counts.
        restored_position: That of the best model to which the job first returned, or 0.
        failed_number: The first version whose input failed the audit, or 0.
        input_digest: That of the latest step's `RootInput`, so that its leader cannot log another.
        recovery_rounds: The steps that the optimizer still needs after the loss of its state.
        idle_count: The latest versions that have only waited, and have their parent's model.
        is_repeating: Whether the position has gone back, other than to start again.
    """

    position: Counter = 0
    round: Counter = 0
    committed_round: Counter = 0
    repeated_rounds: Count = 0
    skipped_rounds: Counter = 0
    regular_seconds: Quantity = 0.0
    overtime_seconds: Annotated[float, Meta(ge=-1e15, le=1e15)] = 0.0
    best_position: Counter = 0
    restored_position: Counter = 0
    failed_number: Count = 0
    input_digest: bytes = b""
    recovery_rounds: Counter = 0
    idle_count: Counter = 0
    is_repeating: bool = False


class RoundTimes(Struct, frozen=True, array_like=True):
    """The duration of a round, and what it charges to each worker in the mask `late`."""

    seconds: Quantity = 0.0
    overtime_seconds: Quantity = 0.0
    late: Mask = b""


class Header(Struct, frozen=True, array_like=True):
    """What the roots of `term` sign.

    Attributes:
        max_age: By how many versions a total may be older than this one. With 0, the leader waits
            for every worker.
        compute_seconds: The time within which three quarters of the workers compute a gradient.
        nonces: Those of the entries that the leader had.
        is_proposal: Whether this is the final version, if a quorum acknowledges it in `term`.
        next_term: Set in the last version of a term that ends on schedule.
        optimizer_summary: The result of `RootOptimizer.export_summary`.
        state_digest: That of the optimizer's state, if this version has it or has a `next_term`.
        signature: The leader's.
    """

    term: Count = 0
    number: Count = 0
    parent: VersionId = INITIAL_VERSION_ID
    progress: Progress = Progress()
    max_age: Counter = 0
    compute_seconds: Quantity = 0.0
    nonces: tuple[Unsigned, ...] = ()
    is_proposal: bool = False
    next_term: Count | None = None
    optimizer_summary: bytes = b""
    digest: bytes = b""
    state_digest: bytes = b""
    signature: bytes = b""
    cosignatures: tuple[tuple[WorkerIndex, bytes], ...] = ()

    @property
    def id(self) -> VersionId:
        return VersionId(self.term, self.number, int.from_bytes(self.signature[:8]))

    @property
    def is_imported(self) -> bool:
        """Whether it is an unsigned version from `import_model`."""
        return self.term == 0 < self.number and self.next_term is None

    @property
    def membership_version(self) -> int:
        """The amendments that precede it. An import has them only in the term of `parent`."""
        return max(self.term, self.parent.term) // TERMS_PER_VERSION

    @property
    def model_number(self) -> int:
        """The number of this version, or of its latest ancestor that is not idle."""
        return self.number - self.progress.idle_count

    def excludes_version(self, other: VersionId, roster: Roster) -> bool:
        """Return whether a holder of this version must not leave it for `other`.

        Colluding roots can sign two chains in a term, and withhold the certificate of a proposal.
        Two quorums share an honest worker, so its refusal leaves the other chain without one. An
        amendment supersedes such a certificate.
        """
        is_current = self.term > 0 and self.membership_version == roster.membership.version
        return self.is_proposal and other.term == self.term and is_current and roster.is_defended

    def has_model_of(self, number: int) -> bool:
        return self.model_number <= number <= self.number


class SavepointAction(IntEnum):
    KEEP = 0
    RELEASE = 1
    SAVE_PARENT = 2
    SAVE_BEST = 3  # The parent's best version, which is being replaced.
    ROLL_BACK = 4


class Delta(Struct, frozen=True, array_like=True):
    """The change from one version to the next. `times` applies first, and the rest in order.

    Attributes:
        validation_losses: Each worker's loss at the previous version, as float32.
        keeps_parent: Whether the previous version becomes the best one.
        restores_best: Whether the model and the weights return to those of the best version.
        contributions: An array of `CONTRIBUTION_TYPE`.
        discount: The fraction of the applied weights that `contributions` replace.
        step: A share, which is subtracted from the model.
        exact_step: The values of the step that are not in the share.
        clip_factors: Each worker's factor in the sum, as float32. Empty if none was clipped.
        calibration: The two shares of a new `Calibration`, concatenated.
        rates: Those of the step, for the workers in `contributions`.
        empty: The members that were provisioned without rows.
        medians: Those of all gradients in the step, if they predict the next round's.
        prior_rates: The rate columns of the current and the best state, if an earlier release
            stored those without them, or after an allowance. They apply before `times`.
        missing: The members that the parent lacks. They stay missing after `restores_best`.
        rewinds_data: Whether the data positions return to the savepoint's after `ROLL_BACK`, and
            otherwise to 0. Stored rollbacks can be without it, and their digests depend on that.
        reported: The workers that are present in the round of a `ROLL_BACK`.
        nonempty: The workers whose `is_empty` is cleared with `prior_rates` or `contributions`.
    """

    validation_losses: _Rows = b""
    keeps_parent: bool = False
    restores_best: bool = False
    contributions: _Rows = b""
    discount: Annotated[float, Meta(ge=0, le=1)] = 0.0
    step: Buffer | None = None
    exact_step: bytes = b""
    clip_factors: bytes = b""
    times: RoundTimes = RoundTimes()
    calibration: Buffer | None = None
    rates: StepRates | None = None
    savepoint_action: SavepointAction = SavepointAction.KEEP
    empty: Mask = b""
    medians: WorkerMedians | None = None
    prior_rates: tuple[bytes, bytes] | None = None
    missing: Mask = b""
    rewinds_data: bool = False
    reported: Mask = b""
    nonempty: Mask = b""


class Snapshot(Struct, frozen=True, array_like=True):
    model: Buffer
    tally: bytes
    tally_rates: bytes = b""


class EncodedVersion(Struct, frozen=True, array_like=True):
    """A snapshot has the current and best state in `snapshots`, and a `delta` has neither.

    Only `optimizer_state` can accompany a `delta`. A snapshot with a `base_id` omits
    `ancestor_state`, which equals the latest optimizer state of that version.
    """

    header: Header
    delta: Delta | None = None
    snapshots: Annotated[tuple[Snapshot, ...], Meta(max_length=2)] = ()
    calibration: Buffer | None = None
    savepoint: tuple[Counter, Snapshot] | None = None
    medians: WorkerMedians | None = None
    optimizer_state: Buffer | None = None
    ancestor_state: Buffer | None = None
    base_id: VersionId | None = None

    @property
    def required_id(self) -> VersionId | None:
        """The version that a receiver needs to decode this one."""
        return self.header.parent if self.delta else self.base_id

    @property
    def vector_bytes(self) -> int:
        shares = (self.delta.step, self.delta.calibration) if self.delta else (self.calibration,)
        snapshots = (*self.snapshots, self.savepoint[1]) if self.savepoint else self.snapshots
        parts = (*shares, *(s.model for s in snapshots), self.optimizer_state, self.ancestor_state)
        return sum(len(part or b"") for part in parts)


class Calibration(NamedTuple):
    """The latest zero-label gradient, and the model at which it was computed."""

    shares: bytes
    digest: bytes

    @property
    def share(self) -> Buffer:
        return memoryview(self.shares)[: len(self.shares) // 2]

    @property
    def model_share(self) -> Buffer:
        return memoryview(self.shares)[len(self.shares) // 2 :]


@dataclass(frozen=True, slots=True, eq=False)
class ModelState:
    """A model, and what each worker has contributed to it. Neither array is ever modified."""

    model: FloatVector
    model_digest: bytes
    tally: Tally


class Savepoint(NamedTuple):
    """An ancestor's state, to which the job can roll back when an absent worker returns."""

    position: int
    state: ModelState


class AncestorState(NamedTuple):
    """The `optimizer_state` of the latest ancestor that has one, and its digest."""

    state: Buffer
    digest: bytes


@dataclass(frozen=True, eq=False)
class Version:
    """A model, with what a leader needs to continue from it.

    Attributes:
        delta: None if this worker did not derive the version from the previous one.
        optimizer_state: The roots' state after this version, in the rounds that replicate it.
        ancestor_state: Set only without `optimizer_state`, and not in a proposal.
    """

    header: Header
    state: ModelState
    best: ModelState | None = None
    delta: Delta | None = None
    calibration: Calibration | None = None
    savepoint: Savepoint | None = None
    medians: WorkerMedians | None = None
    optimizer_state: Buffer | None = None
    ancestor_state: AncestorState | None = None

    @cached_property
    def id(self) -> VersionId:
        return self.header.id

    @property
    def is_restored(self) -> bool:
        """Whether early stopping has returned to the best model."""
        is_best = self.best is not None and self.best.model_digest == self.state.model_digest
        return is_best and self.header.progress.best_position > 0

    @property
    def latest_optimizer_state(self) -> AncestorState | None:
        """The `ancestor_state` of its successor."""
        if self.optimizer_state:
            return AncestorState(self.optimizer_state, self.header.state_digest)
        return self.ancestor_state

    def compute_digest(self) -> bytes:
        states = filter(None, (self.state, self.best, self.savepoint and self.savepoint.state))
        content = b"".join(
            part for s in states for part in (s.model_digest, *encode_tally(s.tally))
        )
        content += self.savepoint.position.to_bytes(4) if self.savepoint else b""
        content += msgpack.encode(self.medians) if self.medians else b""
        # `state_digest` covers the state's bytes. With this flag, no relay can remove them.
        content += b"\1" if self.optimizer_state else b""
        content += self.ancestor_state.digest if self.ancestor_state else b""
        return compute_digest(content + (self.calibration.digest if self.calibration else b""))

    def get_step_index(self, index: int) -> int:
        """Return the data position of a worker: the minibatches that this model has applied."""
        return self._step_indexes[index] if index < len(self._step_indexes) else 0

    @cached_property
    def _step_indexes(self) -> list[int]:
        return list(self.state.tally["step_index"].tolist())


def create_initial_version(model: FloatVector) -> Version:
    header = Header(signature=INITIAL_VERSION_ID.tag.to_bytes())
    return Version(header, ModelState(model, b"", np.zeros(0, TALLY_TYPE)))


def apply_delta(parent: Version, header: Header, delta: Delta) -> Version:
    """Raise ValueError if `delta` is malformed."""
    state, best = parent.state, parent.best
    if not state.model_digest:
        state = create_model_state(state.model, state.tally)
    parent_digest = state.model_digest
    if delta.prior_rates:
        state = _replace_rates(state, delta.prior_rates[0], delta.nonempty)
        best = best and _replace_rates(best, delta.prior_rates[1], delta.nonempty)
    seconds, overtime_seconds, late = astuple(delta.times)
    state = replace(
        state, tally=add_times(state.tally, seconds, overtime_seconds, decode_mask(late))
    )
    if delta.validation_losses:
        losses = np.frombuffer(delta.validation_losses, "<f4")
        state = replace(state, tally=resize_tally(state.tally, len(losses)))
        state.tally["validation_loss"] = losses
    if delta.keeps_parent:
        best = state
    if delta.restores_best and best:
        tally = resize_tally(state.tally, (missing_mask := decode_mask(delta.missing)).bit_length())
        tally = retain_absences(restore_tally(tally, best.tally), tally, missing_mask)
        state = replace(best, tally=tally)
    earlier_tally = state.tally[:0]
    if delta.savepoint_action == SavepointAction.ROLL_BACK and parent.savepoint:
        saved = parent.savepoint.state
        tally = reset_absent_rounds(state.tally, decode_mask(delta.reported))
        state = replace(saved, tally=restore_weights(tally, saved.tally))
        earlier_tally = saved.tally
    if delta.contributions:
        rows = np.frombuffer(delta.contributions, CONTRIBUTION_TYPE)
        tally = add_contributions(state.tally, rows, delta.discount, delta.clip_factors)
        tally = mark_empty_workers(tally, decode_mask(delta.empty))
        if nonempty_mask := decode_mask(delta.nonempty):
            tally = clear_empty_flags(tally, nonempty_mask)
        if delta.rates:
            tally = add_rate(tally, rows["presence"] >= Presence.EMPTY.value, delta.rates)
        state = replace(state, tally=tally)
    if delta.rewinds_data:
        # The step to the initial model must give no weight to the workers that were in its round.
        tally = restore_weights(state.tally, earlier_tally)
        state = replace(state, tally=restore_step_indexes(tally, earlier_tally))
    if delta.step is not None:
        check_share(delta.step, len(state.model), (16, 64))
        model = subtract_share(state.model, delta.step)
        if delta.exact_step:
            subtract_exact_values(model, delta.exact_step)
        state = create_model_state(model, state.tally)
    calibration = _decode_calibration(delta.calibration, state) or parent.calibration
    savepoint = _select_savepoint(parent, delta.savepoint_action)
    has_same_model = delta.step is None and state.model_digest == parent_digest
    medians = parent.medians if has_same_model else delta.medians
    ancestor_state = None if header.is_proposal else parent.latest_optimizer_state
    return Version(
        header, state, best, delta, calibration, savepoint, medians, None, ancestor_state
    )


def _replace_rates(state: ModelState, rates: bytes, nonempty: bytes) -> ModelState:
    tally = clear_empty_flags(state.tally, decode_mask(nonempty))
    return replace(state, tally=decode_tally(encode_tally(tally)[0], rates))


def _select_savepoint(parent: Version, action: SavepointAction) -> Savepoint | None:
    if action == SavepointAction.SAVE_PARENT:
        return Savepoint(parent.header.progress.position, parent.state)
    if action == SavepointAction.SAVE_BEST and parent.best:
        return Savepoint(parent.header.progress.best_position, parent.best)
    return parent.savepoint if action == SavepointAction.KEEP else None


def encode_version(version: Version, receiver_id: VersionId | None) -> EncodedVersion:
    """Encode `version` for a receiver that has the version `receiver_id`."""
    header, optimizer_state = version.header, version.optimizer_state
    # Initial models can differ in their last bits between machines, so no delta refers to one.
    if version.delta and header.parent == receiver_id != INITIAL_VERSION_ID:
        return EncodedVersion(header, version.delta, optimizer_state=optimizer_state)
    snapshots = tuple(map(_encode_snapshot, filter(None, (version.state, version.best))))
    calibration = version.calibration.shares if version.calibration else None
    saved = version.savepoint
    savepoint = (saved.position, _encode_snapshot(saved.state)) if saved else None
    states = optimizer_state, version.ancestor_state.state if version.ancestor_state else None
    return EncodedVersion(header, None, snapshots, calibration, savepoint, version.medians, *states)


def decode_version(encoded: EncodedVersion, current: Version) -> Version:
    """Raise ValueError unless the result has the digest that its header names."""
    header = encoded.header
    if encoded.delta:
        version = apply_delta(current, header, encoded.delta)
    else:
        state, *others = (_decode_snapshot(s, current.state.model) for s in encoded.snapshots)
        calibration = _decode_calibration(encoded.calibration, state)
        best, savepoint = others[0] if others else None, None
        if encoded.savepoint:
            position, snapshot = encoded.savepoint
            savepoint = Savepoint(position, _decode_snapshot(snapshot, state.model))
        version = Version(header, state, best, None, calibration, savepoint, encoded.medians)
    # The copies release the message that they arrived in.
    if encoded.optimizer_state:
        optimizer_state = bytes(encoded.optimizer_state)
        version = replace(version, optimizer_state=optimizer_state, ancestor_state=None)
    elif encoded.base_id:
        version = replace(version, ancestor_state=current.latest_optimizer_state)
    elif ancestor_state := bytes(encoded.ancestor_state or b""):
        digest = compute_digest(ancestor_state)
        version = replace(version, ancestor_state=AncestorState(ancestor_state, digest))
    has_other_state = version.optimizer_state and (
        compute_digest(version.optimizer_state) != header.state_digest
    )
    if version.compute_digest() != header.digest or has_other_state:
        raise ValueError(f"version {header.number} does not have the digest that its leader signed")
    return version


def _decode_calibration(shares: Buffer | None, state: ModelState) -> Calibration | None:
    if shares is None:
        return None
    # The copy releases the message that it arrived in.
    calibration = Calibration(bytes(shares), compute_digest(shares))
    for share in (calibration.share, calibration.model_share):
        check_share(share, len(state.model), (CALIBRATION_BITS,))
    return calibration


def _encode_snapshot(state: ModelState) -> Snapshot:
    return Snapshot(view_bytes(state.model), *encode_tally(state.tally))


def _decode_snapshot(snapshot: Snapshot, template: FloatVector) -> ModelState:
    # The copy aligns the model, and releases the message that it arrived in.
    model = allocate_like(template)
    view_bytes(model)[:] = snapshot.model
    return create_model_state(model, decode_tally(snapshot.tally, snapshot.tally_rates))


def create_model_state(model: FloatVector, tally: Tally) -> ModelState:
    return ModelState(model, compute_digest(view_bytes(model)), tally)
