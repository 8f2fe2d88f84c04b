"""`gradmesh members`: signed changes to the membership of a job.

An amendment is stored in the operator's kit before any worker sees it, so a version number is
never signed twice. A kit from a backup first gets the later ones from the workers, which spread
each amendment to each other.
"""

import dataclasses
import fcntl
import logging
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path
from typing import Any, Literal

from msgspec.structs import replace

from gradmesh.client.amendments import fetch_amendments
from gradmesh.client.checkpoints import list_checkpoints
from gradmesh.client.cluster import Cluster, open_cluster
from gradmesh.client.delivery import send_amendments
from gradmesh.client.descriptions import describe_lost_defense
from gradmesh.client.member_shards import (
    UNKNOWN_SHARD,
    check_objective_weight,
    check_rows_are_new,
    compute_shard_statistics,
    describe_shard,
    find_predecessor,
)
from gradmesh.client.removals import is_last_member_with_rows, plan_removal
from gradmesh.client.states import read_newest_state
from gradmesh.config_file import suggest_name
from gradmesh.data.statistics import ShardStatistics
from gradmesh.errors import GradmeshError, InputError, prefix_errors
from gradmesh.paths import (
    add_error_filename,
    path_exists,
)
from gradmesh.protocol import MAX_ALLOWANCE, MAX_WORKER_COUNT, Amendment, AmendmentAction, Member
from gradmesh.provisioning.kit import (
    AUTHORITY_KEY_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    Kit,
    get_worker_kit_directory,
    read_private_key,
    update_amendments,
    write_kit,
)
from gradmesh.provisioning.manifest import AmendmentRecord, sign_document
from gradmesh.provisioning.profiles import describe_added_member
from gradmesh.provisioning.shard_identity import compute_row_digest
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

_LOCK_FILE_NAME = "members.lock"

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
    with _open_authority(path) as (cluster, authority):
        member = _create_member(cluster, site, address)
        shard = describe_shard(cluster, member.index, data_path, statistics_path)
        cluster = _update_split_shards(cluster, authority, member.index, shard, data_path)
        check_rows_are_new(cluster, member.index, shard)
        check_objective_weight(cluster, shard)
        member = describe_added_member(cluster.kit.manifest, member, shard)
        credentials = issue_certificate(authority, member.index)
        member = replace(member, public_key=get_public_key(credentials))
        predecessor = find_predecessor(cluster, shard, data_path)
        kit = _amend_kit(cluster, authority, "add", member, shard, predecessor_index=predecessor)
        directory = get_worker_kit_directory(cluster.kit_directory, member.index)
        write_kit(directory, dataclasses.replace(kit, index=member.index, credentials=credentials))
        if cluster.run is not None and data_path is not None:
            cluster.run.link_shard(member.index, data_path)
        _store_amendments(cluster, kit.signed_amendments)
    return member.index, directory


def update_member(
    path: Path, index: int, *, data_path: Path | None = None, statistics_path: Path | None = None
) -> None:
    """Sign a member's shard again, after it was split or replaced. Its weight does not change."""
    with _open_authority(path) as (cluster, authority):
        if (member := cluster.membership.members.get(index)) is None:
            raise InputError(f"worker {index} is not a member; `gradmesh status` lists the members")
        shard = describe_shard(cluster, index, data_path, statistics_path)
        if not shard.row_count:
            raise InputError("pass the --statistics or the --data of a shard that has rows")
        cluster = _update_split_shards(cluster, authority, index, shard, data_path)
        check_rows_are_new(cluster, index, shard)
        kit = _amend_kit(cluster, authority, "update", member, shard)
        if cluster.run is not None and data_path is not None:
            cluster.run.replace_shard(index, data_path)
        _store_amendments(cluster, kit.signed_amendments)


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
        remainder = compute_shard_statistics(cluster, path)
        if not remainder.row_count:
            raise InputError(f"{path} has no rows left; remove worker {other_index} first")
        kit = _amend_kit(cluster, authority, "update", member, remainder)
        cluster = dataclasses.replace(cluster, kit=kit, membership=kit.create_membership())
    return cluster


def remove_member(path: Path, index: int, action: Literal["remove", "revoke"] = "remove") -> None:
    """Remove a worker, or also refuse its certificate. Repeating a call changes nothing."""
    if action not in ("remove", "revoke"):
        raise InputError(f'action is {action!r}; use "remove" or "revoke"')
    with _open_authority(path) as (cluster, authority):
        membership, member = cluster.membership, _find_worker(cluster, index)
        if set(membership.members) == {index}:
            raise InputError(f"worker {index} is the last member; stop it instead")
        amended = membership.revoked_indexes if action == "revoke" else membership.former_members
        if index not in amended:
            _check_rows_remain(cluster, index, action)
            waived = plan_removal(cluster, index, is_revocation=action == "revoke")
            kit = _amend_kit(cluster, authority, action, member, waived_indexes=waived)
            _store_amendments(cluster, kit.signed_amendments)
        if cluster.has_lost_defense(member_count := len(membership.members.keys() - {index})):
            _logger.warning("%s", describe_lost_defense(member_count))


