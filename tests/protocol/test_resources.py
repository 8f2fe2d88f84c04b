"""The memory and the log of a worker grow neither with the rounds nor with the terms."""

import gc
import sys
from types import FunctionType, ModuleType

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import InfluenceConfig, Push
from gradmesh.simulation.faults import Kill
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    apply_fault,
    create_settings,
    create_simulator,
    find_leader,
    get_term,
    list_nodes,
    run_to_position,
)
from tests.protocol.operations import assert_resumes, start_job, start_workers, stop_workers


def list_retained_objects(root):
    objects, pending = {}, [root]
    while pending:
        item = pending.pop()
        if id(item) not in objects and not isinstance(item, type | ModuleType | FunctionType):
            objects[id(item)] = item
            pending += [item.base] if isinstance(item, np.ndarray) else gc.get_referents(item)
    return list(objects.values())


def measure_retained_bytes(root):
    return sum(map(sys.getsizeof, list_retained_objects(root)))


@pytest.mark.parametrize("enabled", [False, True])
def test_a_leader_retains_no_push_of_an_earlier_term(enabled):
    settings = create_settings(100, reroute_rounds=3)
    settings = replace(settings, influence=InfluenceConfig(enabled=enabled))
    simulator = create_simulator(create_topology([13, 13]), settings=settings)
    for position in range(4, 14):
        run_to_position(simulator, position)
        node = simulator.workers[find_leader(simulator)].node
        pushes = [item for item in list_retained_objects(node) if isinstance(item, Push)]
        assert all(p.votes[p.sender].term >= get_term(node) for p in pushes)


def test_memory_and_logs_level_off_under_rerouting_with_one_worker_down():
    faults = [{"kind": "kill", "workers": [3], "start": 0.001}]
    topology = create_topology([2, 3], {0: [0], 1: [0, 1]})
    simulator = create_simulator(topology, 10_000, faults, network={"reroute_rounds": 2})
    sizes = []
    for position in (900, 1412):
        run_to_position(simulator, position)
        disks = [worker.disk for worker in simulator.workers.values()]
        log_bytes = sum(disk.get_size(name) for disk in disks for name in disk.list_names())
        sizes.append([measure_retained_bytes(list_nodes(simulator)), log_bytes])
    np.testing.assert_array_less(sizes[1], 1.1 * np.array(sizes[0]))


def test_restarts_without_a_quorum_do_not_lengthen_the_log():
    simulator, sizes = start_job(3), []
    stop_workers(simulator, [1, 2])
    worker = simulator.workers[0]
    for _ in range(10):
        apply_fault(simulator, Kill(workers=(0,)), 0.1)
        simulator.queue.run_for(1)
        sizes.append([worker.disk.get_size(name) for name in sorted(worker.disk.list_names())])

    assert sizes[-1] == sizes[1]
    assert worker.log_condition == "intact"
    start_workers(simulator, [1])
    assert_resumes(simulator, [0, 1], 9)
