"""The validation rows of releases 0.4.0 and 0.5.0, which selected them once and stored them.

All other rows of such a job may have been trained on, so the stored ones cannot be replaced.
"""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy
import xxhash
from numpy.typing import NDArray

from gradmesh.data.batch import Batch, slice_batch
from gradmesh.data.growing_shard import get_latest_sampler
from gradmesh.data.row_cache import pack_rows, unpack_rows
from gradmesh.data.validation import (
    CountedSource,
    iterate_first_rows,
    read_training_rows,
)
from gradmesh.data.validation_record import ValidationStore
from gradmesh.kernels.hashing import generate_integers
from gradmesh.paths import read_file, suppress_absence

_FILE_NAME = "validation-rows.bin"
_CHECKSUM_BYTES = 8

_Tensors = dict[str, NDArray[Any]]


def load_stored_rows(store: ValidationStore) -> _Tensors | None:
    """Return None if the file is missing or damaged."""
    with suppress_absence():
        content = read_file(store.directory / _FILE_NAME)
        if content[:_CHECKSUM_BYTES] == xxhash.xxh3_64_digest(content[_CHECKSUM_BYTES:]):
            return safetensors.numpy.load(content[_CHECKSUM_BYTES:])
    return None


class StoredSplit:
    """A `Split` that validates on the stored rows while they are a sample of the shard.

    Args:
        provisioned_row_count: Release 0.4.0 did not store the size of the shard.
    """

    def __init__(
        self,
        shard: CountedSource,
        scan_row_count: int,
        store: ValidationStore,
        tensors: _Tensors,
        provisioned_row_count: int,
    ) -> None:
        self._shard = shard
        self._store = store
        source = get_latest_sampler(shard)
        self._source: CountedSource | None = source
        self.validation_rows = unpack_rows(tensors["rows"], tensors["numeric_count"].item())
        self.revision = 0
        hashes = np.sort(tensors["excluded_hashes"])
        counts = _count_copies(hashes, iterate_first_rows(source, scan_row_count))
        # Those releases trained on a row with further copies, unless they took them for duplicates.
        is_withheld = counts <= _count_copies(hashes, [self.validation_rows])
        is_withheld |= np.isin(hashes, tensors.get("record_hashes", hashes[:0]))
        self._marked_rows = _MarkedRows(shard, hashes[is_withheld])
        # A scan of a part of the shard finds that part of the rows, give or take chance.
        scanned_fraction = scan_row_count / max(source.row_count, 1)
        min_found_count = len(hashes) * (1 if scanned_fraction >= 1 else scanned_fraction / 2)
        row_count = tensors.get("shard_row_count", np.array(provisioned_row_count)).item()
        if np.count_nonzero(counts) < int(min_found_count) or row_count not in (
            0,
            source.row_count,
        ):
            self._disable_validation()

    def read_batch(self, step_index: int) -> Batch:
        batch = read_training_rows(self._marked_rows, step_index)
        if self._source and get_latest_sampler(self._shard) is not self._source:
            self._disable_validation()
        return batch

    def _disable_validation(self) -> None:
        self._source = None
        self.validation_rows, self.revision = slice_batch(self.validation_rows, slice(0)), 1
        self._store.report_unknown_roles(
            "the shard has changed since an earlier release selected its validation rows, and "
            "any other row may have been trained on"
        )


class _MarkedRows(NamedTuple):
    shard: CountedSource
    withheld_hashes: NDArray[np.uint64]

    def read_batch(self, step_index: int) -> Batch:
        batch = self.shard.read_batch(step_index)
        return replace(batch, is_withheld=_find_rows(self.withheld_hashes, batch)[1])


def _count_copies(hashes: NDArray[np.uint64], batches: Iterable[Batch]) -> NDArray[np.intp]:
    matches = (_find_rows(hashes, batch) for batch in batches)
    indexes = np.concatenate([indexes[is_found] for indexes, is_found in matches])
    return np.bincount(indexes, minlength=len(hashes))


def _find_rows(
    hashes: NDArray[np.uint64], batch: Batch
) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return each row's index in the sorted `hashes`, and whether it is there."""
    rows = pack_rows(replace(batch, is_withheld=None)).view(np.uint32)
    row_hashes = rows @ generate_integers(0, rows.shape[1])
    indexes = hashes.searchsorted(row_hashes)
    return indexes, hashes.searchsorted(row_hashes, "right") > indexes
