"""Who can train under the faults that are in force, derived without the protocol's routing."""

from collections.abc import Collection

from gradmesh.protocol import TERMS_PER_VERSION, Roster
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


def find_contributors(simulator: Simulator, connected: set[int]) -> set[int]:
    is_stalled = simulator.schedule.is_stalled
    return {i for i in connected if not (is_stalled(i, "gradients") or is_stalled(i, "optimizer"))}


def has_connected_quorum(
    simulator: Simulator, empty_workers: frozenset[int], unverified: set[int]
) -> bool:
    """Return whether a quorum that computes, and has rows, can reach a candidate."""
    members, settings = simulator.membership.members, simulator.scenario.settings
    roster = Roster(simulator.membership, settings.seed, is_defended=settings.influence.enabled)
    for leader in simulator.membership.find_candidates():
        connected = find_connected_workers(simulator, leader)
        group = find_contributors(simulator, connected)
        if (
            group - empty_workers
            and is_quorum(group, members)
            and _has_committed_entries(simulator, connected, unverified)
            and _has_cosigners(roster, leader, connected)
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


def _has_cosigners(roster: Roster, leader: int, connected: set[int]) -> bool:
    """Return whether enough co-signers of one of its terms are in `connected`."""
    return any(
        1 + len(connected.intersection(roster.list_cosigners(term))) >= roster.signature_count
        for term in range(roster.cycle_length)
        if roster.get_leader(term) == leader
    )


def _has_committed_entries(simulator: Simulator, voters: set[int], unverified: set[int]) -> bool:
    """Return whether `voters` has all members, or a verified quorum, since its newest entry."""
    nodes = filter(None, (simulator.workers[index].node for index in voters))
    term = max(node.state.entry.term for node in nodes)
    versions = range(term // TERMS_PER_VERSION, simulator.membership.version + 1)
    return all(
        voters >= earlier.members.keys() or is_quorum(voters - unverified, earlier.members)
        for earlier in map(simulator.membership.copy_version, versions)
    )


def _is_running(simulator: Simulator, index: int) -> bool:
    worker, schedule = simulator.workers[index], simulator.schedule
    return bool(worker.node) and not (
        worker.is_paused
        or worker.disk.is_full
        or schedule.is_stalled(index, "sync")
        or schedule.find_active(CrashPoints, index)
    )


def _can_connect(simulator: Simulator, dialer: int, target: int) -> bool:
    schedule, node = simulator.schedule, simulator.workers[dialer].node
    assert node is not None
    # A worker that is cut off from the old members cannot learn of an added one.
    return node.membership.can_dial(dialer, target) and not (
        schedule.find_link_fault(BlockedDial, dialer, target)
        or schedule.is_blocked(dialer, target)
        or schedule.is_blocked(target, dialer)
    )
