"""Describes and checks the shard of a member that is added or updated."""

import logging
import math
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from gradmesh.client.cluster import Cluster
from gradmesh.client.present_shards import PresentShard, get_amended_row_counts
from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.memo import Memo
from gradmesh.data.merged_statistics import CLIP_LIMIT
from gradmesh.data.reader import encode_file
from gradmesh.data.row_identity import RowSample, sample_rows
from gradmesh.data.row_sketches import find_contained_shards
from gradmesh.data.shard_fingerprint import compute_shard_fingerprint, find_digests
from gradmesh.data.shard_id import TABLE_ID_PREFIX
from gradmesh.data.shards import find_shared_path, list_data_files
from gradmesh.data.statistics import ShardStatistics, list_column_kinds
from gradmesh.data.time_window import select_window_rows
from gradmesh.errors import InputError
from gradmesh.paths import path_exists
from gradmesh.provisioning.shard_identity import compute_row_digest, compute_shard_statistics
from gradmesh.provisioning.statistics_file import read_statistics

UNKNOWN_SHARD = ShardStatistics(path="", row_count=0, positive_count=0, columns={})
# A shard counts as unchanged while its rows differ from the signed ones by at most this part.
_ROW_COUNT_TOLERANCE = 0.02

_logger = logging.getLogger(__name__)


def describe_shard(
    cluster: Cluster, index: int, data_path: Path | None, statistics_path: Path | None
) -> ShardStatistics:
    """Return the statistics of an added worker's shard. They have no rows if it is unknown."""
    manifest = cluster.kit.manifest
    if data_path is not None:
        if cluster.run is not None:
            _check_shard_is_new(cluster, cluster.run, index, data_path)
        encode = partial(encode_file, encoding=manifest.encoding, config=cluster.job.data)
        if sum(len(batch.labels) for file in list_data_files(data_path) for batch in encode(file)):
            return compute_shard_statistics(cluster.kit.manifest, cluster.job.data, data_path)
    elif cluster.run is not None:
        raise InputError("--data is missing; a run needs the path of the new worker's shard")
    elif statistics_path is not None:
        shard = read_statistics(
            statistics_path,
            cluster.job.data,
            manifest.encoding,
            has_changed_window=_has_changed_window(cluster),
        )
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


def _has_changed_window(cluster: Cluster) -> bool:
    return cluster.job.data.window_ages != cluster.kit.manifest.job.data.window_ages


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
                digest = compute_row_digest(
                    compute_shard_statistics(cluster.kit.manifest, cluster.job.data, path)
                )
        if digest == new_digest and index != own_index:
            raise InputError(
                f"{shard.path} has the same rows as the shard of worker {index}; name another "
                f"shard, or remove worker {index} first"
            )


def check_shard_is_unused(
    cluster: Cluster,
    shard: ShardStatistics,
    data_path: Path | None,
    others: Mapping[int, PresentShard],
) -> None:
    """Compare `shard` with the files that the members in `others` have now."""
    signed_shards = cluster.kit.get_signed_shards()
    owners = [
        i for i, other in signed_shards.items() if "" != other.location.id == shard.location.id
    ]
    for index, other in others.items():
        overlap = other.measure_overlap(shard, data_path)
        # Two samples of one directory, from different days, may have only one file in common.
        is_used = (overlap or 0) > (0.5 if data_path or other.path else 0)
        if index in owners:
            # Disk images, copies of a table, and sites with their own object stores share IDs.
            is_table = shard.location.id.startswith(TABLE_ID_PREFIX)
            is_used = bool(overlap) or (owners == [index] and (overlap is None or is_table))
        if is_used:
            raise InputError(
                f"{shard.path} is the shard of worker {index}, or most of it; name another shard, "
                f"or remove worker {index} first. If these files have moved out of its shard, "
                "first sign the remainder with `gradmesh members update`. If only the directories' "
                f"IDs are equal, start worker {index} first"
            )


def check_row_sketches(
    cluster: Cluster, shard: ShardStatistics, others: Mapping[int, PresentShard]
) -> None:
    """Compare the first rows of `shard` with those of the members on this machine."""
    config, paths = cluster.job.data, {i: other.path for i, other in others.items() if other.path}
    for index, path in paths.items() if shard.sample.sketch else ():
        sample = RowSample()
        # That member reports its own invalid files.
        with suppress(InputError):
            sources = select_window_rows(list_data_files(path), config, Memo()).sources
            sample = sample_rows(sources, config, list_column_kinds(shard.columns))
        if any(find_contained_shards(dict(enumerate([sample, shard.sample])))):
            raise InputError(
                f"most rows of {shard.path} are in the shard of worker {index}, or the reverse, so "
                f"these would have twice their weight; name another shard, or remove worker {index}"
            )


def find_predecessor(
    cluster: Cluster, shard: ShardStatistics, data_path: Path | None
) -> int | None:
    """Return the latest former member that had this shard, unless it has a successor."""
    membership, kit = cluster.membership, cluster.kit
    signed_shards = kit.get_signed_shards(with_former_members=True)
    member_ids = {signed_shards[index].location.id for index in membership.members}
    last_fingerprints = {
        record.amendment.member.index: record.shard_fingerprint
        for record in kit.list_records()
        if record.amendment.action in ("remove", "revoke") and record.shard_fingerprint
    }
    succeeded = {amendment.predecessor_index for amendment in membership.amendments}
    for index in sorted(membership.former_members.keys() - succeeded, reverse=True):
        signed, last_shard = signed_shards[index], last_fingerprints.get(index, ())
        has_path = (
            cluster.run
            and data_path
            and cluster.run.find_shard(index).resolve() == data_path.resolve()
        )
        has_id = signed.location.id == shard.location.id not in {"", *member_ids}
        has_files = any(
            PresentShard(fingerprint, None, None).measure_overlap(shard, data_path)
            for fingerprint in (signed.fingerprint, last_shard)
        )
        if has_path or has_id or has_files:
            return index
    return None