def _check_rows_remain(cluster: Cluster, index: int, action: AmendmentAction) -> None:
    if not is_last_member_with_rows(cluster, index):
        return
    problem = "no other member has rows, so the job takes no step until one has"
    if action == "remove":
        raise InputError(
            f"cannot remove worker {index}: {problem}. First add a worker with rows, or start one "
            "whose shard has gained some. To move this shard, use `gradmesh members revoke`, and "
            "add it again"
        )
    _logger.warning("without worker %d, %s", index, problem)


def waive_workers(path: Path, indexes: Iterable[int]) -> None:
    """Let a job continue without the rounds or the final model that only these workers have."""
    with _open_authority(path) as (cluster, authority):
        waived = tuple(sorted(set(indexes)))
        if not (members := [_find_worker(cluster, index) for index in waived]):
            raise InputError("indexes is empty; name the workers that the job waits for")
        kit = _amend_kit(cluster, authority, "waive", members[0], waived_indexes=waived)
        _store_amendments(cluster, kit.signed_amendments)


def allow_member(path: Path, index: int, allowance: float) -> None:
    """Multiply the influence limits of a worker by `allowance`, in place of its previous one."""
    with _open_authority(path) as (cluster, authority):
        membership, config = cluster.membership, cluster.kit.manifest.job.influence
        if index not in membership.members:
            raise InputError(f"worker {index} is not a member; `gradmesh status` lists the members")
        if not config.enabled:
            raise InputError("influence.enabled is false, so no worker is limited")
        previous = membership.get_allowance(index, config.allowances)
        if not 1 <= allowance <= MAX_ALLOWANCE:
            raise InputError(
                f"the allowance {allowance:g} of worker {index} is out of range; name a factor "
                f"from 1 to {MAX_ALLOWANCE:g}"
            )
        if allowance != previous:
            member = membership.members[index]
            kit = _amend_kit(cluster, authority, "allow", member, allowance=allowance)
            _store_amendments(cluster, kit.signed_amendments)


def restore_checkpoint(path: Path, round_number: int) -> None:
    """Continue the job from its checkpoint of `round_number`, and discard all later training."""
    with _open_authority(path) as (cluster, authority):
        # A discarded checkpoint can have the round of another one.
        checkpoints = sorted(list_checkpoints(path), key=lambda item: not item.is_discarded)
        indexes = {checkpoint.round: checkpoint.index for checkpoint in checkpoints}
        if round_number not in indexes:
            raise InputError(
                f"the job retains no checkpoint of round {round_number}; it has those of rounds "
                f"{sorted(indexes)}"
            )
        member = next(iter(cluster.membership.members.values()))
        kit = _amend_kit(
            cluster, authority, "restore", member, checkpoint_index=indexes[round_number]
        )
        _store_amendments(cluster, kit.signed_amendments)


def renew_certificates(path: Path, lifetime: timedelta = CERTIFICATE_LIFETIME) -> list[Path]:
    """Certify the keys of the members and the operator again, and return the members' files."""
    with _open_authority(path) as (cluster, authority):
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


def deliver_amendments(path: Path) -> list[int]:
    """Return the workers that have confirmed that a quorum has logged all amendments.

    The result is empty for a run without reachable workers, which read the amendments at start.
    Raise GradmeshError if the change is pending, or has not reached the model or a worker's kit.
    """
    cluster, failures = open_cluster(path), []
    if path_exists(cluster.kit_directory / AUTHORITY_KEY_FILE_NAME):
        with _open_authority(path) as (cluster, _):
            failures = _store_amendments(cluster, cluster.kit.signed_amendments)
    indexes = send_amendments(cluster, path)
    if failures:
        summary = (
            f"the change is stored, and workers {indexes} have logged it, but these copies of "
            "workers' kits lack it. Before you use one, make it writable and run "
            f"`gradmesh members deliver {path}`"
        )
        raise GradmeshError("\n".join([summary, *failures]))
    return indexes


