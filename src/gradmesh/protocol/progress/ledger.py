"""The progress of a job: a pure function of its settings, its amendments and its log's headers."""

from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec import Struct, msgpack

from gradmesh.arrays import Buffer
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress import participation
from gradmesh.protocol.progress.accounts import ACCOUNT_TYPE, ModelProgress
from gradmesh.protocol.progress.participation import WORKER_TYPE
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.tables import Table
from gradmesh.protocol.wire.entries import CheckpointId
from gradmesh.protocol.wire.masks import decode_mask, encode_mask, pack_mask
from gradmesh.protocol.wire.plans import PlannedCheckpoint, RoundPlan
from gradmesh.protocol.wire.settings import Overrides, ProtocolSettings
from gradmesh.protocol.wire.signatures import decode_statement

RATE_KEY = "training.learning_rate"


class EarlierRate(Struct, frozen=True):
    """The learning rate until a `set` or a restore, and the model's progress then.

    `overrides` has `RATE_KEY`, or is empty for the rate of the job file.
    """

    overrides: Overrides
    step_count: int
    max_position: int

    def applies_to(self, model: ModelProgress) -> bool:
        """A restore that discards an extension reaches that position in fewer steps."""
        return model.step_count < self.step_count and model.max_position <= self.max_position


class Ledger(Struct, kw_only=True, dict=True):
    """The state after one entry. Only `advance_ledger` assigns to it, before it returns it.

    Attributes:
        extension_rounds: The rounds that repairs and the operator's restores have added.
        repair_rounds: Those of repairs.
        expected_repair_rounds: Those of the repair that would follow if all were present.
        remaining_rounds: Those that are left, with that repair.
        failed_index: The first entry whose sum is not that of its totals, or 0.
        failed_restore_version: The latest amendment whose checkpoint was not retained, or 0.
        restore_indexes: The checkpoints before departures, to which a repair may return.
        min_restore_index: No repair returns to an earlier checkpoint, because rows or settings
            other than the learning rate have changed since.
        restored_indexes: The checkpoint that each restore in the retained log has loaded.
        periodic_index: The newest checkpoint that serves to shorten the log, or the result.
        stripe_count: The size of the log since then.
        departure_count: The checkpoints that departures have caused, less those that the log's
            growth has allowed since.
        incomplete_step_count: The steps that have lacked a live member, also discarded ones.
        overlap_count: The steps at which a few members have left, since `complete_round`.
        complete_round: The round after the latest step that had all live members.
        outage_deficit: As `deficit`, for the part of the weight that outages have lacked.
        is_strict: Whether the job has never had churn.
        probe_round: The round since which the job adds steps to see if its churn has ended, or 0.
        failed_probe_count: The earlier such attempts that a departure has ended.
        contributors: Those of the entry, if it is a step.
        required: The workers for which the next round waits up to the start timeout.
        has_result: Whether the model is final, certified or not.
        has_unverified_weights: Whether the log starts after steps whose contributors are unknown.
        overrides: Those of the amendments, and the rounds after a "finish". No restore undoes them.
        earlier_rates: One for each repair's restore, and each `set` of the learning rate that one
            may cross. A new rate applies only after the steps that a repair has discarded.
        rate_position: The position from which the latest `set` rate applies, or 0 if it does now.
        has_unused_rate: Whether no step follows that position, or has followed that `set`.
    """

    model: ModelProgress
    worker_bytes: bytes
    snapshots: tuple[Snapshot, ...]
    membership_version: int = 0
    round: int = 0
    model_number: int = 0
    restored_model_number: int = 0
    max_total_age: int = 0
    has_overlap: bool = False
    extension_rounds: int = 0
    repair_rounds: int = 0
    skipped_rounds: int = 0
    expected_repair_rounds: int = 0
    remaining_rounds: int = 0
    failed_index: int = 0
    failed_restore_version: int = 0
    restore_indexes: tuple[int, ...] = ()
    min_restore_index: int = 0
    restored_indexes: dict[int, int] = {}
    periodic_index: int = 0
    stripe_count: int = 0
    departure_count: int = 0
    incomplete_step_count: int = 0
    overlap_count: int = 0
    complete_round: int = 0
    outage_deficit: float = 0.0
    contributors: bytes = b""
    required: bytes = b""
    weight_factors: dict[int, float] = {}
    is_strict: bool = True
    probe_round: int = 0
    failed_probe_count: int = 0
    needs_validation: bool = False
    has_result: bool = False
    has_unverified_weights: bool = False
    overrides: Overrides = {}
    earlier_rates: tuple[EarlierRate, ...] = ()
    rate_position: int = 0
    has_unused_rate: bool = False

    @property
    def workers(self) -> Table:
        return np.frombuffer(self.worker_bytes, WORKER_TYPE)

    @property
    def model_position(self) -> int:
        """It is below the plan's position if early stopping has returned to an earlier version."""
        return self.model.selected_position or self.model.position

    @property
    def reached_position(self) -> int:
        """The highest so far, with the steps that a repair has discarded and not yet repeated."""
        pending = (item.max_position for item in self.earlier_rates if item.applies_to(self.model))
        return max(pending, default=self.model.max_position)

    @property
    def step_overrides(self) -> Overrides:
        """Those of the next step. One that a restore repeats has its former learning rate."""
        for item in self.earlier_rates:
            if item.applies_to(self.model):
                others = {key: value for key, value in self.overrides.items() if key != RATE_KEY}
                return others | item.overrides
        return self.overrides

    @cached_property
    def plan(self) -> RoundPlan:
        best_indexes = self.model.best_indexes if self.needs_validation else ()
        awaited = participation.find_awaited_workers(self.workers, self.round)
        return RoundPlan(
            round=self.round,
            position=self.model.position,
            model_number=self.model_number,
            min_model_number=max(
                self.restored_model_number, self.model_number - self.max_total_age
            ),
            has_overlap=self.has_overlap,
            cursors=self.model.accounts["cursor"],
            checkpoints=tuple(
                PlannedCheckpoint(item.index, item.round, item.model.position, item.certified)
                for item in self.snapshots
            ),
            needs_gradients=not self.has_result,
            needs_validation=self.needs_validation,
            reference_index=best_indexes[-1] if best_indexes else None,
            awaited_mask=0 if self.has_result else pack_mask(awaited),
            required_mask=decode_mask(self.required),
            weight_factors=self.weight_factors,
            restored_indexes=self.restored_indexes,
            overrides=self.step_overrides,
            is_final=self.has_result and self.snapshots[-1].certified is not None,
        )