def scale_row_count(
    cluster: Cluster,
    shard: ShardStatistics,
    others: Mapping[int, PresentShard],
    predecessor: int | None,
) -> int:
    """Return the row count to sign. It gives `shard` its share of the members' present rows.

    The weights of `others` follow from their signed row counts, however they have grown since.
    """
    if cluster.kit.manifest.job.data.weighting != "rows" or not shard.row_count:
        return shard.row_count
    if ratios := _compute_growth_ratios(cluster, _count_present_rows(cluster, others)):
        return max(1, round(shard.row_count / _average_ratios(cluster, ratios)))
    if predecessor is not None and (row_count := _get_signed_row_count(cluster, predecessor)):
        return max(1, round(row_count))
    _check_unknown_rows(cluster, shard, others)
    return shard.row_count


def compute_updated_weights(
    cluster: Cluster, index: int, shard: ShardStatistics, others: Mapping[int, PresentShard]
) -> dict[int, float]:
    """Return the weights that an "update" of worker `index` changes, under row weighting.

    An earlier "add" or "update" may have taken the edit of `shard` for growth. So each shard that
    still has the rows of such an amendment gets its share again. The remaining members keep their
    weights: only their own reports show their rows.
    """
    row_counts = _count_present_rows(cluster, others)
    signed_counts = get_amended_row_counts(cluster)
    if not (ratios := _compute_growth_ratios(cluster, row_counts)):
        _check_unknown_rows(cluster, shard, others)
    amended_indexes = {
        i
        for i in ratios
        if math.isclose(row_counts[i], signed_counts.get(i, 0), rel_tol=_ROW_COUNT_TOLERANCE)
    }
    remaining = {i: ratio for i, ratio in ratios.items() if i not in amended_indexes}
    growth = _average_ratios(cluster, remaining or ratios) if ratios else 1.0
    former_weights = cluster.membership.objective_weights
    weights = {i: former_weights[i] * ratios[i] / growth for i in sorted(amended_indexes)}
    weights = {i: x for i, x in weights.items() if not math.isclose(x, former_weights[i])}
    for member_index, weight in weights.items():
        check_objective_weight(cluster, f"the shard of worker {member_index}", weight)
    weight = cluster.kit.manifest.compute_objective_weight(shard.row_count) / growth
    check_objective_weight(cluster, shard.path, weight)
    return weights | {index: weight}


def _check_unknown_rows(
    cluster: Cluster, shard: ShardStatistics, others: Mapping[int, PresentShard]
) -> None:
    if others and _has_changed_window(cluster):
        raise InputError(
            f"no member has reported its rows in the present data.window, so {shard.path} has no "
            "known share of the rows; repeat this command once the workers train with that window"
        )
    if others:
        _logger.warning(
            "no member has reported its rows, so the weight of %s is relative to the shards as "
            "they were signed. If they have grown, run `gradmesh members update` for this worker "
            "while they run",
            shard.path,
        )


def _average_ratios(cluster: Cluster, ratios: Mapping[int, float]) -> float:
    weights = [cluster.membership.objective_weights[index] for index in ratios]
    return float(np.average(list(ratios.values()), weights=weights))


def _get_signed_row_count(cluster: Cluster, index: int) -> float:
    """Return the one that gives a member or a former one its latest weight."""
    row_weight = cluster.kit.manifest.compute_objective_weight(1)
    return cluster.membership.objective_weights[index] / row_weight


def _compute_growth_ratios(cluster: Cluster, row_counts: Mapping[int, int]) -> dict[int, float]:
    """Divide the present `row_counts` by the signed ones."""
    ratios = {
        index: row_count / signed_count
        for index, row_count in row_counts.items()
        if (signed_count := _get_signed_row_count(cluster, index))
    }
    # An attacker can report any count, so the extreme ones count as the nearest true one.
    ordered, false_count = sorted(ratios.values()), cluster.count_false_answers(len(ratios))
    return {
        index: min(max(ratio, ordered[false_count]), ordered[-1 - false_count])
        for index, ratio in ratios.items()
    }


def _count_present_rows(cluster: Cluster, shards: Mapping[int, PresentShard]) -> dict[int, int]:
    """Omit the shards whose count is unknown or 0."""
    return {i: count for i, shard in shards.items() if (count := _count_shard_rows(cluster, shard))}


def _count_shard_rows(cluster: Cluster, shard: PresentShard) -> int | None:
    with suppress(InputError):
        if shard.row_count is None and shard.path:
            return compute_shard_statistics(
                cluster.kit.manifest, cluster.job.data, shard.path
            ).row_count
    return shard.row_count


def check_objective_weight(cluster: Cluster, shard_name: str, weight: float) -> None:
    """A standardized feature's gradient can reach `CLIP_LIMIT`, and an overflow ends the worker."""
    max_weight = cluster.kit.manifest.create_protocol_settings().max_gradient_value / CLIP_LIMIT
    if weight > max_weight:
        raise InputError(
            f'with data.weighting = "rows", {shard_name} has {weight:,.0f} times the weight of the '
            f"mean provisioned shard, above the limit of {max_weight:,.0f}; split it among several "
            "workers, or provision a new job"
        )
