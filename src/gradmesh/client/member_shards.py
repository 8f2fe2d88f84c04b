"""Describes and checks the shard of a member that is added or updated."""

from functools import partial
from pathlib import Path

from msgspec.structs import replace

from gradmesh.client.cluster import Cluster
from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.merged_statistics import CLIP_LIMIT
from gradmesh.data.reader import encode_file
from gradmesh.data.shard_fingerprint import compute_shard_fingerprint, find_digests
from gradmesh.data.shards import find_shared_path, list_data_files
from gradmesh.data.statistics import ShardStatistics, compute_statistics
from gradmesh.errors import InputError
from gradmesh.paths import path_exists
from gradmesh.provisioning.shard_identity import compute_row_digest
from gradmesh.provisioning.statistics_file import read_statistics

UNKNOWN_SHARD = ShardStatistics(path="", row_count=0, positive_count=0, columns={})


def describe_shard(
    cluster: Cluster, index: int, data_path: Path | None, statistics_path: Path | None
) -> ShardStatistics:
    """Return the statistics of an added worker's shard. They have no rows if it is unknown."""
    manifest = cluster.kit.manifest
    if data_path is not None:
        if cluster.run is not None:
            _check_shard_is_new(cluster, cluster.run, index, data_path)
        encode = partial(encode_file, encoding=manifest.encoding, config=manifest.job.data)
        if sum(len(batch.labels) for file in list_data_files(data_path) for batch in encode(file)):
            return compute_shard_statistics(cluster, data_path)
    elif cluster.run is not None:
        raise InputError("--data is missing; a run needs the path of the new worker's shard")
    elif statistics_path is not None:
        shard = read_statistics(statistics_path, manifest.job.data, manifest.encoding)
        if shard.row_count and (
            names := manifest.encoding.get_column_names() - shard.columns.keys()
        ):
            raise InputError(
                f"{statistics_path}: the shard lacks the job's column {min(names)!r}; add it, and "
                "run `gradmesh statistics` again"
            )
        return shard
    elif manifest.job.data.weighting == "rows":
        raise InputError('data.weighting = "rows" needs a row count; pass --statistics or --data')
    return UNKNOWN_SHARD


def compute_shard_statistics(cluster: Cluster, path: Path) -> ShardStatistics:
    """A manifest without `row_digests` is from a release that accepted more kinds of values."""
    manifest = cluster.kit.manifest
    if any(manifest.row_digests):
        return compute_statistics(path, manifest.job.data)
    numeric_names = tuple(feature.name for feature in manifest.encoding.numeric_features)
    key_names = tuple(feature.name for feature in manifest.encoding.categorical_features)
    config, names = (
        replace(manifest.job.data, categorical=key_names, numeric=numeric_names),
        manifest.encoding.get_column_names(),
    )
    return compute_statistics(path, config, allows_merged_keys=True, column_names=names)


def _check_shard_is_new(
    cluster: Cluster, run: RunDirectory, own_index: int, data_path: Path
) -> None:
    label = cluster.kit.manifest.job.data.label
    for index in cluster.membership.members.keys() - {own_index}:
        if run.find_shard(index).resolve() == data_path.resolve():
            raise InputError(f"--data: {data_path} is the shard of worker {index}; name a new one")
        if shared_path := find_shared_path([run.find_shard(index), data_path], label):
            raise InputError(
                f"--data: {shared_path} is also in the shard of worker {index}; name a new shard"
            )
    holdout = cluster.kit.manifest.job.data.holdout
    if holdout and path_exists(path := Path(run.read_record().job_directory, holdout)):
        # A smaller file may have only the header, with which every shard begins.
        fingerprint = compute_shard_fingerprint(list_data_files(path))
        digests = sorted(fingerprint, key=lambda digest: digest.size)[-1:]
        if find_digests(list_data_files(data_path), digests):
            raise InputError(f"--data: {data_path} has rows of data.holdout; name another shard")


def check_rows_are_new(cluster: Cluster, own_index: int, shard: ShardStatistics) -> None:
    """A run of an earlier release has no signed row digests, but it has the members' shards."""
    new_digest = compute_row_digest(shard)
    for index, (*_, digest) in cluster.kit.get_signed_shards().items() if shard.row_count else ():
        if not digest and cluster.run and cluster.kit.get_row_count(index) == shard.row_count:
            path = cluster.run.find_shard(index)
            if path_exists(path):
                digest = compute_row_digest(compute_shard_statistics(cluster, path))
        if digest == new_digest and index != own_index:
            raise InputError(
                f"{shard.path} has the same rows as the shard of worker {index}; name another "
                f"shard, or remove worker {index} first"
            )


def find_predecessor(
    cluster: Cluster, shard: ShardStatistics, data_path: Path | None
) -> int | None:
    """Return the latest former member that had this shard, unless it has a successor."""
    membership, kit = cluster.membership, cluster.kit
    fingerprints = dict(enumerate(kit.manifest.shard_fingerprints)) | {
        record.amendment.member.index: record.shard_fingerprint
        for record in kit.list_records()
        if record.amendment.action == "add"
    }
    succeeded = {amendment.predecessor_index for amendment in membership.amendments}
    for index in sorted(membership.former_members.keys() - succeeded, reverse=True):
        has_path = (
            cluster.run
            and data_path
            and cluster.run.find_shard(index).resolve() == data_path.resolve()
        )
        if has_path or not set(shard.fingerprint).isdisjoint(fingerprints.get(index, ())):
            return index
    return None


def check_objective_weight(cluster: Cluster, shard: ShardStatistics) -> None:
    """A standardized feature's gradient can reach `CLIP_LIMIT`, and an overflow ends the worker."""
    manifest = cluster.kit.manifest
    weight = manifest.compute_objective_weight(shard.row_count)
    max_weight = manifest.create_protocol_settings().max_gradient_value / CLIP_LIMIT
    if weight > max_weight:
        raise InputError(
            f'with data.weighting = "rows", {shard.path} has {weight:,.0f} times the weight of the '
            f"mean provisioned shard, above the limit of {max_weight:,.0f}; split it among several "
            "workers, or provision a new job"
        )
