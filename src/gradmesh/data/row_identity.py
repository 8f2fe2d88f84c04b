"""What identifies a row: a column, all of its values, or only its number in its file."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.data import keys, values
from gradmesh.data.column_names import is_identifier_name, is_key_name, is_row_name
from gradmesh.data.columns import Column, ColumnSelection
from gradmesh.data.config import DataConfig, RowIdentity, normalize_name
from gradmesh.data.encoding import ENCODING_VERSION, EncodingVersion, FeatureEncoding
from gradmesh.data.key_text import normalize_keys
from gradmesh.data.profiling import ColumnKind
from gradmesh.data.row_sketches import RowSketch, create_row_sketch
from gradmesh.data.sources import Source
from gradmesh.data.time_window import read_source_chunks
from gradmesh.errors import InputError, ReadError
from gradmesh.kernels.hashing import mix_integers

Hashes = NDArray[np.uint64]

_SAMPLE_ROW_COUNT = 1 << 17
# An identifier has this many values, and distinguishes this part of the distinct rows.
_MIN_IDENTIFIER_COUNT = 100
_MIN_IDENTIFIED_FRACTION = 0.98
# A timestamp stays a feature, and the few rows of one second can share a role.
_MIN_TIMESTAMP_FRACTION = 0.5
# Fewer equal rows than this part of a shard hardly change a validation loss.
_MIN_EQUAL_FRACTION = 0.05
# Rows do not recur by chance if this many columns have this many values in their first rows.
_MIN_VARIED_COLUMN_COUNT, _MIN_VARIED_VALUE_COUNT, _VARIED_ROW_COUNT = 2, 100, 200
# A correction of the row changes such a timestamp.
_UPDATE_TIME_NAME = re.compile("updat|modif|changed|edited")


class RowSample(Struct, frozen=True, omit_defaults=True):
    """Aggregates of the first rows of a shard.

    Attributes:
        equal_fraction: The part of the rows that equal an earlier one.
        identifying_columns: Those in which rows have equal values only if they are equal.
        has_time_of_day: Whether any timestamp is more than a date.
        sketch: Empty if separate events can have equal rows.
        is_prefix: Whether the shard has several files, and rows beyond the sample. Its first file
            may be one that all sites have, so `sketch` does not stand for the others.
    """

    equal_fraction: float = 0.0
    distinct_row_count: int = 0
    identifying_columns: tuple[str, ...] = ()
    has_time_of_day: bool = False
    sketch: RowSketch = ()
    is_prefix: bool = False

    @property
    def has_equal_rows(self) -> bool:
        return self.equal_fraction >= _MIN_EQUAL_FRACTION


def hash_values(
    column: Column, kind: ColumnKind, version: EncodingVersion = ENCODING_VERSION
) -> Hashes:
    """Equal values have equal hashes in every file format and type. A null has `keys.NULL_HASH`."""
    if kind == "timestamp":
        numbers = values.parse_timestamps(column)
    elif kind == "numeric":
        # The addition turns -0.0 into 0.0.
        numbers = values.parse_numbers(column).astype(np.float32) + np.float64(0)
    else:
        text, indexes = normalize_keys(column, version)
        return keys.hash_keys(text)[indexes]
    return np.where(np.isnan(numbers), keys.NULL_HASH, numbers.view(np.uint64))


def sample_rows(
    sources: Sequence[Source], config: DataConfig, kinds: Mapping[str, ColumnKind]
) -> RowSample:
    """Compare the rows in the columns of `kinds`, and in the ignored ones with a key's name."""
    kinds = {**kinds, normalize_name(config.label): "boolean"}
    ignored = {normalize_name(n) for n in config.ignore if is_key_name(n) or is_identifier_name(n)}

    def read_rows(optional_names: Collection[str]) -> Iterator[dict[str, Column]]:
        required = dict.fromkeys([*kinds, *config.list_row_columns()])
        for source in sources:
            selection = ColumnSelection(required, optional_names.__contains__)
            for chunk in read_source_chunks(source, selection, config):
                yield {
                    n: column for n, column in chunk.items() if n in kinds or n in optional_names
                }

    has_several_files = len({source.file for source in sources}) > 1
    sample_columns = partial(
        _sample_columns, kinds=kinds, hash_key=config.hash_key, has_several_files=has_several_files
    )
    try:
        return sample_columns(read_rows(ignored))
    except InputError as error:
        if isinstance(error, ReadError) or not ignored:
            raise
        # An ignored column may have any content.
        return sample_columns(read_rows(()))


