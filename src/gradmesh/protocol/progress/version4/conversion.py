"""Converts a ledger of version 4. A field or a column that it lacks gets its default value."""

from typing import Any, TypeVar

import numpy as np
from msgspec import Struct

from gradmesh.protocol.progress.accounts import ACCOUNT_TYPE, ModelProgress
from gradmesh.protocol.progress.ledger import Ledger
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
        model=_convert_model(ledger.model),
        worker_bytes=_copy_columns(ledger.workers, WORKER_TYPE).tobytes(),
        snapshots=tuple(
            _copy_fields(item, Snapshot, model=_convert_model(item.model))
            for item in ledger.snapshots
        ),
        has_unverified_weights=ledger.has_unverified_weights or hides_absences,
        # Only a small job had named a worker for the rate that it had missed and repaid.
        is_strict=not has_absences or (ledger.is_strict and is_small_job(ledger.workers)),
        # Version 4 kept its restore points through a change of the settings or of a shard.
        restore_indexes=() if ledger.membership_version else ledger.restore_indexes,
        min_restore_index=ledger.snapshots[-1].index + 1,
        complete_round=ledger.round * (not ledger.has_steady_churn),
    )


def _convert_model(model: accounts.ModelProgress) -> ModelProgress:
    table = _copy_columns(model.accounts, ACCOUNT_TYPE)
    # That column has a quarter of each absence.
    table["deficit"] = np.maximum(table["deficit"], 4 * model.accounts["unprotected_deficit"])
    has_trained = table["step_count"] > 0
    batch_counts = table["cursor"][has_trained] / table["step_count"][has_trained]
    if has_trained.any() and (median_count := np.median(batch_counts)):
        table["row_deficit"][has_trained] = 1 - batch_counts / median_count
    return _copy_fields(model, ModelProgress, account_bytes=table.tobytes())


def _copy_fields(source: Struct, struct_type: type[_StructType], **changes: Any) -> _StructType:
    names = set(source.__struct_fields__).intersection(struct_type.__struct_fields__)
    return struct_type(**{name: getattr(source, name) for name in names} | changes)


def _copy_columns(source: Table, dtype: np.dtype[np.void]) -> Table:
    table = np.zeros(len(source), dtype)
    for name in set(source.dtype.names or ()).intersection(dtype.names or ()):
        table[name] = source[name]
    return table
