"""Statistics that each site computes on its shard, in one pass that also validates it."""

import logging
import math
import os
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from gradmesh.data.children import run_in_children
from gradmesh.data.column_names import is_row_name
from gradmesh.data.columns import ColumnSelection
from gradmesh.data.config import DataConfig, normalize_name
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import ENCODING_VERSION, EncodingVersion
from gradmesh.data.key_text import normalize_keys
from gradmesh.data.memo import Memo
from gradmesh.data.profiling import ColumnKind, ColumnProfiler, ColumnStatistics
from gradmesh.data.row_identity import RowSample, sample_rows
from gradmesh.data.shard_fingerprint import (
    ShardFingerprint,
    compute_content_digest,
    compute_shard_fingerprint,
)
from gradmesh.data.shard_id import ShardLocation, locate_shard
from gradmesh.data.shards import list_data_files
from gradmesh.data.sources import sample_sources
from gradmesh.data.time_window import read_source_chunks, select_window_rows
from gradmesh.data.values import parse_labels, parse_weights
from gradmesh.errors import InputError

_logger = logging.getLogger(__name__)


class LabelWeights(msgspec.Struct, frozen=True):
    """The sums of `data.weight_column` and of its square, each for the labels 0 and 1.

    Attributes:
        max_positive_weight: The largest weight of a positive row, rounded up to a power of 2.
    """

    sums: tuple[float, float]
    squared_sums: tuple[float, float]
    max_positive_weight: float = 0.0


class ShardStatistics(msgspec.Struct, frozen=True, kw_only=True):
    """Aggregates of one shard. Their size does not depend on `row_count`.

    Attributes:
        sampled_row_count: If set, `columns` count only this many rows, and the other counts are
            estimates from those.
        label_weights: None without `data.weight_column`, and in files of 0.6.0 and earlier.
        content_digest: See `compute_content_digest`, or "unread" if a column identifies the rows.
            Files of 0.6.0 and earlier have none.
    """

    format_version: EncodingVersion = ENCODING_VERSION
    path: str
    row_count: int
    positive_count: int
    columns: dict[str, ColumnStatistics]
    fingerprint: ShardFingerprint = ()
    location: ShardLocation = ShardLocation()
    sample: RowSample = RowSample()
    weight_sum: float = 0.0
    sampled_row_count: int | None = None
    label_weights: LabelWeights | None = None
    content_digest: str = ""

    @property
    def positive_rate(self) -> float:
        """The weighted mean label."""
        if self.label_weights is None:
            return self.positive_count / self.row_count
        return self.label_weights.sums[1] / sum(self.label_weights.sums)

    def compute_label_variances(self, job_rate: float) -> tuple[float, float]:
        """Return the mean square of one row's weight times its label's difference from `job_rate`.

        The weights have the mean 1. The second value is that for equal weights and the same rate.
        """
        squares, rate = (job_rate**2, (1 - job_rate) ** 2), self.positive_rate
        unweighted = (1 - rate) * squares[0] + rate * squares[1]
        if (weights := self.label_weights) is None:
            return unweighted, unweighted
        total = float(np.dot(weights.squared_sums, squares))
        return self.row_count * total / sum(weights.sums) ** 2, unweighted

    @property
    def profiled_row_count(self) -> int:
        """The rows that `columns` count."""
        return self.sampled_row_count or self.row_count

    def compute_row_weight(self, config: DataConfig) -> float:
        """Return the relative weight in the objective of one row that `columns` count."""
        return (1 if config.weighting == "workers" else self.row_count) / self.profiled_row_count


