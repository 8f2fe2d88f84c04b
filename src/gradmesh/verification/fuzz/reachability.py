"""Who can train under the faults that are in force, derived without the protocol's routing."""

from collections.abc import Collection

from gradmesh.protocol import Roster, list_term_members
from gradmesh.simulation.faults import BlockedDial, CrashPoints
from gradmesh.simulation.simulator import Simulator

_MEMBERS_PER_ATTACKER = 20


def is_quorum(indexes: Collection[int], members: Collection[int]) -> bool:
    count = len(set(indexes).intersection(members))
    attacker_count = len(members) // _MEMBERS_PER_ATTACKER
    if 2 * count == len(members) and not attacker_count:
        return min(members) in indexes
    return 2 * count > len(members) + attacker_count


def find_connected_workers(simulator: Simulator, leader: int) -> set[int]:
    """Return the running members that have a path of working dials to `leader`."""
    remaining = {index for index in simulator.membership.members if _is_running(simulator, index)}
    connected = [leader] if leader in remaining else []
    for target in connected:
        remaining.difference_update(connected)
        connected += [index for index in remaining if _can_connect(simulator, index, target)]
    return set(connected)


def has_connected_quorum(simulator: Simulator, empty_workers: frozenset[int]) -> bool:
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
            and is_quorum(group, _find_remaining_members(simulator, group))
            and not is_stalled(leader, "optimizer")
            and _has_cosigners(simulator, roster, leader)
        ):
            return True
    return False


def _has_cosigners(simulator: Simulator, roster: Roster, leader: int) -> bool:
    """Return whether enough co-signers of one of its terms can step, and can dial `leader`."""
    available = {
        index
        for index in roster.members
        if _is_running(simulator, index) and _can_connect(simulator, index, leader)
        if not simulator.schedule.is_stalled(index, "optimizer")
    }
    return any(
        1 + len(available.intersection(roster.list_cosigners(term))) >= roster.signature_count
        for term in range(roster.cycle_length)
        if roster.get_leader(term) == leader
    )


def _find_remaining_members(simulator: Simulator, group: set[int]) -> set[int]:
    """Return the members that were also members in the term of the newest version in `group`."""
    cores = filter(None, (simulator.workers[index].core for index in group))
    term, membership = max(core.relay.version.id.term for core in cores), simulator.membership
    earlier = list_term_members(membership, term) if term else membership.copy_version(0).members
    return membership.members.keys() & earlier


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
