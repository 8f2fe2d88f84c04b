"""Cases that combine amendments, partitions, damaged disks, late starts and late returns."""

import dataclasses
import random

from msgspec.structs import replace

from gradmesh.simulation import faults
from gradmesh.verification.fuzz.cases import FuzzCase, create_case
from gradmesh.verification.fuzz.injection import Trigger, TriggeredFault

_ABSENCES = (faults.Kill, faults.PowerLoss, faults.Partition, faults.Partition)
_DISK_FAULTS = (faults.DiskLoss, faults.DiskCorruption, faults.DiskRollback)


def create_recovery_case(seed: int) -> FuzzCase:
    """Most faults outlast the start timeout, and finished workers exit before the others return."""
    rng = random.Random(f"recovery/{seed}")
    case = create_case(seed, amendment_counts=(0, 0, 1, 2, 4))
    scenario, network = case.scenario, case.scenario.settings.network
    indexes, triggered = [member.index for member in scenario.members], []
    for _ in range(rng.randint(1, 3)):
        trigger: Trigger = rng.choice(("start", "round", "round", "round", "proposal"))
        progress, seconds = rng.random(), network.start_timeout_seconds * rng.uniform(0.1, 3)
        rng.shuffle(indexes)
        count = rng.randint(1, max(1, len(indexes) // 2))
        stale, absent, others = indexes[:count], indexes[count : 2 * count], indexes[2 * count :]
        damaged = (others or indexes)[: rng.choice((1, 1, 1, 2))]
        # The stale workers return when the absent ones leave, and the damaged ones restart.
        for fault_type, workers, delay, duration in (
            (rng.choice(_ABSENCES), stale, 0.0, seconds),
            (rng.choice(_ABSENCES), absent, seconds, 2 * network.start_timeout_seconds),
            (rng.choice((*_DISK_FAULTS, faults.Kill)), damaged, seconds, 0.0),
        ):
            fault = fault_type(workers=tuple(sorted(workers)))
            triggered.append(TriggeredFault(fault, trigger, None, progress, delay, duration))
    network = replace(network, linger_seconds=1.5 * network.start_timeout_seconds)
    scenario = dataclasses.replace(
        scenario,
        settings=replace(scenario.settings, network=network),
        faults=replace(scenario.faults, faults=()),
    )
    return dataclasses.replace(case, scenario=scenario, triggered_faults=tuple(triggered))
