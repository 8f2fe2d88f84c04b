"""Evaluation overall and by group. Overall metrics come from merged histograms, not from means."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import asdict

from gradmesh.arrays import FloatVector
from gradmesh.data.config import normalize_name
from gradmesh.data.key_text import normalize_keys
from gradmesh.data.reader import iterate_batches, iterate_batches_with_column
from gradmesh.data.shards import list_files
from gradmesh.data.values import ALL_BOOLEAN_ALIASES
from gradmesh.errors import InputError
from gradmesh.training.baseline import compare_with_constant
from gradmesh.training.histogram_pooling import (
    compute_ranking_ranges,
    pool_histograms,
    spread_pools,
)
from gradmesh.training.metrics import (
    CalibrationBin,
    HistogramRecord,
    Metrics,
    ScoreHistogram,
    merge_records,
)
from gradmesh.training.model_file import SavedModel, load_model
from gradmesh.training.output_file import open_output_file
from gradmesh.training.scoring import check_output_path, predict_batch

# A histogram takes up to 2.4 MB, and a column with more values may identify people.
MAX_GROUP_COUNT = 256
MISSING_GROUP_NAME = "(missing)"
_MAX_ESTIMATE_ERROR = 0.05


class GroupEvaluation(Metrics, frozen=True, kw_only=True):
    """If bins were pooled, `ranges` has the limits of each ranking metric.

    The metric itself is then None, unless an estimate is within 5% of both limits.
    """

    calibration: list[CalibrationBin]
    ranges: dict[str, tuple[float, float]] = msgspec.field(default_factory=dict)


class Evaluation(GroupEvaluation, frozen=True, kw_only=True):
    """The metrics of all rows. `groups` is empty for one input without a group column."""

    groups: dict[str, GroupEvaluation]


class _HistogramFile(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    model_checksum: str
    group_column: str | None
    groups: Annotated[dict[str, HistogramRecord], Meta(min_length=1)]


def evaluate_files(
    model_path: Path,
    data_paths: Sequence[Path],
    group_column: str | None = None,
    histogram_path: Path | None = None,
    trusted_factory: str | None = None,
    min_bin_row_count: int = 10,
) -> Evaluation:
    """Evaluate by the values of `group_column`, or else by the elements of `data_paths`.

    Args:
        histogram_path: Receives the input of `merge_histogram_files`.
        min_bin_row_count: The fewest rows in a bin or a group of that file.
    """
    model = load_model(model_path, trusted_factory)
    _check_disjoint(data_paths)
    if histogram_path is not None:
        check_output_path(histogram_path, model_path, *data_paths)
    group_column = None if group_column is None else normalize_name(group_column)
    histograms: dict[str, ScoreHistogram] = defaultdict(ScoreHistogram)
    for path in data_paths:
        has_rows = False
        for name, scores, labels in _iterate_groups(model, path, group_column):
            histograms[name].add_scores(scores, labels)
            has_rows = True
            if group_column is not None and len(histograms) > MAX_GROUP_COUNT:
                raise InputError(
                    f"{path}: column {group_column!r} has more than {MAX_GROUP_COUNT} values; "
                    "pass --by a column such as the site or the country"
                )
        if not has_rows:
            raise InputError(f"{path}: no rows to evaluate. Name data with labelled rows.")
    records = {name: histogram.create_record() for name, histogram in histograms.items()}
    if histogram_path is not None:
        if (row_count := sum(h.row_count for h in histograms.values())) < min_bin_row_count:
            raise InputError(
                f"{histogram_path}: a histogram of {row_count} rows would show their labels; "
                f"evaluate at least {min_bin_row_count} rows, or lower --min-bin-rows"
            )
        groups = pool_histograms(records, max(min_bin_row_count, 1))
        content = _HistogramFile(
            model_checksum=model.checksum, group_column=group_column, groups=groups
        )
        with open_output_file(histogram_path) as stream:
            stream.write(msgspec.json.encode(content))
    return _create_evaluation({name: [record] for name, record in records.items()}, group_column)


def merge_histogram_files(paths: Sequence[Path]) -> Evaluation:
    """Evaluate by the files' group column, or else by file."""
    _check_disjoint(paths)
    files = [_read_histogram_file(path) for path in paths]
    groups: dict[str, list[HistogramRecord]] = defaultdict(list)
    for index, (path, file) in enumerate(zip(paths, files, strict=True)):
        if file.model_checksum != files[0].model_checksum:
            raise InputError(
                f"{path} is from the model {file.model_checksum}, and {paths[0]} from "
                f"{files[0].model_checksum}; copy one model file to every site, and evaluate again"
            )
        if file.group_column != files[0].group_column:
            raise InputError(
                f"{path} has --by {file.group_column}, and {paths[0]} has --by "
                f"{files[0].group_column}; evaluate every site with the same option"
            )
        if (first_index := files.index(file)) != index:
            raise InputError(f"{path} is a copy of {paths[first_index]}; name each histogram once")
        for name, record in file.groups.items():
            groups[str(path) if file.group_column is None else name].append(record)
    return _create_evaluation(groups, files[0].group_column)


