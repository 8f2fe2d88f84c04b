"""The standard fault mix. Intervals are fractions of the same run's duration without faults."""

import random

from benchmarks.peers.task import Task

LOSS_RATE = 0.02
DUPLICATE_RATE = 0.01
REROUTE_FRACTION = 0.03
SLOWDOWN_FACTOR = 3
KILL_INTERVAL = (0.2, 0.3)
PARTITION_INTERVAL = (0.5, 0.6)


def select_slow_workers(task: Task) -> list[int]:
    return _select_workers(task, "slow", 0.1)


def select_killed_workers(task: Task) -> list[int]:
    return _select_workers(task, "killed", 0.05)


def select_attackers(task: Task) -> list[int]:
    """Return as many as gradmesh tolerates."""
    return _select_workers(task, "attacker", 1 / 20)[: task.worker_count // 20]


def _select_workers(task: Task, purpose: str, fraction: float) -> list[int]:
    """Exclude worker 0, whose machine runs the peers' central server."""
    count = max(1, round(fraction * task.worker_count))
    return random.Random(f"{purpose} {task.seed}").sample(range(1, task.worker_count), count)
