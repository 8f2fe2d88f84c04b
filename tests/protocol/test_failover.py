"""How long faults stall the other workers, in simulated time."""

import numpy as np
import pytest

from gradmesh.protocol import WorkerCore
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    get_term,
    isolate_workers,
    list_cores,
    run_to_position,
)

TIMEOUT_SECONDS = 2.0


class TimedCore(WorkerCore):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.version_times = []

    def poll(self, now):
        self.now = now
        return super().poll(now)

    def _handle_version(self, now):
        self.version_times.append(now)
        super()._handle_version(now)


def start_job(topology, **options):
    simulator = create_simulator(topology, 10_000, core_type=TimedCore, **options)
    run_to_position(simulator, 25)
    return simulator


def measure_rounds(simulator, excluded=()):
    """Return the median and the longest time that any worker has waited for a version."""
    cores = (core for core in list_cores(simulator) if core.index not in excluded)
    gaps = np.concatenate([np.diff([*core.version_times, core.now]) for core in cores])
    return np.median(gaps), gaps.max()


def select_victims(simulator, role):
    leader, members = find_leader(simulator), simulator.membership.members
    if role == "leader":
        return [leader]
    if role == "leader_site":
        return [index for index in members if members[index].site == members[leader].site]
    routers = [core.control.router for core in list_cores(simulator)]
    paths = [(router.push if role == "aggregator" else router.pull).path for router in routers]
    return [max(filter(None, paths), key=len)[-2]]


CASES = [
    ("flat", "leader"),
    *(
        (topology, role)
        for topology in ("two_levels", "six_sites", "chain", "neutral_zone")
        for role in ("leader", "aggregator", "relay")
    ),
    ("six_sites", "leader_site"),
]


@pytest.mark.parametrize(("topology", "role"), CASES)
def test_a_killed_process_costs_no_timeout(topology, role):
    simulator = start_job(topology)
    victims = select_victims(simulator, role)
    simulator.schedule.is_held_down = victims.__contains__
    for index in victims:
        simulator.workers[index].kill(is_power_loss=False)
    simulator.queue.run_for(TIMEOUT_SECONDS / 2)
    round_seconds, stall_seconds = measure_rounds(simulator, victims)
    assert stall_seconds <= 5 * round_seconds


@pytest.mark.parametrize(("topology", "role"), CASES)
def test_a_silent_loss_costs_one_timeout(topology, role):
    simulator = start_job(topology)
    isolate_workers(simulator, victims := select_victims(simulator, role))
    simulator.queue.run_for(1.5 * TIMEOUT_SECONDS)
    round_seconds, stall_seconds = measure_rounds(simulator, victims)
    assert stall_seconds <= TIMEOUT_SECONDS + 5 * round_seconds


@pytest.mark.parametrize("topology", ["flat", "two_levels", "six_sites", "chain", "neutral_zone"])
def test_a_scheduled_term_change_costs_at_most_one_round(topology):
    simulator = start_job(topology, network={"reroute_rounds": 10})
    run_to_position(simulator, 65)
    round_seconds, stall_seconds = measure_rounds(simulator)
    assert min(map(get_term, list_cores(simulator))) >= 6
    assert stall_seconds <= 2 * round_seconds