def _iterate_groups(
    model: SavedModel, path: Path, group_column: str | None
) -> Iterator[tuple[str, FloatVector, FloatVector]]:
    """Yield the name, the scores and the labels of each group in each batch."""
    if group_column is None:
        for batch in iterate_batches(path, model.encoding):
            yield str(path), predict_batch(model.trainer, model.parameters, batch), batch.labels
        return
    for batch, column in iterate_batches_with_column(path, model.encoding, group_column):
        scores = predict_batch(model.trainer, model.parameters, batch)
        names, key_indices = normalize_keys(column)
        ends = np.bincount(key_indices).cumsum()
        row_groups = np.split(np.argsort(key_indices, kind="stable"), ends[:-1])
        for name, rows in zip(names.to_pylist(), row_groups, strict=True):
            yield name or MISSING_GROUP_NAME, scores[rows], batch.labels[rows]


def _create_evaluation(
    groups: Mapping[str, Sequence[HistogramRecord]], group_column: str | None
) -> Evaluation:
    # "t" and "f" keep their names unless another file spells the same values differently.
    if group_column and groups.keys() - {"0", "1", MISSING_GROUP_NAME} <= set(ALL_BOOLEAN_ALIASES):
        merged: dict[str, list[HistogramRecord]] = defaultdict(list)
        for name, records in groups.items():
            merged[ALL_BOOLEAN_ALIASES.get(name, name)] += records
        groups = merged if len(groups) - len(merged) >= 2 else groups
    overall = _evaluate_records([record for records in groups.values() for record in records])
    compare_with_constant(overall.log_loss, overall.positive_rate, "these rows")
    names = list(groups) if len(groups) > 1 else []
    if group_column is not None:
        names = sorted(groups)
    return Evaluation(
        **asdict(overall), groups={name: _evaluate_records(groups[name]) for name in names}
    )


def _evaluate_records(records: Sequence[HistogramRecord]) -> GroupEvaluation:
    histogram = merge_records(records, spread_pools)
    metrics = asdict(histogram.compute_metrics())
    calibration, ranges = histogram.compute_calibration(), compute_ranking_ranges(records)
    for name, (low, high) in ranges.items():
        if max(metrics[name] - low, high - metrics[name]) > _MAX_ESTIMATE_ERROR * low:
            metrics[name] = None
    return GroupEvaluation(**metrics, calibration=calibration, ranges=ranges)


def _check_disjoint(paths: Sequence[Path]) -> None:
    if not paths:
        raise InputError("the list of input paths is empty; name at least one")
    seen_files: set[Path] = set()
    for path in paths:
        files = {file.resolve() for file in list_files(path)}
        if files & seen_files:
            raise InputError(f"{path} repeats a file of an earlier argument; name each file once")
        seen_files |= files


def _read_histogram_file(path: Path) -> _HistogramFile:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_HistogramFile)
    except (OSError, ValueError) as error:
        raise InputError(
            f"{path}: cannot read the histogram: {error}; name a file from `gradmesh evaluate "
            "--histogram` of this release"
        ) from None
