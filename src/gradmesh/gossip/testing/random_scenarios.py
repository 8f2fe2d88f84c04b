"""Weight tests with a random topology, random timing and a random mix of all faults.

Faults end in the first part of the run, apart from a few permanent ones that leave a connected
majority. Seeds from `FIRST_ROLLBACK_SEED` on instead have one rollback, mostly in the last rounds,
at which other workers restart and so forget their heartbeat tables. Seeds from
`FIRST_MULTIPLE_DISK_SEED` on damage several disks at once, during outages of other workers.
Seeds from `FIRST_LATE_SEED` on repeat the first seeds with their faults spread over the whole run.
Seeds from `FIRST_STALL_SEED` on are those of `stall_scenarios`.
"""

import dataclasses
import math
import random
from typing import Any, TypeVar

from msgspec.structs import replace

from gradmesh.gossip.testing.quadratic import create_topology, create_weight_test
from gradmesh.gossip.testing.scenario import Scenario
from gradmesh.gossip.testing.stall_scenarios import create_stall_scenario
from gradmesh.protocol import (
    Amendment,
    GenerationConfig,
    Member,
    Membership,
    NetworkConfig,
    ProtocolSettings,
    Site,
)
from gradmesh.simulation import faults
from gradmesh.simulation.scenario import Timing, decode_amendment

WindowType = TypeVar("WindowType", bound=faults.Window)

FIRST_ROLLBACK_SEED = 1_000_000
FIRST_MULTIPLE_DISK_SEED = 3_000_000
FIRST_LATE_SEED = 5_000_000
FIRST_STALL_SEED = 7_000_000

_ROUNDS = 700
_FAULT_PERIOD, _LATE_FAULT_PERIOD = 0.35, 0.98
# One seed in ten has enough workers for the defence and the checks on liars to be active.
_LARGE_SEED_INTERVAL = 10
_LARGE_WORKER_COUNT = 21
_FAULT_TYPES: tuple[type[faults.Fault], ...] = (
    faults.Slow,
    faults.Pause,
    faults.Partition,
    faults.Partition,
    faults.Kill,
    faults.PowerLoss,
    faults.DiskLoss,
    faults.DiskCorruption,
    faults.DiskRollback,
    faults.DiskFull,
    faults.CrashPoints,
    faults.ClockSkew,
)


def create_random_scenario(seed: int) -> Scenario:
    if seed >= FIRST_STALL_SEED:
        return create_stall_scenario(seed)
    is_late = seed >= FIRST_LATE_SEED
    seed, period = (
        (seed - FIRST_LATE_SEED, _LATE_FAULT_PERIOD) if is_late else (seed, _FAULT_PERIOD)
    )
    rng = random.Random(seed)
    sites, members = _create_random_topology(rng, is_large=seed % _LARGE_SEED_INTERVAL == 9)
    if is_late or seed < FIRST_ROLLBACK_SEED:
        plan = [_create_random_fault(rng, members, period) for _ in range(rng.randint(1, 7))]
        amendments = _add_permanent_change(rng, sites, members, plan, period)
    elif seed < FIRST_MULTIPLE_DISK_SEED:
        plan, amendments = _create_rollback_with_restarts(rng, members), []
    else:
        plan = _create_simultaneous_disk_faults(rng, members)
        amendments = _add_permanent_change(rng, sites, members, plan, period)
    settings = ProtocolSettings(
        rounds=_ROUNDS,
        seed=seed,
        network=NetworkConfig(
            reroute_rounds=rng.choice((5, 20, 60)),
            liveness_timeout_seconds=0.3,
            start_timeout_seconds=1.0,
        ),
        generations=GenerationConfig(absence_rounds=40, reset_interval_rounds=15, audit_rounds=50),
    )
    message_faults = faults.MessageFaults(
        loss_rate=rng.choice((0, 0.02, 0.2)),
        duplicate_rate=rng.choice((0, 0.02, 0.2)),
        reorder_rate=rng.choice((0, 0.02, 0.2)),
        cut_rate=rng.choice((0, 0.02)),
        end=period,
    )
    return create_weight_test(
        settings,
        (sites, members),
        learning_rate=0.1,
        added_worker_count=sum(amendment.action == "add" for _, amendment in amendments),
        faults=faults.FaultPlan(messages=message_faults, faults=tuple(plan)),
        seed=seed,
        timing=Timing(
            sync_seconds=rng.choice((0.0002, 0.002, 0.012)),
            remote_latency_seconds=rng.choice((0.001, 0.01, 0.02)),
            restart_seconds=rng.choice((0.005, 0.1)),
            jitter=rng.choice((0.1, 0.9)),
        ),
        amendments=amendments,
    )


def extend_scenario(scenario: Scenario, factor: int) -> Scenario:
    """Return a scenario with `factor` times the rounds and the same faults in the same rounds."""

    def scale_window(window: WindowType) -> WindowType:
        values = {name: getattr(window, name, None) for name in ("start", "end", "backup")}
        return replace(window, **{name: value / factor for name, value in values.items() if value})

    plan = scenario.faults
    return dataclasses.replace(
        scenario,
        settings=replace(scenario.settings, rounds=scenario.settings.rounds * factor),
        faults=faults.FaultPlan(
            messages=scale_window(plan.messages), faults=tuple(map(scale_window, plan.faults))
        ),
        amendments=[(start / factor, amendment) for start, amendment in scenario.amendments],
    )


