"""The progress of a job: a pure function of its settings, its amendments and its log's headers."""

from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress import participation, stopping
from gradmesh.protocol.progress.accounts import ModelProgress
from gradmesh.protocol.progress.participation import WORKER_TYPE
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.schedule import sum_remaining_factors
from gradmesh.protocol.progress.tables import Table
from gradmesh.protocol.wire.entries import CheckpointId
from gradmesh.protocol.wire.masks import decode_mask, encode_mask, pack_mask
from gradmesh.protocol.wire.plans import PlannedCheckpoint, RoundPlan
from gradmesh.protocol.wire.settings import Overrides, ProtocolSettings
from gradmesh.protocol.wire.signatures import decode_statement

# After this many separate departures, a job expects further ones.
_MIN_CHURN_COUNT = 3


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
        restored_indexes: The checkpoint that each restore in the retained log has loaded.
        periodic_index: The newest checkpoint that serves to shorten the log, or the result.
        stripe_count: The size of the log since then.
        departure_count: The checkpoints that departures have caused, less those that the log's
            growth has allowed since.
        incomplete_step_count: The steps that have lacked a member, also discarded ones.
        churn_count: The steps at which members have left. Without row owners, it is the highest
            `overlap_count` so far.
        overlap_count: Those at which a few members have left, since a step had all of them.
        is_strict: Whether a worker needs its missed steps too, and not only their share.
        contributors: Those of the entry, if it is a step.
        required: The workers for which the next round waits up to the start timeout.
        timed_out: Those that have missed such a round. No step waits for them again.
        has_result: Whether the model is final, certified or not.
        has_unverified_weights: Whether the log starts after steps whose contributors are unknown.
        overrides: Those of the amendments, and the rounds after a "finish". No restore undoes them.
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
    restored_indexes: dict[int, int] = {}
    periodic_index: int = 0
    stripe_count: int = 0
    departure_count: int = 0
    incomplete_step_count: int = 0
    churn_count: int = 0
    overlap_count: int = 0
    contributors: bytes = b""
    required: bytes = b""
    timed_out: bytes = b""
    weight_factors: dict[int, float] = {}
    is_strict: bool = True
    needs_validation: bool = False
    has_result: bool = False
    has_unverified_weights: bool = False
    overrides: Overrides = {}

    @property
    def workers(self) -> Table:
        return np.frombuffer(self.worker_bytes, WORKER_TYPE)

    @property
    def has_churn(self) -> bool:
        return self.churn_count >= _MIN_CHURN_COUNT

    @property
    def has_steady_churn(self) -> bool:
        """Whether some member has always just returned, so that no repair of that would end."""
        return min(self.churn_count, self.overlap_count) >= _MIN_CHURN_COUNT

    def ignores_late_returns(self, settings: ProtocolSettings) -> bool:
        """A model with row owners does not forget a worker. Under churn, the job relies on that."""
        return settings.has_row_owners and self.has_churn

    @property
    def model_position(self) -> int:
        """It is below the plan's position if early stopping has returned to an earlier version."""
        return self.model.selected_position or self.model.position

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
            overrides=self.overrides,
            is_final=self.has_result and self.snapshots[-1].certified is not None,
        )


class StepUpdate(NamedTuple):
    """Apply the entry's vector."""

    position: int
    absent_shards: tuple[int, ...]
    overrides: Overrides


class RestoreUpdate(NamedTuple):
    """Load a certified checkpoint, which the plans retain until a later one is the log's base."""

    checkpoint: CheckpointId


def create_ledger(settings: ProtocolSettings, membership: Membership) -> Ledger:
    """Return the ledger of the job's initial state and members."""
    return resume_ledger(settings, membership.copy_version(0), 0)


def resume_ledger(
    settings: ProtocolSettings,
    membership: Membership,
    entry_index: int,
    *,
    round_number: int = 0,
    position: int = 0,
    cursors: Mapping[int, int] | None = None,
    applied_weights: Mapping[int, float] | None = None,
    clipped_workers: Mapping[int, float] | None = None,
    debts: Mapping[int, float] | None = None,
    absent_counts: Mapping[int, int] | None = None,
    extension_rounds: int = 0,
    selected_position: int | None = None,
    is_finished: bool = False,
    has_unverified_weights: bool = False,
) -> Ledger:
    """Return the ledger of a log that starts at `entry_index`, after all of `membership`.

    Args:
        cursors: A worker whose cursor is above 0 has trained, also if it is no member.
        applied_weights: As in `WeightSummary`, like `clipped_workers`. The default is 1.
        debts: The part of the learning rate so far that each worker has missed, in any rounds.
        absent_counts: The length of each absence that has not ended.
        selected_position: That of a finished job's model, if it is an earlier version.
    """
    workers = np.zeros(membership.index_count, WORKER_TYPE)
    for index in membership.members:
        participation.add_member(workers, index, membership)
    factor_sum = sum_remaining_factors(settings, 0) - sum_remaining_factors(settings, position)
    mean_share = (position > 0) / len(membership.members)
    model = ModelProgress(b"", position, position, position, factor_sum, factor_sum)
    model = replace(model, share=factor_sum * mean_share, mean_share=mean_share)
    accounts = model.copy_accounts(len(workers))
    for index, cursor in (cursors or {}).items():
        accounts["cursor"][index] = cursor
    for index, fraction in (clipped_workers or {}).items():
        accounts["clipped_weight"][index] = 1 - fraction
    for index, weight in (applied_weights or {}).items():
        accounts["deficit"][index] = max(0, 1 - weight - accounts["clipped_weight"][index])
    for index, debt in (debts or {}).items():
        accounts["debt"][index] = debt * model.share
        accounts["missed_rate"][index] = debt * factor_sum
    for index, count in (absent_counts or {}).items():
        accounts["absent_count"][index] = count
    workers["missed_count"] = (accounts["debt"] > 0) * position
    has_trained = accounts["cursor"] > 0
    accounts["first_round"], accounts["last_round"] = has_trained, has_trained * round_number
    accounts["step_count"] = accounts["cursor"] // settings.local_steps
    accounts["missed_count"] = np.maximum(0, position - accounts["step_count"])
    workers["has_rows"] |= has_trained
    workers["is_empty"] &= ~has_trained
    workers["is_expected"] = (workers["is_member"] | has_trained) & ~workers["is_empty"]
    model = replace(model, account_bytes=accounts.tobytes(), selected_position=selected_position)
    return Ledger(
        model=model,
        worker_bytes=workers.tobytes(),
        snapshots=(Snapshot(entry_index, round_number, model),),
        membership_version=membership.version,
        round=round_number,
        extension_rounds=extension_rounds,
        remaining_rounds=settings.rounds - position,
        periodic_index=entry_index,
        required=b"" if is_finished else encode_mask(pack_mask(workers["is_member"])),
        needs_validation=not is_finished and stopping.is_validation_due(settings, position),
        is_strict=is_finished or not settings.has_row_owners,
        has_result=is_finished,
        has_unverified_weights=has_unverified_weights,
    )


def encode_ledger(ledger: Ledger) -> bytes:
    return msgpack.encode(ledger)


def decode_ledger(data: Buffer) -> Ledger:
    return decode_statement(data, Ledger)
