"""Converts a ledger of version 4. A field or a column that it lacks gets its default value."""

import math
from typing import Any, TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradmesh.protocol.progress.accounts import ACCOUNT_TYPE, ModelProgress
from gradmesh.protocol.progress.ledger import RATE_KEY, EarlierRate, Ledger
from gradmesh.protocol.progress.participation import WORKER_TYPE, is_small_job
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.tables import Table
from gradmesh.protocol.progress.version4 import accounts
from gradmesh.protocol.progress.version4.ledger import Ledger as Version4Ledger

_StructType = TypeVar("_StructType", bound=Struct)


def convert_ledger(ledger: Version4Ledger) -> Ledger:
    # Unless the job was strict, its deficits omit most absences.
    has_absences = ledger.incomplete_step_count and ledger.model.accounts["missed_count"].any()
    hides_absences = bool(has_absences) and not ledger.is_strict
    return _copy_fields(
        ledger,
        Ledger,
        model=_convert_model(ledger.model, ledger.workers),
        worker_bytes=_copy_columns(ledger.workers, WORKER_TYPE).tobytes(),
        snapshots=tuple(
            _copy_fields(item, Snapshot, model=_convert_model(item.model, ledger.workers))
            for item in ledger.snapshots
        ),
        has_unverified_weights=ledger.has_unverified_weights
        or hides_absences
        or _has_inexact_imported_debts(ledger),
        earlier_rates=_list_earlier_rates(ledger),
        # Only a small job had named a worker for the rate that it had missed and repaid.
        is_strict=not has_absences or (ledger.is_strict and is_small_job(ledger.workers)),
        # Version 4 kept its restore points through a change of the settings or of a shard.
        restore_indexes=() if ledger.membership_version else ledger.restore_indexes,
        min_restore_index=ledger.snapshots[-1].index + 1,
        complete_round=ledger.round * (not ledger.has_steady_churn),
    )


def _list_earlier_rates(ledger: Version4Ledger) -> tuple[EarlierRate, ...]:
    """Return the end of a repetition in progress. Version 4 did not store it, only lower bounds."""
    model, snapshots = ledger.model, ledger.snapshots
    if ledger.has_result or model.selected_position is not None:
        return ()
    # The first round of an imported log is the highest position of its earlier release.
    first_round = ledger.round - int(ledger.workers["total_count"].max())
    ends = [(first_round, first_round)]
    if ledger.repair_rounds:
        ends += _list_discarded_absences(ledger)
    # In any other log, the rest of `extension_rounds` is from the operator's restores.
    if ledger.repair_rounds and (
        ledger.extension_rounds == ledger.repair_rounds or snapshots[0].index
    ):
        ends += [(s.model.step_count, s.model.max_position) for s in snapshots if s.is_discarded]
    overrides = {key: value for key, value in ledger.overrides.items() if key == RATE_KEY}
    step_count, max_position = max(ends)
    is_pending = model.step_count < step_count and model.max_position < max_position
    return (EarlierRate(overrides, step_count, max_position),) if is_pending else ()


def _list_discarded_absences(ledger: Version4Ledger) -> list[tuple[int, int]]:
    """Return the step count and the position at the end of the absence that a restore undid."""
    # Each discarded step has advanced the round, but is not in `step_count`.
    offset = ledger.round - ledger.model.step_count
    earlier = [item for item in ledger.snapshots if item.round - item.model.step_count < offset]
    ancestors = [item.model for item in earlier if not item.is_discarded]
    if ledger.skipped_rounds or not ancestors:
        return []
    has_no_absence = ancestors[-1].accounts["missed_count"] == ledger.model.accounts["missed_count"]
    count = int((ledger.workers["missed_round"] * has_no_absence).max()) - earlier[-1].round
    model = earlier[-1].model
    return [(model.step_count + count, model.max_position + count)] if count >= 0 else []


def _count_imported_debts(model: accounts.ModelProgress) -> int:
    """`resume_ledger` gives each step the share of a complete one. A recorded absence has more."""
    is_imported = model.share == model.scheduled_rate * model.mean_share
    return is_imported * int(np.count_nonzero(model.accounts["debt"]))


def _has_inexact_imported_debts(ledger: Version4Ledger) -> bool:
    """An absence may have overlapped another or a change, and 0.6.0 has repaid too little."""
    if debt_count := _count_imported_debts(ledger.model):
        return debt_count > 1 or ledger.membership_version > 0
    has_absences = bool(ledger.model.accounts["missed_rate"].any())
    return has_absences and any(_count_imported_debts(item.model) for item in ledger.snapshots)


def _convert_model(model: accounts.ModelProgress, workers: Table) -> ModelProgress:
    table = _copy_columns(model.accounts, ACCOUNT_TYPE)
    # That column has a quarter of each absence.
    table["deficit"] = np.maximum(table["deficit"], 4 * model.accounts["unprotected_deficit"])
    has_trained = table["step_count"] > 0
    batch_counts = table["cursor"][has_trained] / table["step_count"][has_trained]
    if has_trained.any() and (median_count := np.median(batch_counts)):
        table["row_deficit"][has_trained] = 1 - batch_counts / median_count
    converted = _copy_fields(model, ModelProgress, account_bytes=table.tobytes())
    if not _count_imported_debts(model):
        return converted
    weights = workers["objective_weight"][: len(table)]
    # A worker that was removed before the import has no weight in the table.
    weights = np.where(weights > 0, weights, 1.0) * (table["step_count"] + table["debt"] > 0)
    weight = math.fsum(weights.tolist())
    table["debt"] = table["missed_rate"] / np.where(weights < weight, weight - weights, weight)
    share = (model.scheduled_rate + math.fsum((table["debt"] * weights).tolist())) / weight
    return replace(converted, account_bytes=table.tobytes(), share=share)


def _copy_fields(source: Struct, struct_type: type[_StructType], **changes: Any) -> _StructType:
    names = set(source.__struct_fields__).intersection(struct_type.__struct_fields__)
    return struct_type(**{name: getattr(source, name) for name in names} | changes)


def _copy_columns(source: Table, dtype: np.dtype[np.void]) -> Table:
    table = np.zeros(len(source), dtype)
    for name in set(source.dtype.names or ()).intersection(dtype.names or ()):
        table[name] = source[name]
    return table
