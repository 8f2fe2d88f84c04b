"""Whether a row is withheld for validation, as a function of its identity and of no state.

Stored jobs depend on this function. journal/validation-roles.md compares the alternatives.
"""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import cache, partial

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.data import keys
from gradmesh.data.batch import Batch
from gradmesh.data.columns import Column, ColumnSelection
from gradmesh.data.config import DataConfig, RowIdentity, normalize_name
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.files import is_parquet, read_chunks
from gradmesh.data.labels import parse_labels_and_weights, select_columns
from gradmesh.data.profiling import ColumnKind
from gradmesh.data.reader import encode_training_chunk, list_columns
from gradmesh.data.row_identity import Hashes, hash_values, is_update_time
from gradmesh.data.sources import ALL_TIMES, Source, TimeRange, count_group_rows, filter_chunk
from gradmesh.data.time_window import read_source_chunks
from gradmesh.data.values import parse_timestamps
from gradmesh.kernels.hashing import generate_integers, mix_integers

_Chunk = dict[str, Column]


class RowRoles(Struct, frozen=True):
    """Withholds `fraction` of the rows, which `seed` selects."""

    identity: RowIdentity
    fraction: float
    seed: int = 0

    def encode_file(
        self,
        file: DataFile,
        encoding: FeatureEncoding,
        config: DataConfig | None = None,
        *,
        row_groups: Sequence[int] | None = None,
        times: TimeRange = ALL_TIMES,
    ) -> Iterator[Batch]:
        """As `reader.encode_file`, with `Batch.is_withheld`."""
        id_column = self.identity.id_column
        names = list_columns(encoding, config)
        if id_column and self.identity.is_required:
            names.append(id_column)
        config = config or DataConfig(shards=(), label=encoding.label)
        numbering = _RowNumbering(self, encoding, file, row_groups)
        has_identity = cache(partial(self.has_identity, file, encoding))
        for chunk in read_chunks(file, select_columns(names, config, id_column), row_groups):
            hashes = np.full(len(next(iter(chunk.values())).values), keys.NULL_HASH, np.uint64)
            if id_column in chunk:
                hashes = _hash_identifiers(chunk[id_column], encoding)
            has_id = hashes != keys.NULL_HASH
            is_withheld = self._select_hashes(hashes) & has_id
            # Among identified rows, the others are trained on: a rewrite would renumber them.
            if not (has_id.all() or self.identity.uses_values or (id_column and has_identity())):
                labels, _ = parse_labels_and_weights(chunk, config)
                is_withheld |= numbering.select_rows(chunk, labels) & ~has_id
            if not (rows := filter_chunk(chunk, times, config)):
                continue
            batch = encode_training_chunk(rows, encoding, config)
            if (indexes := next(iter(rows.values())).row_indexes) is not None:
                is_withheld, has_id = is_withheld[indexes], has_id[indexes]
            if self.identity.uses_values and not has_id.all():
                is_withheld |= self._select_hashes(hash_features(rows, encoding)) & ~has_id
            yield replace(batch, is_withheld=is_withheld)

    def has_identity(self, file: DataFile, encoding: FeatureEncoding) -> bool:
        """Return whether the rows of `file` have the roles that they had in other files."""
        if (id_column := self.identity.id_column) is None:
            return self.identity.uses_values
        selection = ColumnSelection(encoding.get_column_names()[:1], lambda name: name == id_column)
        chunk = next(read_chunks(file, selection), None)
        if chunk is None or id_column not in chunk:
            return chunk is None
        return bool((_hash_identifiers(chunk[id_column], encoding) != keys.NULL_HASH).any())

    def hash_withheld_rows(
        self, source: Source, encoding: FeatureEncoding, config: DataConfig
    ) -> Iterator[Hashes]:
        """Yield `hash_encoded_rows` and the bits of the times, for withheld rows with a time."""
        names = list_event_times(encoding, config)
        selection = ColumnSelection(dict.fromkeys([*list_columns(encoding, config), *names]))
        for chunk in read_source_chunks(source, selection, config):
            times = np.column_stack([parse_timestamps(chunk[name]) for name in names])
            times[is_null := np.isnan(times)] = np.nan
            hashes = hash_encoded_rows(encode_training_chunk(chunk, encoding, config))
            is_withheld = self._select_hashes(hash_features(chunk, encoding))
            yield np.column_stack([hashes, times.view(np.uint64)])[is_withheld & ~is_null.all(1)]

    def _select_hashes(self, hashes: Hashes) -> NDArray[np.bool_]:
        draws = mix_integers(hashes ^ generate_integers(self.seed, 1))
        return draws < np.uint64(self.fraction * 2**64)


