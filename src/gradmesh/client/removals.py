"""What a removal needs if the members that remain are no quorum of an earlier membership."""

from typing import NamedTuple

from gradmesh.audit.weights import get_weight_summary
from gradmesh.client.cluster import Cluster
from gradmesh.client.descriptions import describe_workers
from gradmesh.client.queries import query_all_workers
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_newest_state
from gradmesh.client.status import read_weight_summary, select_view
from gradmesh.errors import InputError
from gradmesh.protocol import Membership, count_attackers, create_mask, is_quorum_of
from gradmesh.worker.query_handler import Query


class _Inspection(NamedTuple):
    """`waived_indexes` has only the waivers that are still in force."""

    required_indexes: set[int]
    has_copy: bool
    waived_indexes: set[int]


def plan_removal(cluster: Cluster, indexes: set[int], *, is_revocation: bool) -> tuple[int, ...]:
    """Return the workers to waive, because a remaining member has their published rounds.

    A waiver of `indexes` that is still in force is signed again, so that it outlasts a restart.
    Raise InputError if the job would wait for a removed worker that does not run. A revocation is
    never refused.
    """
    if cluster.run is not None:
        required, has_copy, waived = _inspect_run(cluster, cluster.run, indexes)
    else:
        required, has_copy, waived = _inspect_deployment(
            cluster, indexes, is_revocation=is_revocation
        )
    required -= waived
    if (blocking := sorted(indexes & required)) and not (has_copy or is_revocation):
        raise InputError(
            f"cannot remove {describe_workers(blocking)}: each may have published rounds, or a "
            "final model, that no remaining member has. Start each and the other members, and "
            "repeat this command. If that state is lost, start the others and first give up those "
            f"rounds with `gradmesh members waive KITS {' '.join(map(str, blocking))}`"
        )
    return tuple(sorted((required if has_copy else set()) | waived & indexes))


def list_members_with_rows(cluster: Cluster) -> set[int]:
    """A shard can gain or lose its rows, so the signed row counts decide only without a step."""
    membership = cluster.membership
    view = select_view([answer.status for answer in cluster.query_members().answers], cluster)
    weights, reported_indexes = {}, set(membership.members)
    if view:
        weights = get_weight_summary(view).applied_weights
        reported_indexes = {member.index for member in view.members}
    elif cluster.run is not None:
        weights = read_weight_summary(cluster).applied_weights
    empty_indexes = set(membership.list_workers_without_rows())
    if any(weights.values()):
        empty_indexes = reported_indexes - weights.keys()
    return membership.members.keys() - empty_indexes


def _inspect_run(cluster: Cluster, run: RunDirectory, indexes: set[int]) -> _Inspection:
    """The launcher stops a removed worker at once, but its log shows what it has."""
    membership = cluster.membership
    newest = read_newest_state(run, range(membership.index_count))
    remaining = read_newest_state(run, membership.members.keys() - indexes)
    has_copy = newest is None or (
        remaining is not None and not newest.committed.entry.is_newer_than(remaining.head.entry)
    )
    first_version = remaining.head.ledger.membership_version if remaining else 0
    waived = membership.list_waived_workers(
        newest.committed.ledger.membership_version if newest else 0
    )
    required = _find_required_workers(membership, indexes, first_version, may_restart=True)
    return _Inspection(required, has_copy, set(waived))


def _inspect_deployment(cluster: Cluster, indexes: set[int], *, is_revocation: bool) -> _Inspection:
    """A removed worker that runs gives the members its version. They refuse a revoked one."""
    membership, addresses = cluster.membership, cluster.get_addresses()
    own_addresses = {index: addresses[index] for index in indexes & addresses.keys()}
    own_answers = query_all_workers(cluster.kit, own_addresses, Query(attachment="none")).answers
    other_addresses = {i: address for i, address in addresses.items() if i not in indexes}
    statuses = [a.status for a in cluster.query_members(addresses=other_addresses).answers]
    if (view := select_view(statuses, cluster)) is None:
        # No waiver counts, because only a member's version shows whether it has expired.
        return _Inspection(
            _find_required_workers(membership, indexes, membership.version), False, set()
        )
    if not is_revocation:
        connected = {member.index for member in view.members if member.state != "unreachable"}
        indexes = indexes - {a.status.index for a in own_answers} - (connected - addresses.keys())
    required = _find_required_workers(membership, indexes, view.model_membership_version)
    required |= indexes.intersection(view.term.required_workers)
    start_versions = (status.start_membership_version for status in statuses)
    waived = set(
        membership.list_waived_workers(
            max(view.model_membership_version, *start_versions),
            {status.index for status in statuses},
        )
    )
    waived -= set(view.term.required_workers)
    if is_revocation:
        numbers = [answer.status.audit.snapshot_index for answer in own_answers]
        is_following = view.state == "training" and view.term.wait_reason is None
        has_copy = is_following and len(numbers) == len(indexes)
        has_copy = has_copy and view.audit.snapshot_index >= max(numbers) - 1
        return _Inspection(required, has_copy, waived)
    return _Inspection(required, False, waived)


def _find_required_workers(
    membership: Membership, indexes: set[int], first_version: int, *, may_restart: bool = False
) -> set[int]:
    """Return the former members, with `indexes`, without which the others could not continue.

    Args:
        may_restart: Whether all of them may restart, so that some count as restored from backups.
    """
    remaining, required = membership.members.keys() - indexes, set()
    for version in range(first_version, membership.version + 1):
        members = membership.copy_version(version).members
        restored_count = may_restart * max(1, count_attackers(len(members)))
        trusted = sorted(members.keys() & remaining)[restored_count:]
        if not is_quorum_of(create_mask(trusted), create_mask(members)):
            required |= members.keys() - remaining
    return required
