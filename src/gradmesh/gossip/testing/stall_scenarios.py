"""Weight tests with the default optimizer and schedule, in which workers stall around resets.

Gradient descent at a constant rate forgets a disturbance. With a decaying rate, the result depends
on the rounds that each worker runs after it. Fault times above 1 are in the job's extension.
"""

import dataclasses
import random
from functools import partial

from gradmesh.gossip.clock import count_tolerated_liars
from gradmesh.gossip.testing.quadratic import (
    create_default_solver,
    create_topology,
    create_weight_test,
)
from gradmesh.gossip.testing.scenario import Scenario
from gradmesh.protocol import NetworkConfig, ProtocolSettings
from gradmesh.simulation import faults
from gradmesh.simulation.scenario import Timing

_SMALL_WORKER_COUNT = 8
# One seed in ten has enough workers for the limits on liars to be active.
_LARGE_SEED_INTERVAL = 10
# Every pause is shorter than this, so no worker may be left out of the result.
_START_TIMEOUT_SECONDS = 120.0


def create_stall_scenario(seed: int) -> Scenario:
    rng = random.Random(seed)
    is_large = seed % _LARGE_SEED_INTERVAL == 9
    worker_count = rng.choice((20, 24, 40)) if is_large else _SMALL_WORKER_COUNT
    rounds = rng.choice((500, 800) if is_large else (500, 500, 800, 2000))
    # Fewer workers could be liars, and get only a limited extension.
    min_count = count_tolerated_liars(worker_count) + 1

    def sample_workers() -> tuple[int, ...]:
        return tuple(rng.sample(range(worker_count), min_count + rng.randint(0, 1)))

    last_loss = rng.choice((rng.uniform(0.1, 0.9), rng.uniform(0.6, 0.9), rng.uniform(0.9, 1)))
    plan = _create_disk_faults(rng, sample_workers(), last_loss)
    plan += _create_stalls(rng, sample_workers(), last_loss, rounds)
    if rng.random() < 0.3:
        plan.append(faults.Slow(workers=sample_workers()))
    network = NetworkConfig(
        liveness_timeout_seconds=rng.choice((0.5, 2.0)),
        start_timeout_seconds=_START_TIMEOUT_SECONDS,
    )
    rate, delay_seconds = rng.choice((0, 0.02)), rng.choice((0.001, 0.003, 0.01))
    messages = faults.MessageFaults(loss_rate=rate, duplicate_rate=rate, reorder_rate=rate)
    scenario = create_weight_test(
        ProtocolSettings(rounds=rounds, seed=seed, network=network),
        create_topology([worker_count]),
        faults=faults.FaultPlan(messages=messages, faults=tuple(plan)),
        seed=seed,
        timing=Timing(sync_seconds=delay_seconds, local_latency_seconds=delay_seconds),
    )
    create_solver = partial(create_default_solver, worker_count=worker_count, rounds=rounds)
    return dataclasses.replace(scenario, create_solver=create_solver)


def _create_disk_faults(
    rng: random.Random, indexes: tuple[int, ...], last_start: float
) -> list[faults.Fault]:
    starts = [rng.uniform(0.05, last_start) for _ in range(rng.choice((0, 0, 1, 9)))]
    return [
        faults.DiskLoss(workers=(rng.choice(indexes),), start=start)
        if rng.random() < 0.7
        else faults.DiskRollback(workers=(rng.choice(indexes),), start=start, backup=0.9 * start)
        for start in (*starts, last_start)
    ]


def _create_stalls(
    rng: random.Random, indexes: tuple[int, ...], reset_start: float, rounds: int
) -> list[faults.Fault]:
    """Return consecutive outages of `indexes`, the first of them near `reset_start`."""
    plan: list[faults.Fault] = []
    start = reset_start + rng.uniform(-20, 100) / rounds
    for _ in range(rng.randint(0, 4)):
        end = start + rng.choice((30, 100, 180, 300)) * rng.uniform(0.7, 1.1) / rounds
        fault_type = rng.choice((faults.Pause,) * 4 + (faults.Kill, faults.Partition))
        plan.append(fault_type(workers=indexes, start=start, end=end))
        start = end + rng.choice((5, 20, 60, 150)) * rng.uniform(0.5, 1) / rounds
    return plan