def _create_random_topology(
    rng: random.Random, *, is_large: bool
) -> tuple[list[Site], list[Member]]:
    while True:
        sizes = [rng.randint(1, 4) for _ in range(rng.randint(1, 3))]
        if is_large:
            sizes = [math.ceil(size * _LARGE_WORKER_COUNT / sum(sizes)) for size in sizes]
        numbers = range(len(sizes))
        dials = {i: [j for j in numbers if i == j or rng.random() < 0.6] for i in numbers}
        outbound_rate = rng.choice((0, 0.3, 0.6))
        outbound_only = [i for i in range(sum(sizes)) if rng.random() < outbound_rate]
        sites, members = create_topology(sizes, dials, outbound_only)
        if len(members) > 1 and _is_connected(sites, members):
            return sites, members


def _create_random_fault(rng: random.Random, members: list[Member], period: float) -> faults.Fault:
    fault_type = rng.choice(_FAULT_TYPES)
    start = rng.uniform(0, period)
    options: dict[str, Any] = {
        "start": start,
        "end": min(start + rng.choice((0, 0.01, 0.05, 0.3)) * rng.random(), period),
    }
    scope = rng.random()
    if scope < 0.2:
        options["sites"] = (rng.choice(members).site,)
    elif scope < 0.3:
        options["workers"] = tuple(member.index for member in members)
    else:
        options["workers"] = tuple(
            member.index for member in rng.sample(members, rng.randint(1, 2))
        )
    if fault_type is faults.Partition:
        options["direction"] = rng.choice(("both", "inbound", "outbound"))
    elif fault_type is faults.DiskRollback:
        options["backup"] = start * rng.choice((0.5, 0.9, 0.99))
    elif fault_type is faults.CrashPoints:
        options["rate"] = rng.choice((0.01, 0.1))
    elif fault_type is faults.ClockSkew:
        options["rate"] = rng.choice((0.5, 2))
    elif fault_type is faults.Slow:
        options["speed"] = rng.choice((0.33, 0.05))
    return fault_type(**options)


def _create_rollback_with_restarts(rng: random.Random, members: list[Member]) -> list[faults.Fault]:
    index, *peers = rng.sample([member.index for member in members], len(members))
    start = rng.choice((rng.uniform(0.1, _FAULT_PERIOD), 1.0, 1.0))
    backup = start - rng.choice((1, 2, 4, 30)) / _ROUNDS
    restarted = peers[: rng.choice((len(peers), rng.randint(1, len(peers))))]
    return [
        faults.DiskRollback(workers=(index,), start=start, backup=backup),
        faults.Kill(workers=tuple(restarted), start=start, end=start),
    ]


def _create_simultaneous_disk_faults(
    rng: random.Random, members: list[Member]
) -> list[faults.Fault]:
    indexes = [member.index for member in members]
    start = rng.uniform(0.1, 0.3)

    def sample_workers() -> tuple[int, ...]:
        return tuple(rng.sample(indexes, rng.randint(1, len(indexes))))

    def sample_end() -> float:
        return start + rng.choice((0, 0, 0.005, 0.05)) * rng.random()

    backup = start * rng.choice((0.3, 0.9))
    disk_faults: list[faults.Fault] = [
        faults.DiskLoss(),
        faults.DiskCorruption(),
        faults.DiskRollback(backup=backup),
    ]
    disk_faults_in_use = rng.sample(disk_faults, rng.randint(1, len(disk_faults)))
    plan: list[faults.Fault] = [
        replace(rng.choice(disk_faults_in_use), workers=(index,), start=start, end=sample_end())
        for index in sample_workers()
    ]
    for _ in range(rng.randint(0, 2)):
        outage_type = rng.choice((faults.Partition, faults.Pause, faults.Kill))
        outage_start = start - rng.choice((0, 0.03, 0.1))
        plan.append(outage_type(workers=sample_workers(), start=outage_start, end=sample_end()))
    return plan


def _add_permanent_change(
    rng: random.Random,
    sites: list[Site],
    members: list[Member],
    plan: list[faults.Fault],
    period: float,
) -> list[tuple[float, Amendment]]:
    """Maybe end a worker or a link for good, or change the membership. Return the amendments."""
    start, member = rng.uniform(0, period), rng.choice(members)
    others = [other for other in members if other is not member]
    if len(others) < 2 or not _is_connected(sites, others):
        return []
    match rng.choice(("none", "none", "none", "kill", "link", "remove", "add")):
        case "kill":
            plan.append(faults.Kill(workers=(member.index,), start=start))
        case "link":
            peer = rng.choice(others).index
            membership = _create_membership(sites, members)
            if any(membership.can_dial(member.index, m.index) for m in others if m.index != peer):
                plan.append(faults.Partition(workers=(member.index,), peers=(peer,), start=start))
        case "remove":
            return [(start, Amendment(1, "remove", member))]
        case "add":
            added = Member(len(members), member.site, member.is_dialable)
            if _is_connected(sites, [*members, added]):
                return [(start, Amendment(1, "add", added))]
    return []


def _is_connected(sites: list[Site], members: list[Member]) -> bool:
    return not _create_membership(sites, members).find_disconnected_sites()


def _create_membership(sites: list[Site], members: list[Member]) -> Membership:
    return Membership(sites, members, decode_amendment)