@contextmanager
def _open_authority(path: Path) -> Iterator[tuple[Cluster, Authority]]:
    key_path = open_cluster(path).kit_directory / AUTHORITY_KEY_FILE_NAME
    if not key_path.exists():
        raise InputError(
            f"{key_path} is missing; name the --output-directory of `gradmesh provision` or "
            "`gradmesh train`, with the authority's key in it"
        )
    # NFS locks only files that are open for writing, and SMB forbids reads of a locked file.
    with key_path.with_name(_LOCK_FILE_NAME).open("ab") as file:
        with add_error_filename(Path(file.name)):
            fcntl.flock(file, fcntl.LOCK_EX)
        cluster = open_cluster(path)
        if (signed_amendments := fetch_amendments(cluster)) != cluster.kit.signed_amendments:
            _store_amendments(cluster, signed_amendments)
            cluster = open_cluster(path)
        yield cluster, Authority(cluster.kit.credentials.authority_pem, read_private_key(key_path))


def _store_amendments(cluster: Cluster, signed_amendments: tuple[bytes, ...]) -> list[str]:
    """The workers' kits get them too, because a lost machine is replaced from those.

    Return the errors of those writes, which must not delay a revocation.
    """
    update_amendments(cluster.kit_directory, signed_amendments)
    kit = dataclasses.replace(cluster.kit, signed_amendments=signed_amendments)
    membership = kit.create_membership()
    failures = []
    for index in sorted(set(range(membership.index_count)) - membership.revoked_indexes):
        directory = get_worker_kit_directory(cluster.kit_directory, index)
        try:
            if path_exists(directory):
                update_amendments(directory, signed_amendments)
        except (OSError, GradmeshError) as error:
            failures.append(f"{directory}: {error}")
    return failures


def _find_worker(cluster: Cluster, index: int) -> Member:
    membership = cluster.membership
    if member := membership.members.get(index) or membership.former_members.get(index):
        return member
    raise InputError(f"the job has no worker {index}; use an index below {membership.index_count}")


def _amend_kit(
    cluster: Cluster,
    authority: Authority,
    action: AmendmentAction,
    member: Member,
    shard: ShardStatistics = UNKNOWN_SHARD,
    **fields: Any,
) -> Kit:
    _check_job_is_unfinished(cluster, action)
    if action == "update":
        _warn_of_unchanged_weight(cluster.kit, member.index, shard.row_count)
    version, digest = cluster.membership.version + 1, cluster.membership.compute_latest_digest()
    amendment = Amendment(version, action, member, previous_digest=digest, **fields)
    record = AmendmentRecord(
        amendment=amendment,
        row_count=shard.row_count,
        shard_fingerprint=shard.fingerprint,
        shard_location=shard.location,
        row_digest=compute_row_digest(shard) if shard.row_count else "",
    )
    signed = sign_document(authority, record)
    kit = dataclasses.replace(
        cluster.kit, signed_amendments=(*cluster.kit.signed_amendments, signed)
    )
    # An amendment that cannot be decoded would damage the kit.
    membership = kit.create_membership()
    # A stolen key must be revocable even if that splits the job.
    if action in ("add", "remove"):
        with prefix_errors(f"cannot {action} worker {member.index}"):
            check_connectivity(membership)
    return kit


def _warn_of_unchanged_weight(kit: Kit, index: int, row_count: int) -> None:
    if kit.manifest.job.data.weighting == "rows" and row_count != kit.get_row_count(index):
        _logger.warning(
            "worker %d has %d rows, but keeps the weight of %d; to change its weight, remove it, "
            "and add its shard again",
            index,
            row_count,
            kit.get_row_count(index),
        )


def _check_job_is_unfinished(cluster: Cluster, action: AmendmentAction) -> None:
    """A finished deployment accepts a revocation, because its workers still give out the model."""
    if cluster.run is None:
        answers = [] if action == "revoke" else cluster.query_members().answers
        if 2 * sum(answer.status.state == "finished" for answer in answers) > len(answers):
            raise InputError(
                "the job has finished, so its model no longer changes; provision a new job"
            )
    elif (
        state := read_newest_state(cluster.run, cluster.membership.members)
    ) and state.committed.plan.is_final:
        raise InputError(
            f"{cluster.run.path} has finished, so its model no longer changes; change "
            "data.shards, and train in a new output directory"
        )


def _create_member(cluster: Cluster, site: str | None, address: str | None) -> Member:
    membership = cluster.membership
    names = list(membership.sites)
    if site is None and len(names) == 1:
        site = names[0]
    if site is None or site not in names:
        raise InputError(f"--site must name a site of the job; {suggest_name(site or '', names)}")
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
                " revoke that member first"
            )
    is_dialable = is_site_dialed and (cluster.run is not None or address is not None)
    return Member(membership.index_count, site, is_dialable, address)