class _RowNumbering:
    """Withholds one random row in each `1 / fraction` consecutive rows of a label.

    The numbers restart in each row group, because a large shard reads only some of a file's. The
    group's first row seeds the choice, so that it survives a renaming and differs between files.
    """

    def __init__(
        self,
        roles: RowRoles,
        encoding: FeatureEncoding,
        file: DataFile,
        row_groups: Sequence[int] | None,
    ) -> None:
        self._roles = roles
        self._encoding = encoding
        self._file = file
        self._row_groups = row_groups
        self._group_starts: NDArray[np.intp] | None = None
        self._seed = 0
        self._label_counts = [0, 0]

    def select_rows(self, chunk: _Chunk, labels: NDArray[np.float32]) -> NDArray[np.bool_]:
        """Call this with consecutive chunks."""
        starts = self._get_group_starts() - next(iter(chunk.values())).row_offset
        starts = starts[(starts >= 0) & (starts < len(labels))]
        seeds = dict(zip(starts.tolist(), self._hash_rows(chunk, starts), strict=True))
        is_withheld = np.zeros(len(labels), np.bool_)
        for start, stop in itertools.pairwise(sorted({0, *seeds, len(labels)})):
            if start in seeds:
                self._seed, self._label_counts = seeds[start], [0, 0]
            for label in (0, 1):
                indexes = start + np.flatnonzero(labels[start:stop] == label)
                is_withheld[indexes[self._select_offsets(label, len(indexes))]] = True
        return is_withheld

    def _get_group_starts(self) -> NDArray[np.intp]:
        if self._group_starts is None:
            counts = count_group_rows(self._file) if is_parquet(self._file.path) else []
            if self._row_groups is not None:
                counts = [counts[index] for index in self._row_groups if index < len(counts)]
            self._group_starts = np.unique(np.cumsum([0, *counts]))
        return self._group_starts

    def _hash_rows(self, chunk: _Chunk, indexes: NDArray[np.intp]) -> list[int]:
        if not len(indexes):
            return []
        rows = {name: replace(c, values=c.values.take(indexes)) for name, c in chunk.items()}
        return list(map(int, hash_features(rows, self._encoding)))

    def _select_offsets(self, label: int, row_count: int) -> NDArray[np.intp]:
        """Return which of the next `row_count` rows with `label` are withheld."""
        fraction, start = self._roles.fraction, self._label_counts[label]
        self._label_counts[label] = stop = start + row_count
        blocks = np.arange(int(start * fraction), int(stop * fraction) + 1, dtype=np.uint64)
        salt = generate_integers(self._seed + 2 * self._roles.seed + label, 1)
        numbers = ((blocks + mix_integers(blocks + salt) / 2.0**64) / fraction).astype(np.intp)
        return np.asarray(numbers[(numbers >= start) & (numbers < stop)] - start)


def list_event_times(encoding: FeatureEncoding, config: DataConfig) -> list[str]:
    """Without `config.time_column`, any timestamp may be that of the event, so all count."""
    if config.time_column:
        return [normalize_name(config.time_column)]
    names = [feature.name for feature in encoding.timestamp_features]
    return [name for name in names if not is_update_time(name)] or names


def hash_encoded_rows(rows: Batch) -> Hashes:
    """The label and the weight are omitted."""
    words = np.hstack([rows.numeric.view(np.uint32), rows.categorical.view(np.uint32)])
    return np.asarray(words @ generate_integers(0, words.shape[1]))


def _hash_identifiers(column: Column, encoding: FeatureEncoding) -> Hashes:
    return hash_values(
        column, _list_kinds(encoding).get(column.name, "categorical"), encoding.format_version
    )


def hash_features(chunk: _Chunk, encoding: FeatureEncoding) -> Hashes:
    """The label is omitted, so that its correction changes no role."""
    hashes = np.zeros(len(next(iter(chunk.values())).values), np.uint64)
    for name, kind in _list_kinds(encoding).items():
        hashes = mix_integers(hashes + hash_values(chunk[name], kind, encoding.format_version))
    return hashes


def _list_kinds(encoding: FeatureEncoding) -> dict[str, ColumnKind]:
    kinds: dict[str, ColumnKind] = {f.name: "numeric" for f in encoding.numeric_features}
    kinds.update((feature.name, "timestamp") for feature in encoding.timestamp_features)
    kinds.update((feature.name, "categorical") for feature in encoding.categorical_features)
    return kinds
