"""Tells a file whose rows were replaced from one that has late labels, or new or expired rows."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from gradmesh.data.config import DataConfig, normalize_name
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.files import read_chunks
from gradmesh.data.labels import parse_labels_and_weights, select_columns
from gradmesh.data.memo import Memo
from gradmesh.data.reader import list_columns
from gradmesh.data.row_identity import Hashes
from gradmesh.data.row_roles import hash_features
from gradmesh.data.time_window import select_window_rows
from gradmesh.data.values import parse_row_times
from gradmesh.errors import InputError

# The time of each row, by its hash.
TimedRows = dict[int, float]

_SAMPLE_ROW_COUNT = 16


def sample_due_rows(
    files: Sequence[DataFile], file_count: int, encoding: FeatureEncoding, config: DataConfig
) -> dict[str, TimedRows]:
    """Sample the first chunk of the last `file_count` files that have rows with final labels."""
    samples, stop = {}, math.inf
    if config.label_delay:
        window_rows = select_window_rows(files, config, Memo())
        files, stop = window_rows.list_files(), window_rows.times.stop
    for file in files[-file_count:]:
        for hashes, times in islice(_hash_labelled_rows(file, encoding, config), 1):
            indexes = np.flatnonzero(times < stop)
            # A few corrected labels would be most of a smaller sample.
            if step := len(indexes) // _SAMPLE_ROW_COUNT:
                indexes = indexes[::step][:_SAMPLE_ROW_COUNT]
                samples[file.name] = {int(hashes[index]): float(times[index]) for index in indexes}
    return samples


def find_replaced_files(
    samples: Mapping[str, TimedRows],
    files: Iterable[DataFile],
    encoding: FeatureEncoding,
    config: DataConfig,
) -> list[str]:
    """Return the names of those that still span the times of most sampled rows, but lack them.

    A rewrite can move rows to another file, so all `files` are read before one counts. Rows before
    the window do not count.
    """
    missing, by_name = dict[str, set[int]](), {file.name: file for file in files}
    for name in samples.keys() & by_name.keys():
        rows, start, stop = dict(samples[name]), math.inf, -math.inf
        for hashes, times in _hash_labelled_rows(by_name[name], encoding, config):
            start, stop = times.min(initial=start), times.max(initial=stop)
            rows = {key: rows[key] for key in _omit_hashes(rows, hashes)}
            if 2 * len(rows) <= len(samples[name]):
                break
        missing[name] = {key for key, time in rows.items() if start <= time <= stop}

    def list_replaced_names() -> list[str]:
        return sorted(name for name in missing if 2 * len(missing[name]) > len(samples[name]))

    if list_replaced_names():
        with suppress(InputError):
            start = select_window_rows(list(by_name.values()), config, Memo()).times.start
            missing = {n: {k for k in missing[n] if samples[n][k] >= start} for n in missing}
    for file in by_name.values():
        if not (names := list_replaced_names()):
            return []
        for hashes, _ in _hash_labelled_rows(file, encoding, config):
            missing |= {name: _omit_hashes(missing[name], hashes) for name in names}
    return list_replaced_names()


def _omit_hashes(hashes: Iterable[int], others: Hashes) -> set[int]:
    values = np.fromiter(hashes, np.uint64)
    return set(values[~np.isin(values, others)].tolist())


def _hash_labelled_rows(
    file: DataFile, encoding: FeatureEncoding, config: DataConfig
) -> Iterator[tuple[Hashes, NDArray[np.float64]]]:
    # Its worker reports an invalid file, if that is within the window.
    with suppress(InputError):
        for chunk in read_chunks(file, select_columns(list_columns(encoding, config), config)):
            labels, _ = parse_labels_and_weights(chunk, config)
            times = parse_row_times(chunk[normalize_name(config.time_column or "")])
            hashes = hash_features(chunk, encoding) + (labels == 1) + times.view(np.uint64)
            yield hashes[~np.isnan(labels)], times[~np.isnan(labels)]
