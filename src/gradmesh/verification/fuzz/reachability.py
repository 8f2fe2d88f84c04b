"""Who can train under the faults that are in force, derived without the protocol's routing."""

from collections.abc import Collection

from gradmesh.protocol import Roster
from gradmesh.simulation.faults import BlockedDial, CrashPoints
from gradmesh.simulation.simulator import Simulator

_MEMBERS_PER_ATTACKER = 20


def is_quorum(indexes: Collection[int], members: Collection[int]) -> bool:
    count = len(set(indexes).intersection(members))
    attacker_count = len(members) // _MEMBERS_PER_ATTACKER
    if 2 * count == len(members) and not attacker_count:
        return min(members) in indexes
    return 2 * count > len(members) + attacker_count


def count_tolerated_restores(members: Collection[int]) -> int:
    return max(1, len(members) // _MEMBERS_PER_ATTACKER)


def find_connected_workers(simulator: Simulator, leader: int) -> set[int]:
    """Return the running members that have a path of working dials to `leader`."""
    remaining = {index for index in simulator.membership.members if _is_running(simulator, index)}
    connected = [leader] if leader in remaining else []
    for target in connected:
        remaining.difference_update(connected)
        connected += [index for index in remaining if _can_connect(simulator, index, target)]
    return set(connected)


def has_connected_quorum(
    simulator: Simulator, empty_workers: frozenset[int], caught_up: set[int]
) -> bool:
    """Return whether a quorum that computes, and has rows, can reach a candidate that can step."""
    members, is_stalled = simulator.membership.members, simulator.schedule.is_stalled
    settings = simulator.scenario.settings
    roster = Roster(simulator.membership, settings.seed, is_defended=settings.influence.enabled)
    for leader in simulator.membership.find_candidates():
        connected = find_connected_workers(simulator, leader)
        group = {index for index in connected if not is_stalled(index, "gradients")}
        if (
            group - empty_workers
            and is_quorum(group, members)
            and _has_published_rounds(simulator, group, caught_up)
            and not is_stalled(leader, "optimizer")
            and _has_cosigners(simulator, roster, leader, connected)
        ):
            return True
    return False


def can_spread_final_model(simulator: Simulator, finished_workers: set[int]) -> bool:
    """Return whether a dial connects a holder of the final model and an unfinished member."""
    running = {index for index in simulator.membership.members if _is_running(simulator, index)}
    return any(
        _can_connect(simulator, holder, index) or _can_connect(simulator, index, holder)
        for holder in running
        if simulator.workers[holder].has_final_model()
        for index in running - finished_workers
    )


def _has_cosigners(simulator: Simulator, roster: Roster, leader: int, connected: set[int]) -> bool:
    """Return whether enough co-signers of one of its terms are in `connected`, and can step."""
    available = {i for i in connected if not simulator.schedule.is_stalled(i, "optimizer")}
    return any(
        1 + len(available.intersection(roster.list_cosigners(term))) >= roster.signature_count
        for term in range(roster.cycle_length)
        if roster.get_leader(term) == leader
    )


def _has_published_rounds(simulator: Simulator, group: set[int], caught_up: set[int]) -> bool:
    """Return whether `group` overlaps every quorum since its newest version in an intact disk."""
    cores = [core for index in sorted(group) if (core := simulator.workers[index].core)]
    header = max((core.relay.version.header for core in cores), key=lambda header: header.id)
    cores = [core for core in cores if core.index not in caught_up]
    empty = [core for core in cores if core.admission.is_incomplete]
    lost = {core.index for core in empty if core.committer.pending.has_trained}
    incomplete = {core.index for core in empty} if header.number else lost
    restarted = [c.index for c in cores if c.admission.nonce and c.index not in incomplete]
    for version in range(header.membership_version, simulator.membership.version + 1):
        members = simulator.membership.copy_version(version).members
        restored = [index for index in restarted if index in members]
        intact = group.difference(incomplete, restored[: count_tolerated_restores(members)])
        has_all_members = group >= members.keys() & simulator.membership.members.keys()
        if members.keys() - group and not is_quorum(
            group - lost if has_all_members else intact, members
        ):
            return False
    return True


def _is_running(simulator: Simulator, index: int) -> bool:
    worker, schedule = simulator.workers[index], simulator.schedule
    return bool(worker.core) and not (
        worker.is_paused
        or worker.disk.is_full
        or schedule.is_stalled(index, "sync")
        or schedule.find_active(CrashPoints, index)
    )


def _can_connect(simulator: Simulator, dialer: int, target: int) -> bool:
    schedule, core = simulator.schedule, simulator.workers[dialer].core
    assert core is not None
    # A worker that is cut off from the old members cannot learn of an added one.
    return core.membership.can_dial(dialer, target) and not (
        schedule.find_link_fault(BlockedDial, dialer, target)
        or schedule.is_blocked(dialer, target)
        or schedule.is_blocked(target, dialer)
    )
