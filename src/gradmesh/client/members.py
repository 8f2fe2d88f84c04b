"""`gradmesh members` and `restore`: signed changes to the members and the model of a job."""

import dataclasses
import logging
from collections.abc import Iterable, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from gradmesh.client.authority import (
    check_job_is_unfinished,
    open_authority,
    sign_amendment,
    store_amendments,
)
from gradmesh.client.checkpoints import check_checkpoint_index, find_checkpoint_index
from gradmesh.client.cluster import Cluster
from gradmesh.client.descriptions import describe_lost_defense, describe_workers
from gradmesh.client.member_shards import (
    UNKNOWN_SHARD,
    check_objective_weight,
    check_row_sketches,
    check_rows_are_new,
    check_shard_is_unused,
    compute_updated_weights,
    describe_shard,
    find_predecessor,
    scale_row_count,
)
from gradmesh.client.present_shards import PresentShard, describe_present_shards, fetch_fingerprints
from gradmesh.client.removals import list_members_with_rows, plan_removal
from gradmesh.data.statistics import ShardStatistics
from gradmesh.errors import InputError, prefix_errors
from gradmesh.paths import path_exists
from gradmesh.protocol import MAX_ALLOWANCE, MAX_WORKER_COUNT, Member
from gradmesh.provisioning.kit import (
    CERTIFICATE_FILE_NAME,
    Kit,
    get_worker_kit_directory,
    write_kit,
)
from gradmesh.provisioning.profiles import describe_added_member
from gradmesh.provisioning.shard_identity import compute_shard_statistics
from gradmesh.provisioning.shard_splits import find_split_shards
from gradmesh.provisioning.topology import check_connectivity, parse_address
from gradmesh.storage.files import write_atomically
from gradmesh.transport.certificates import (
    CERTIFICATE_LIFETIME,
    Authority,
    certify_key,
    get_public_key,
    issue_certificate,
)

RemovalAction = Literal["remove", "revoke"]

_logger = logging.getLogger(__name__)


def add_member(
    path: Path,
    *,
    site: str | None = None,
    address: str | None = None,
    data_path: Path | None = None,
    statistics_path: Path | None = None,
) -> tuple[int, Path]:
    """Add a worker to a run or to provisioned kits, and return its index and its kit directory.

    Args:
        address: Where the worker accepts connections. In a deployment, None makes it outbound-only.
        data_path: Its shard. A run needs it, and row weighting needs it or `statistics_path`.
    """
    with open_authority(path) as (cluster, authority):
        member = _create_member(cluster, site, address)
        shard = describe_shard(cluster, member.index, data_path, statistics_path)
        stored_kit = cluster.kit
        cluster = _update_split_shards(cluster, authority, member.index, shard, data_path)
        others = _check_shard_is_new(cluster, member.index, shard, data_path)
        predecessor = find_predecessor(cluster, shard, data_path)
        row_count = scale_row_count(cluster, shard, others, predecessor)
        weight = cluster.kit.manifest.compute_objective_weight(row_count)
        check_objective_weight(cluster, shard.path, weight)
        member = describe_added_member(cluster.kit.manifest, member, shard, weight)
        credentials = issue_certificate(authority, member.index)
        member = replace(member, public_key=get_public_key(credentials))
        check_job_is_unfinished(cluster)
        kit = sign_amendment(
            cluster.kit, authority, "add", member, shard, row_count, predecessor_index=predecessor
        )
        with prefix_errors(f"cannot add worker {member.index}"):
            check_connectivity(kit.create_membership())
        directory = get_worker_kit_directory(cluster.kit_directory, member.index)
        # It gets the amendment after the operator's kit, so an interruption causes no conflict.
        write_kit(
            directory, dataclasses.replace(stored_kit, index=member.index, credentials=credentials)
        )
        if cluster.run is not None and data_path is not None:
            cluster.run.link_shard(member.index, data_path)
        store_amendments(cluster, kit.signed_amendments)
    return member.index, directory


def update_member(
    path: Path, index: int, *, data_path: Path | None = None, statistics_path: Path | None = None
) -> None:
    """Sign a member's shard again, after it was split or replaced."""
    with open_authority(path) as (cluster, authority):
        member = _get_member(cluster, index)
        shard = describe_shard(cluster, index, data_path, statistics_path)
        if not shard.row_count:
            raise InputError("pass the --statistics or the --data of a shard that has rows")
        cluster = _update_split_shards(cluster, authority, index, shard, data_path)
        _check_shard_is_new(cluster, index, shard, data_path)
        kit = _sign_update(cluster, authority, member, shard)
        if cluster.run is not None and data_path is not None:
            cluster.run.replace_shard(index, data_path)
        store_amendments(cluster, kit.signed_amendments)


