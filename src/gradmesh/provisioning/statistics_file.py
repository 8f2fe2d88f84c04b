"""Shard statistics as a file, which a site sends to the operator instead of its rows."""

import logging
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradmesh.data.config import DataConfig
from gradmesh.data.distribution import Distribution, round_to_bins
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.keys import encrypt_hashes
from gradmesh.data.shards import list_files
from gradmesh.data.statistics import ShardStatistics, compute_statistics
from gradmesh.errors import InputError, ReadError
from gradmesh.job import load_job
from gradmesh.training.output_file import open_output_file

# The mean, variance and histogram of fewer values would nearly give the values themselves.
_MIN_VALUE_COUNT = 10

_logger = logging.getLogger(__name__)


class _StatisticsFile(Struct):
    """`roles` are the column declarations of the [data] table that gave `statistics`.

    `window_ages` are that table's too. A file of release 0.6.0 or earlier has None.
    """

    roles: dict[str, str]
    statistics: ShardStatistics
    hash_key_digest: str = ""
    window_ages: tuple[float, float | None] | None = None


def write_statistics(job_path: Path, shard_path: Path, output_path: Path) -> ShardStatistics:
    """Validate and summarize one shard under the job's [data] table."""
    if output_path.suffix != ".json":
        raise InputError(f"{output_path}: the output is JSON; give it the suffix .json")
    config = load_job(job_path).data
    statistics = omit_private_values(compute_statistics(shard_path, config))
    statistics = _round_rare_weights(_round_rare_values(statistics))
    if not config.hash_key and any(c.kind == "categorical" for c in statistics.columns.values()):
        _logger.warning(
            "%s: without data.hash_key, any reader of this file can confirm a guessed key",
            output_path,
        )
    content = msgspec.json.encode(
        _StatisticsFile(
            config.get_roles(), statistics, _compute_key_digest(config), config.window_ages
        )
    )
    with open_output_file(output_path) as stream:
        stream.write(msgspec.json.format(content))
    return statistics


def find_statistics_files(directory: Path) -> list[Path]:
    """Return one file for each worker, in natural order."""
    if not (paths := list_files(directory)):
        raise InputError(f"{directory} is empty; add each worker's `gradmesh statistics` file")
    return paths


def read_statistics(
    path: Path,
    config: DataConfig,
    encoding: FeatureEncoding | None = None,
    *,
    has_changed_window: bool = False,
) -> ShardStatistics:
    """Return the statistics in `path`, with `path` as their name in later messages.

    Args:
        encoding: That of an existing job. The statistics may also declare its keys and numbers,
            and ignore the columns that it does not use.
        has_changed_window: Whether `set` has changed it, so that a file must state its own.
    """
    try:
        content = msgspec.json.decode(path.read_bytes(), type=_StatisticsFile)
    except (OSError, ValueError) as error:
        raise ReadError(
            f"{path}: cannot read the statistics: {error}; name a file from `gradmesh statistics`",
            error,
        ) from None
    if content.hash_key_digest != _compute_key_digest(config):
        raise InputError(
            f"{path}: computed with another data.hash_key than the job has; run `gradmesh "
            "statistics` again with the current job file"
        )
    is_unknown = content.window_ages is None and not has_changed_window
    if config.weighting == "rows" and not is_unknown and content.window_ages != config.window_ages:
        raise InputError(
            f"{path}: its rows were not counted with the job's data.window = {config.window!r} and "
            f'data.label_delay = {config.label_delay!r}, which data.weighting = "rows" needs; put '
            "these values into the job file, and run `gradmesh statistics` again"
        )
    implied_roles = {}
    if encoding:
        implied_roles = dict.fromkeys(content.roles.keys() - encoding.get_column_names(), "ignore")
        implied_roles |= {feature.name: "categorical" for feature in encoding.categorical_features}
        implied_roles |= {feature.name: "numeric" for feature in encoding.numeric_features}
    if implied_roles | content.roles != implied_roles | config.get_roles():
        raise InputError(
            f"{path}: computed with the column roles {content.roles}, but the job has "
            f"{config.get_roles()}; run `gradmesh statistics` again with the current job file"
        )
    if content.statistics.weight_sum and not content.statistics.label_weights:
        _logger.warning(
            "%s: this file of an earlier release has no weighted label rate, which the default "
            "model.l2 and the defence need; run `gradmesh statistics` again",
            path,
        )
    return replace(content.statistics, path=str(path))


def omit_private_values(statistics: ShardStatistics) -> ShardStatistics:
    omitted = {
        name: replace(column, distribution=Distribution())
        for name, column in statistics.columns.items()
        if 0 < column.distribution.weight < _MIN_VALUE_COUNT
    }
    if omitted:
        _logger.warning(
            "%s: these columns have fewer than %d values, so only other shards set their scale: %s",
            statistics.path,
            _MIN_VALUE_COUNT,
            ", ".join(omitted),
        )
    return replace(statistics, columns=statistics.columns | omitted)


def _round_rare_values(statistics: ShardStatistics) -> ShardStatistics:
    """The moments of a column that is almost always 0 would give its other values."""
    rounded = {
        name: replace(column, distribution=round_to_bins(item))
        for name, column in statistics.columns.items()
        if 0 < (item := column.distribution).weight - item.histogram.get(0, 0) < _MIN_VALUE_COUNT
    }
    return replace(statistics, columns=statistics.columns | rounded)


def _round_rare_weights(statistics: ShardStatistics) -> ShardStatistics:
    """A weight can be an amount, so the sums of a label with few rows get two digits."""
    if (weights := statistics.label_weights) is None:
        return statistics
    counts = statistics.row_count - statistics.positive_count, statistics.positive_count

    def round_sums(sums: tuple[float, float]) -> tuple[float, float]:
        pairs = zip(sums, counts, strict=True)
        first, second = (float(f"{x:.2g}") if n < _MIN_VALUE_COUNT else x for x, n in pairs)
        return first, second

    weights = replace(
        weights, sums=round_sums(weights.sums), squared_sums=round_sums(weights.squared_sums)
    )
    return replace(statistics, label_weights=weights, weight_sum=sum(weights.sums))


def _compute_key_digest(config: DataConfig) -> str:
    if config.hash_key is None:
        return ""
    return encrypt_hashes(np.zeros(1, np.uint64), config.hash_key).tobytes().hex()
