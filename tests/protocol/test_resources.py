"""The memory and the log of a worker grow neither with the rounds nor with the terms."""

import gc
import sys
from types import FunctionType, ModuleType

import numpy as np

from gradmesh.simulation.weight_test import create_topology
from gradmesh.storage.segments import FILE_NAMES
from tests.protocol.cluster import create_simulator, list_cores, run_to_position


def measure_retained_bytes(root):
    sizes, pending = {}, [root]
    while pending:
        item = pending.pop()
        if id(item) not in sizes and not isinstance(item, type | ModuleType | FunctionType):
            sizes[id(item)] = sys.getsizeof(item)
            pending += [item.base] if isinstance(item, np.ndarray) else gc.get_referents(item)
    return sum(sizes.values())


def test_memory_and_logs_level_off_under_rerouting_with_one_worker_down():
    faults = [{"kind": "kill", "workers": [3], "start": 0.01}]
    topology = create_topology([4, 16], {0: [0], 1: [0, 1]})
    simulator = create_simulator(topology, 400, faults, network={"reroute_rounds": 2})
    sizes = []
    for position in (40, 100):
        run_to_position(simulator, position)
        disks = [worker.disk for worker in simulator.workers.values()]
        log_bytes = sum(disk.get_size(name) for disk in disks for name in FILE_NAMES)
        sizes.append([measure_retained_bytes(list_cores(simulator)), log_bytes])
    np.testing.assert_array_less(sizes[1], 1.1 * np.array(sizes[0]))