def _check_shard_is_new(
    cluster: Cluster, index: int, shard: ShardStatistics, data_path: Path | None
) -> dict[int, PresentShard]:
    """Return the shards of the members other than `index`, with which `shard` was compared."""
    if not shard.row_count:
        return {}
    check_rows_are_new(cluster, index, shard)
    others = describe_present_shards(cluster, cluster.membership.members.keys() - {index})
    check_shard_is_unused(cluster, shard, data_path, others)
    check_row_sketches(cluster, shard, others)
    return others


def _update_split_shards(
    cluster: Cluster,
    authority: Authority,
    index: int,
    shard: ShardStatistics,
    data_path: Path | None,
) -> Cluster:
    """Sign the remainder of each member whose files have moved to `shard`, of worker `index`."""
    others = {i: other for i, other in cluster.kit.get_signed_shards().items() if i != index}
    paths = {i: p for i in others if cluster.run and path_exists(p := cluster.run.find_shard(i))}
    for other_index, path in find_split_shards(shard.fingerprint, data_path, others, paths).items():
        member = cluster.membership.members[other_index]
        remainder = compute_shard_statistics(cluster.kit.manifest, cluster.job.data, path)
        if not remainder.row_count:
            raise InputError(f"{path} has no rows left; remove worker {other_index} first")
        kit = _sign_update(cluster, authority, member, remainder)
        cluster = dataclasses.replace(cluster, kit=kit, membership=kit.create_membership())
    return cluster


def remove_member(path: Path, index: int, action: RemovalAction = "remove") -> None:
    """Remove a worker, or also refuse its certificate. Repeating a call changes nothing."""
    remove_members(path, [index], action=action)


def remove_members(
    path: Path,
    indexes: Iterable[int] = (),
    *,
    site: str | None = None,
    action: RemovalAction = "remove",
) -> list[int]:
    """Remove all of `indexes` and all workers of `site` in one round, or none. Return them."""
    if action not in ("remove", "revoke"):
        raise InputError(f'action is {action!r}; use "remove" or "revoke"')
    with open_authority(path) as (cluster, authority):
        membership, members = cluster.membership, cluster.select_workers(indexes, site)
        if not (remaining := membership.members.keys() - members.keys()):
            subject = describe_workers(membership.members)
            raise InputError(
                f"cannot {action} {subject}: no member would remain; stop the job instead"
            )
        amended = membership.revoked_indexes if action == "revoke" else membership.former_members
        if pending := members.keys() - amended:
            _sign_removals(cluster, authority, [members[i] for i in sorted(pending)], action)
        if cluster.has_lost_defense(len(remaining)):
            _logger.warning("%s", describe_lost_defense(len(remaining)))
    return sorted(members)


def _sign_removals(
    cluster: Cluster, authority: Authority, members: Sequence[Member], action: RemovalAction
) -> None:
    """A stolen key must be revocable, also if that splits the job, or after the job's end."""
    indexes, kit = {member.index for member in members}, cluster.kit
    if action == "remove" or cluster.run:
        check_job_is_unfinished(cluster)
    _check_rows_remain(cluster, indexes, action)
    waived = plan_removal(cluster, indexes, is_revocation=action == "revoke")
    # A successor is recognized by these files, because the signed ones may have expired.
    fingerprints = fetch_fingerprints(cluster)
    for member in members:
        shard = replace(UNKNOWN_SHARD, fingerprint=fingerprints.get(member.index, ()))
        waived_indexes = waived if member is members[-1] else ()
        kit = sign_amendment(kit, authority, action, member, shard, waived_indexes=waived_indexes)
    if action == "remove":
        with prefix_errors(f"cannot remove {describe_workers(indexes)}"):
            check_connectivity(kit.create_membership())
    store_amendments(cluster, kit.signed_amendments)


def _check_rows_remain(cluster: Cluster, indexes: set[int], action: RemovalAction) -> None:
    if not set() < list_members_with_rows(cluster) <= indexes:
        return
    problem = "no other member has rows, so the job takes no step until one has"
    if action == "remove":
        raise InputError(
            f"cannot remove {describe_workers(indexes)}: {problem}. First add a worker with rows, "
            "or start one whose shard has gained some. To move this shard, use "
            "`gradmesh members revoke`, and add it again"
        )
    _logger.warning("without %s, %s", describe_workers(indexes), problem)