class StepUpdate(NamedTuple):
    """Apply the entry's vector."""

    position: int
    absent_shards: tuple[int, ...]
    overrides: Overrides
    shard_factors: Mapping[int, float] = {}


class RestoreUpdate(NamedTuple):
    """Load a certified checkpoint, which the plans retain until a later one is the log's base."""

    checkpoint: CheckpointId


def create_ledger(settings: ProtocolSettings, membership: Membership) -> Ledger:
    """Return the ledger of the job's initial state and members."""
    membership = membership.copy_version(0)
    workers = np.zeros(membership.index_count, WORKER_TYPE)
    for member in membership.members.values():
        participation.add_member(workers, member, membership)
    workers["is_expected"] = workers["is_member"] & ~workers["is_empty"]
    model = ModelProgress(np.zeros(len(workers), ACCOUNT_TYPE).tobytes())
    return Ledger(
        model=model,
        worker_bytes=workers.tobytes(),
        snapshots=(Snapshot(0, 0, model),),
        remaining_rounds=settings.rounds,
        required=encode_mask(pack_mask(workers["is_member"])),
    )


def encode_ledger(ledger: Ledger) -> bytes:
    return msgpack.encode(ledger)


def decode_ledger(data: Buffer) -> Ledger:
    return decode_statement(data, Ledger)