def compute_statistics(
    path: Path,
    config: DataConfig,
    *,
    allows_merged_keys: bool = False,
    column_names: Collection[str] | None = None,
) -> ShardStatistics:
    """Validate and summarize the rows that the shard at `path` is trained on, in one pass.

    Args:
        allows_merged_keys: Accept keys such as 1.1 and 1.10 in one file, which encode as one key.
        column_names: Of the undeclared columns, read only these.
    """
    roles, id_column = config.get_roles(), normalize_name(config.id_column or "")
    unused_names = {name for name, role in roles.items() if role == "ignore"}
    unused_names -= {id_column} - {""}
    time_name = normalize_name(config.time_column or "")
    selection = ColumnSelection(
        required=dict.fromkeys(
            [*(name for name in roles if name not in unused_names), *config.list_row_columns()]
        ),
        is_optional=lambda name: (
            name not in roles and (column_names is None or name in column_names)
        ),
    )
    profilers: dict[str, ColumnProfiler] = {}
    files_with_rows: dict[str, DataFile] = {}
    row_count, positive_count, weight_sums, max_weight = 0, 0, np.zeros((2, 2)), 0.0
    window_rows = select_window_rows(list_data_files(path), config, Memo())
    if window_rows.problems:
        raise InputError(window_rows.problems[0])
    sources, scale = sample_sources(window_rows.sources)
    if scale > 1:
        _logger.warning(
            "%s: the shard is large, so only 1 in %.0f rows is checked now", path, scale
        )
    for source in sources:
        file = source.file
        for chunk in read_source_chunks(source, selection, config):
            labels = parse_labels(chunk.pop(normalize_name(config.label)))
            if config.weight_column:
                weights = parse_weights(chunk.pop(normalize_name(config.weight_column)))
                powers = weights.astype(float), np.square(weights, dtype=float)
                weight_sums += [np.bincount(labels.astype(int), power, 2) for power in powers]
                max_weight = float(weights[labels > 0].max(initial=max_weight))
            if id_column and roles[id_column] in ("id_column", "ignore"):
                normalize_keys(chunk.pop(id_column))
            if time_name in unused_names:
                chunk.pop(time_name, None)
            if row_count == 0:
                first_file = file
                profilers = {
                    name: ColumnProfiler(
                        roles.get(name),
                        selection.spellings.get(name, name),
                        allows_merged_keys=allows_merged_keys,
                        hash_key=config.hash_key,
                    )
                    for name in chunk
                }
            if differing_names := chunk.keys() ^ profilers.keys():
                raise build_schema_error(min(differing_names), str(first_file), str(file))
            for name, column in chunk.items():
                profilers[name].add_chunk(column)
            files_with_rows[file.name] = file
            row_count += len(labels)
            positive_count += int(labels.sum())
    if problems := window_rows.add_row_count(round(scale * row_count)).problems:
        raise InputError(problems[0])
    sums, squared_sums = map(tuple, (scale * weight_sums).tolist())
    if config.weight_column and row_count and not any(sums):
        raise InputError(
            f"{path}: column {config.weight_column!r} is 0 in every row; correct data.weight_column"
        )
    max_weight = max_weight and 2.0 ** math.ceil(math.log2(max_weight))
    columns = {
        name: profilers[name].build_statistics(f"{path}: column {name!r}", config.bucket_limit)
        for name in sorted(profilers)
    }
    sample = sample_rows(sources, config, list_column_kinds(columns))
    is_identified = id_column or any(map(is_row_name, sample.identifying_columns))
    return ShardStatistics(
        path=str(path),
        row_count=round(scale * row_count),
        positive_count=round(scale * positive_count),
        weight_sum=sum(sums),
        label_weights=LabelWeights(sums, squared_sums, max_weight) if any(sums) else None,
        sampled_row_count=row_count if scale > 1 else None,
        columns=columns,
        sample=sample,
        fingerprint=compute_shard_fingerprint(list(files_with_rows.values())),
        location=locate_shard(path),
        content_digest="unread"
        if is_identified
        else compute_content_digest(window_rows.list_files()),
    )


def list_column_kinds(columns: Mapping[str, ColumnStatistics]) -> dict[str, ColumnKind]:
    return {name: column.kind for name, column in columns.items() if column.kind != "empty"}


def compute_statistics_in_children(
    paths: Sequence[Path], config: DataConfig
) -> list[ShardStatistics]:
    """As `compute_statistics` for each of `paths`, with one forked process for each core."""
    count = min(len(paths), len(os.sched_getaffinity(0)))
    groups = [paths[offset::count] for offset in range(count)]

    def encode_group(group: Sequence[Path]) -> bytes:
        return msgspec.msgpack.encode([compute_statistics(path, config) for path in group])

    results = run_in_children([partial(encode_group, group) for group in groups])
    computed: dict[Path, ShardStatistics] = {}
    for group, result in zip(groups, results, strict=True):
        if result:
            decoded = msgspec.msgpack.decode(result, type=list[ShardStatistics])
            computed.update(zip(group, decoded, strict=True))
    return [computed.get(path) or compute_statistics(path, config) for path in paths]


def build_schema_error(name: str, first_path: str, second_path: str) -> InputError:
    return InputError(
        f"column {name!r} is in only one of {first_path} and {second_path}; "
        "add it to every file, or add it to data.ignore"
    )