def waive_workers(path: Path, indexes: Iterable[int]) -> None:
    """Let a job continue without the rounds or the final model that only these workers have."""
    with open_authority(path) as (cluster, authority):
        if not (waived := tuple(sorted(set(indexes)))):
            raise InputError("indexes is empty; name the workers that the job waits for")
        member = cluster.select_workers(waived)[waived[0]]
        check_job_is_unfinished(cluster)
        kit = sign_amendment(cluster.kit, authority, "waive", member, waived_indexes=waived)
        store_amendments(cluster, kit.signed_amendments)


def allow_member(path: Path, index: int, allowance: float) -> None:
    """Multiply the influence limits of a worker by `allowance`, in place of its previous one."""
    with open_authority(path) as (cluster, authority):
        member, config = _get_member(cluster, index), cluster.kit.manifest.job.influence
        if not config.enabled:
            raise InputError("influence.enabled is false, so no worker is limited")
        if not 1 <= allowance <= MAX_ALLOWANCE:
            raise InputError(
                f"the allowance {allowance:g} of worker {index} is out of range; name a factor "
                f"from 1 to {MAX_ALLOWANCE:g}"
            )
        if allowance != cluster.membership.get_allowance(index, config.allowances):
            check_job_is_unfinished(cluster)
            kit = sign_amendment(cluster.kit, authority, "allow", member, allowance=allowance)
            store_amendments(cluster, kit.signed_amendments)


def restore_checkpoint(
    path: Path, round_number: int | None = None, *, index: int | None = None
) -> None:
    """Continue the job from a checkpoint, and discard all later training.

    Args:
        index: Selects it in place of `round_number`, and needs no running worker.
    """
    if (round_number is None) == (index is None):
        raise InputError("name the checkpoint by either --round or --index")
    with open_authority(path) as (cluster, authority):
        if round_number is not None:
            index = find_checkpoint_index(path, round_number)
        elif index is not None:
            check_checkpoint_index(cluster, index)
        check_job_is_unfinished(cluster)
        kit = sign_amendment(cluster.kit, authority, "restore", checkpoint_index=index)
        store_amendments(cluster, kit.signed_amendments)


def renew_certificates(path: Path, lifetime: timedelta = CERTIFICATE_LIFETIME) -> list[Path]:
    """Certify the keys of the members and the operator again, and return the members' files."""
    if lifetime <= timedelta(0):
        raise InputError(f"lifetime is {lifetime}; pass a positive duration")
    with open_authority(path) as (cluster, authority):
        directory = cluster.kit_directory

        def write_certificate(index: int | None, public_key: bytes) -> Path:
            kit_directory = (
                directory if index is None else get_worker_kit_directory(directory, index)
            )
            certificate_path = kit_directory / CERTIFICATE_FILE_NAME
            write_atomically(certificate_path, certify_key(authority, index, public_key, lifetime))
            return certificate_path

        write_certificate(None, get_public_key(cluster.kit.credentials))
        members = cluster.membership.members.values()
        return [write_certificate(member.index, member.public_key) for member in members]


def _sign_update(
    cluster: Cluster, authority: Authority, member: Member, shard: ShardStatistics
) -> Kit:
    check_job_is_unfinished(cluster)
    manifest, weights = cluster.kit.manifest, {}
    if manifest.job.data.weighting == "rows":
        indexes = cluster.membership.members.keys() - {member.index}
        others = describe_present_shards(cluster, indexes)
        weights = compute_updated_weights(cluster, member.index, shard, others)
    weight = (cluster.membership.objective_weights | weights)[member.index]
    member = describe_added_member(manifest, member, shard, weight)
    return sign_amendment(
        cluster.kit, authority, "update", member, shard, objective_weights=weights
    )


def _get_member(cluster: Cluster, index: int) -> Member:
    if index not in cluster.membership.members:
        raise InputError(f"worker {index} is not a member; `gradmesh status` lists the members")
    return cluster.membership.members[index]


def _create_member(cluster: Cluster, site: str | None, address: str | None) -> Member:
    membership = cluster.membership
    if site is None:
        site = next(iter(membership.sites)) if len(membership.sites) == 1 else ""
    cluster.check_site(site)
    if membership.index_count >= MAX_WORKER_COUNT:
        raise InputError(f"all {MAX_WORKER_COUNT} worker indexes are used; provision a new job")
    is_site_dialed = any(site in other.dials for other in membership.sites.values())
    if address is not None:
        if cluster.run is not None or not is_site_dialed:
            raise InputError("--address has no effect in a run or an undialed site; omit it")
        used = {parse_address(m.address) for m in membership.members.values() if m.address}
        if parse_address(address, "--address") in used:
            raise InputError(
                f"--address: a member already has {address}; choose another port, or "
                "revoke that member first"
            )
    is_dialable = is_site_dialed and (cluster.run is not None or address is not None)
    return Member(membership.index_count, site, is_dialable, address)
