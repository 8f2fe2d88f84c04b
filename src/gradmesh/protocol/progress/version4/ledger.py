"""Version 4 of `progress.ledger`."""

from collections.abc import Mapping

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.schedule import sum_remaining_factors
from gradmesh.protocol.progress.tables import Table
from gradmesh.protocol.progress.version4 import participation, stopping
from gradmesh.protocol.progress.version4.accounts import ModelProgress
from gradmesh.protocol.progress.version4.participation import WORKER_TYPE
from gradmesh.protocol.progress.version4.retention import Snapshot
from gradmesh.protocol.wire.masks import encode_mask, pack_mask
from gradmesh.protocol.wire.settings import Overrides, ProtocolSettings

_MIN_CHURN_COUNT = 3


class Ledger(Struct, kw_only=True):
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
        return min(self.churn_count, self.overlap_count) >= _MIN_CHURN_COUNT

    def ignores_late_returns(self, settings: ProtocolSettings) -> bool:
        return settings.has_row_owners and self.has_churn


def create_ledger(settings: ProtocolSettings, membership: Membership) -> Ledger:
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
