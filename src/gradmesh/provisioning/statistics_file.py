"""Shard statistics as a file, which a site sends to the operator instead of its rows."""

from pathlib import Path

import msgspec
from msgspec import Struct

from gradmesh.data.config import DataConfig
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.shards import list_files
from gradmesh.data.statistics import ShardStatistics, compute_statistics
from gradmesh.errors import InputError, ReadError
from gradmesh.job import load_job
from gradmesh.training.output_file import open_output_file


class _StatisticsFile(Struct):
    """`roles` are the column declarations of the [data] table that gave `statistics`."""

    roles: dict[str, str]
    statistics: ShardStatistics


def write_statistics(job_path: Path, shard_path: Path, output_path: Path) -> ShardStatistics:
    """Validate and summarize one shard under the job's [data] table."""
    if output_path.suffix != ".json":
        raise InputError(f"{output_path}: the output is JSON; give it the suffix .json")
    config = load_job(job_path).data
    statistics = compute_statistics(shard_path, config)
    content = msgspec.json.encode(_StatisticsFile(config.get_roles(), statistics))
    with open_output_file(output_path) as stream:
        stream.write(msgspec.json.format(content))
    return statistics


def find_statistics_files(directory: Path) -> list[Path]:
    """Return one file for each worker, in natural order."""
    if not (paths := list_files(directory)):
        raise InputError(f"{directory} is empty; add each worker's `gradmesh statistics` file")
    return paths


def read_statistics(
    path: Path, config: DataConfig, encoding: FeatureEncoding | None = None
) -> ShardStatistics:
    """Return the statistics in `path`, with `path` as their name in later messages.

    Args:
        encoding: That of an existing job. The statistics may also declare its keys and numbers,
            and ignore the columns that it does not use.
    """
    try:
        content = msgspec.json.decode(path.read_bytes(), type=_StatisticsFile)
    except (OSError, ValueError) as error:
        raise ReadError(
            f"{path}: cannot read the statistics: {error}; name a file from `gradmesh statistics`",
            error,
        ) from None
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
    return msgspec.structs.replace(content.statistics, path=str(path))
