"""What a removal needs if the members that remain are no quorum of an earlier membership."""

from gradmesh.audit.weights import get_applied_weights
from gradmesh.client.cluster import Cluster
from gradmesh.client.descriptions import describe_workers
from gradmesh.client.queries import query_all_workers
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_newest_state
from gradmesh.client.views import read_stored_view, select_view
from gradmesh.errors import InputError
from gradmesh.protocol import Membership, count_attackers, create_mask, is_quorum_of
from gradmesh.worker.query_handler import Query

# The former members that the job needs, whether a remaining member has their published rounds,
# and the waivers that are still in force.
_Inspection = tuple[set[int], bool, set[int]]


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
        if cluster.run is None and cluster.get_addresses().keys() <= indexes:
            raise InputError(
                f"cannot remove {describe_workers(blocking)}: no other member has an address, so "
                "none can show that it has their rounds. First add a successor with --address"
            )
        raise InputError(
            f"cannot remove {describe_workers(blocking)}: each may have published rounds, or a "
            "final model, that no remaining member has. Start each and the other members, and "
            "repeat this command. If that state is lost, start the others and first discard those "
            f"rounds with `gradmesh members waive KITS {' '.join(map(str, blocking))}`"
        )
    return tuple(sorted((required if has_copy else set()) | waived & indexes))


def list_members_with_rows(cluster: Cluster) -> set[int]:
    """A shard can gain or lose its rows, so the signed row counts decide only without a step."""
    membership = cluster.membership
    view = select_view(cluster.query_members().statuses, cluster) or read_stored_view(cluster)
    empty_indexes = set(membership.list_workers_without_rows())
    if view and any((weights := get_applied_weights(view)).values()):
        empty_indexes = {member.index for member in view.members} - weights.keys()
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
    return required, has_copy, set(waived)


def _inspect_deployment(cluster: Cluster, indexes: set[int], *, is_revocation: bool) -> _Inspection:
    """A removed worker that runs gives the members its version. They refuse a revoked one."""
    membership, addresses = cluster.membership, cluster.get_addresses()
    own_addresses = {index: addresses[index] for index in indexes & addresses.keys()}
    own_statuses = query_all_workers(cluster.kit, own_addresses, Query(attachment="none")).statuses
    other_addresses = {i: address for i, address in addresses.items() if i not in indexes}
    statuses = cluster.query_members(addresses=other_addresses).statuses
    if (view := select_view(statuses, cluster)) is None:
        # No waiver counts, because only a member's version shows whether it has expired.
        return _find_required_workers(membership, indexes, membership.version), False, set()
    if not is_revocation:
        connected = {member.index for member in view.members if member.state != "unreachable"}
        indexes = indexes - {s.index for s in own_statuses} - (connected - addresses.keys())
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
    entry_indexes = [status.audit.snapshot_index for status in own_statuses]
    is_following = view.state == "training" and view.term.wait_reason is None
    has_copy = is_revocation and is_following and len(entry_indexes) == len(indexes)
    return required, has_copy and view.audit.snapshot_index >= max(entry_indexes) - 1, waived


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
