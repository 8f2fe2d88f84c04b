"""Encoding of files into batches, in row order and in bounded memory."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from gradmesh.data import keys, values
from gradmesh.data.batch import Batch, concatenate_batches
from gradmesh.data.columns import Column, ColumnSelection
from gradmesh.data.config import DataConfig, normalize_name
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import TIMESTAMP_PERIODS_SECONDS, FeatureEncoding
from gradmesh.data.files import read_chunks, read_raw_chunks, simplify_types
from gradmesh.data.labels import parse_labels_and_weights, select_columns
from gradmesh.data.read_ahead import read_ahead
from gradmesh.data.shards import list_data_files
from gradmesh.data.sources import ALL_TIMES, TimeRange, filter_chunk


def iterate_batches(path: Path, encoding: FeatureEncoding) -> Iterator[Batch]:
    """Yield the labelled rows of the file or directory `path` in order, in non-empty batches."""
    chunks = _read_path(path, list_columns(encoding))
    return read_ahead(encode_training_chunk(chunk, encoding) for chunk in chunks)


def read_all(path: Path, encoding: FeatureEncoding) -> Batch:
    """Return all rows of `path`, which must fit in memory."""
    return concatenate_batches([_allocate_batch(encoding, 0), *iterate_batches(path, encoding)])


def encode_file(
    file: DataFile,
    encoding: FeatureEncoding,
    config: DataConfig | None = None,
    *,
    row_groups: Sequence[int] | None = None,
    times: TimeRange = ALL_TIMES,
) -> Iterator[Batch]:
    """Yield the rows of `file` in `row_groups` and `times`, as `encode_training_chunk` does."""
    selection = select_columns(list_columns(encoding, config), config)
    for chunk in read_chunks(file, selection, row_groups):
        if rows := filter_chunk(chunk, times, config):
            yield encode_training_chunk(rows, encoding, config)


def check_columns(file: DataFile, encoding: FeatureEncoding, config: DataConfig | None) -> None:
    """Raise `InputError` if `file` lacks a column of the job, also if it has only a header."""
    selection = replace(select_columns(list_columns(encoding, config), config), is_header_only=True)
    next(read_raw_chunks(file, selection), None)


def iterate_batches_with_column(
    path: Path, encoding: FeatureEncoding, column_name: str
) -> Iterator[tuple[Batch, Column]]:
    """Yield each labelled batch of `path` with its rows' values in another column."""
    name = normalize_name(column_name)
    chunks = _read_path(path, [*list_columns(encoding), name])
    return read_ahead((encode_training_chunk(chunk, encoding), chunk[name]) for chunk in chunks)


def iterate_batches_with_copies(
    path: Path, encoding: FeatureEncoding, column_names: Sequence[str] = ()
) -> Iterator[tuple[Batch, list[Column]]]:
    """Yield the rows that `predict` scores, with `column_names` as the file stores them."""
    feature_names = encoding.get_column_names()
    names = [normalize_name(name) for name in column_names]
    chunks = read_ahead(
        (simplify_types({name: chunk[name] for name in feature_names}), chunk)
        for chunk in _read_raw_path(path, [*feature_names, *names], is_verbatim=True)
    )
    return read_ahead(
        (_encode_features(features, encoding), [chunk[name] for name in names])
        for features, chunk in chunks
    )


def list_columns(encoding: FeatureEncoding, config: DataConfig | None = None) -> list[str]:
    """Return the columns that `encode_training_chunk` needs."""
    names = config.list_row_columns() if config else [normalize_name(encoding.label)]
    return list(dict.fromkeys(encoding.get_column_names() + names))


def _read_path(path: Path, names: list[str]) -> Iterator[dict[str, Column]]:
    return read_ahead(map(simplify_types, _read_raw_path(path, names)))


def _read_raw_path(
    path: Path, names: list[str], *, is_verbatim: bool = False
) -> Iterator[dict[str, Column]]:
    """Read the files in the order of PyArrow and pandas: by the code points of their paths."""
    selection = ColumnSelection(dict.fromkeys(names), is_verbatim=is_verbatim)
    files = sorted(list_data_files(path), key=lambda file: file.name)
    return (
        chunk
        for file in files
        for chunk in read_raw_chunks(file, replace(selection, has_later_file=file is not files[-1]))
    )


def encode_training_chunk(
    chunk: dict[str, Column], encoding: FeatureEncoding, config: DataConfig | None = None
) -> Batch:
    """The labels and the weights are those of `parse_labels_and_weights`."""
    config = config or DataConfig(shards=(), label=encoding.label)
    labels, weights = parse_labels_and_weights(chunk, config)
    if config.time_column:
        values.parse_row_times(chunk[normalize_name(config.time_column)])
    return replace(_encode_features(chunk, encoding), labels=labels, weights=weights)


def _encode_features(chunk: dict[str, Column], encoding: FeatureEncoding) -> Batch:
    batch = _allocate_batch(encoding, len(next(iter(chunk.values())).values))
    for index, inputs in enumerate(_encode_numeric_inputs(chunk, encoding)):
        batch.numeric[:, index] = inputs
    offsets = encoding.list_bucket_offsets()
    for index, feature in enumerate(encoding.categorical_features):
        buckets = keys.encode_keys(chunk[feature.name], feature, encoding.format_version)
        batch.categorical[:, index] = buckets + offsets[index]
    return batch


def _allocate_batch(encoding: FeatureEncoding, row_count: int) -> Batch:
    return Batch(
        np.empty((row_count, encoding.numeric_count), np.float32),
        np.empty((row_count, encoding.categorical_count), np.int32),
        np.empty(0, np.float32),
    )


def _encode_numeric_inputs(
    chunk: dict[str, Column], encoding: FeatureEncoding
) -> Iterator[NDArray[np.floating | np.bool_]]:
    for feature in encoding.numeric_features:
        numbers = values.parse_numbers(chunk[feature.name])
        is_null = np.isnan(numbers)
        if feature.asinh_scale is not None:
            numbers = np.arcsinh(numbers / feature.asinh_scale)
        numbers = (numbers - feature.center) / feature.scale
        if encoding.clip_limit is not None:
            np.clip(numbers, -encoding.clip_limit, encoding.clip_limit, out=numbers)
        numbers[is_null] = feature.null_value
        yield numbers
        if feature.has_null_indicator:
            yield is_null
    for timestamp in encoding.timestamp_features:
        seconds = values.parse_timestamps(chunk[timestamp.name])
        is_null = np.isnan(seconds)
        for period in TIMESTAMP_PERIODS_SECONDS:
            cycles = seconds / period
            angles = (2 * np.pi * (cycles - np.floor(cycles))).astype(np.float32)
            yield np.where(is_null, 0, np.sin(angles))
            yield np.where(is_null, 0, np.cos(angles))
        if timestamp.has_null_indicator:
            yield is_null