def find_named_identifiers(samples: Sequence[RowSample]) -> list[str]:
    """Return the columns that identify rows by their name and values, even if rows are duplicated.

    Without equal rows, a column such as `id` may identify an entity that recurs after the sample.
    """
    has_equal_rows = any(sample.equal_fraction for sample in samples)
    names = filter(is_identifier_name, _find_identifying_columns(samples))
    return [name for name in names if has_equal_rows or is_row_name(name)]


def is_update_time(name: str) -> bool:
    return bool(_UPDATE_TIME_NAME.search(name))


def choose_identity(
    samples: Sequence[RowSample],
    config: DataConfig,
    encoding: FeatureEncoding,
    unique_keys: Collection[str],
) -> RowIdentity:
    """`unique_keys` are the columns that are no features because their keys never repeat."""
    timestamps = [feature.name for feature in encoding.timestamp_features]
    time_name = normalize_name(config.time_column or "")
    timestamps.sort(key=lambda name: (is_update_time(name), name != time_name))
    # Equal rows of one day can be separate events.
    uses_values = bool(timestamps) and all(
        sample.has_time_of_day or not sample.has_equal_rows for sample in samples
    )
    if config.id_column is not None:
        return RowIdentity(
            normalize_name(config.id_column), True, uses_values, has_common_fraction=True
        )
    roles, columns = config.get_roles(), _find_identifying_columns(samples)
    unused = [name for name in columns if name not in encoding.get_column_names()]
    candidates = [
        *filter(is_identifier_name, unused),
        *sorted(unique_keys),
        *(name for name in unused if name in roles and not any(s.has_equal_rows for s in samples)),
        # Unlike all values together, a timestamp survives the edit of another column.
        *(name for name in timestamps if name in columns and uses_values),
    ]
    return RowIdentity(next(iter(candidates), None), False, uses_values, has_common_fraction=True)


def _find_identifying_columns(samples: Sequence[RowSample]) -> list[str]:
    if max(sample.distinct_row_count for sample in samples) < _MIN_IDENTIFIER_COUNT:
        return []
    return sorted(set.intersection(*(set(sample.identifying_columns) for sample in samples)))


def _sample_columns(
    chunks: Iterator[dict[str, Column]],
    kinds: Mapping[str, ColumnKind],
    hash_key: str | None,
    *,
    has_several_files: bool,
) -> RowSample:
    row_hashes, column_hashes = list[Hashes](), defaultdict[str, list[Hashes]](list)
    row_count, varied_count, has_time_of_day = 0, 0, False
    for chunk in chunks:
        size = min(len(next(iter(chunk.values())).values), _SAMPLE_ROW_COUNT - row_count)
        row_hashes.append(np.zeros(size, np.uint64))
        for name in sorted(chunk):
            column = replace(chunk[name], values=chunk[name].values[:size])
            hashes = hash_values(column, kind := kinds.get(name, "categorical"))
            row_hashes[-1] = mix_integers(row_hashes[-1] + hashes)
            if not row_count:
                varied_count += (
                    len(np.unique(hashes[:_VARIED_ROW_COUNT])) >= _MIN_VARIED_VALUE_COUNT
                )
            if kind == "timestamp":
                has_time_of_day |= bool((values.parse_timestamps(column) % 86_400 > 0).any())
            if kind == "timestamp" or name not in kinds or is_identifier_name(name):
                column_hashes[name].append(hashes[hashes != keys.NULL_HASH])
        if (row_count := row_count + size) == _SAMPLE_ROW_COUNT:
            break
    if not row_count:
        return RowSample()
    distinct_count = _count_distinct(row_hashes)
    names = (
        name
        for name, parts in column_hashes.items()
        if _count_distinct(parts) / distinct_count
        >= (_MIN_TIMESTAMP_FRACTION if kinds.get(name) == "timestamp" else _MIN_IDENTIFIED_FRACTION)
    )
    equal_fraction = 1 - distinct_count / row_count
    has_sketch = varied_count >= _MIN_VARIED_COLUMN_COUNT and equal_fraction < _MIN_EQUAL_FRACTION
    sketch = create_row_sketch(np.concatenate(row_hashes), hash_key) if has_sketch else ()
    is_prefix = has_several_files and row_count == _SAMPLE_ROW_COUNT
    return RowSample(
        equal_fraction, distinct_count, tuple(names), has_time_of_day, sketch, is_prefix
    )


def _count_distinct(parts: Sequence[Hashes]) -> int:
    hashes = np.sort(np.concatenate(parts))
    return int(np.count_nonzero(np.diff(hashes))) + bool(len(hashes))
