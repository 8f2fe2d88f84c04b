"""Converts a ledger of version 4. A field or a column that it lacks gets its default value."""

from typing import Any, TypeVar

import numpy as np
from msgspec import Struct

from gradmesh.protocol.progress.accounts import ACCOUNT_TYPE, ModelProgress
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.participation import WORKER_TYPE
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
    )


def _convert_model(model: accounts.ModelProgress) -> ModelProgress:
    table = _copy_columns(model.accounts, ACCOUNT_TYPE)
    return _copy_fields(model, ModelProgress, account_bytes=table.tobytes())


def _copy_fields(source: Struct, struct_type: type[_StructType], **changes: Any) -> _StructType:
    names = set(source.__struct_fields__).intersection(struct_type.__struct_fields__)
    return struct_type(**{name: getattr(source, name) for name in names} | changes)


def _copy_columns(source: Table, dtype: np.dtype[np.void]) -> Table:
    table = np.zeros(len(source), dtype)
    for name in set(source.dtype.names or ()).intersection(dtype.names or ()):
        table[name] = source[name]
    return table
