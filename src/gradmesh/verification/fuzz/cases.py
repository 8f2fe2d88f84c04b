"""The job and the faults of a seed."""

import dataclasses
import random
from dataclasses import dataclass
from typing import Any, get_args

from msgspec.structs import replace

from gradmesh.optimizers.config import OptimizerName, ScheduleName, TrainingConfig
from gradmesh.protocol import (
    Amendment,
    Member,
    NetworkConfig,
    ProtocolSettings,
    Site,
    TrackingConfig,
)
from gradmesh.simulation import faults
from gradmesh.simulation.scenario import ConnectionModel, Scenario, Timing
from gradmesh.simulation.weight_test import create_weight_test
from gradmesh.training.defaults import resolve_training_defaults
from gradmesh.verification.fuzz.injection import Role, Trigger, TriggeredFault
from gradmesh.verification.fuzz.large_models import sample_large_model
from gradmesh.verification.fuzz.topologies import is_connected, sample_topology

# Lower seeds have the default optimizer and schedule.
FIRST_VARIED_SEED = 1_000_000
# Lower seeds use nothing that is meant for large models.
FIRST_LARGE_MODEL_SEED = 4_000_000
_FAULT_WEIGHTS: dict[type[faults.Fault], int] = {
    faults.Kill: 4,
    faults.PowerLoss: 3,
    faults.Pause: 3,
    faults.Partition: 4,
    faults.BlockedDial: 3,
    faults.Slow: 2,
    faults.Stall: 2,
    faults.DiskLoss: 1,
    faults.DiskCorruption: 1,
    faults.DiskRollback: 1,
    faults.DiskFull: 1,
    faults.CrashPoints: 1,
    faults.ClockSkew: 1,
}


@dataclass(frozen=True, slots=True)
class FuzzCase:
    """A weight test. Every fault of `scenario` that can stop a worker or a link has an end.

    Attributes:
        extended_rounds: The length that the operator sets after the job has finished, or 0.
    """

    scenario: Scenario
    triggered_faults: tuple[TriggeredFault, ...] = ()
    empty_workers: frozenset[int] = frozenset()
    training: TrainingConfig | None = None
    has_small_limits: bool = False
    extended_rounds: int = 0

    @property
    def is_steered(self) -> bool:
        return any(item.action in ("set", "finish") for _, item in self.scenario.amendments)

    @property
    def weight_count(self) -> int:
        """The number of values of the model that precede its tables."""
        tensors = self.scenario.settings.tensors
        return tensors[0].row_count if tensors else len(self.scenario.initial_model)


def create_case(
    seed: int, amendment_counts: tuple[int, ...] = (0,) * 8 + (1, 3), *, is_continuous: bool = False
) -> FuzzCase:
    rng = random.Random(seed)
    sites, members, empty_workers = sample_topology(rng)
    settings = _sample_settings(rng, seed)
    amendments = _sample_amendments(
        rng, rng.choice(amendment_counts), sites, members, empty_workers
    )
    planned = [_sample_planned_fault(rng, members) for _ in range(rng.choice((0, 0, 1, 2, 5)))]
    training = _sample_training(seed, settings.rounds) if seed >= FIRST_VARIED_SEED else None
    if training and is_continuous and not settings.validation_rounds:
        training = replace(training, mode="continuous", decay_rounds=settings.rounds // 2)
    added_count = sum(amendment.action == "add" for _, amendment in amendments)
    bandwidth = None
    if seed >= FIRST_LARGE_MODEL_SEED:
        settings, bandwidth = sample_large_model(settings, len(members) + added_count)
    scenario = create_weight_test(
        settings,
        (sites, members),
        training,
        empty_workers=empty_workers,
        added_worker_count=added_count,
        best_position=rng.randint(1, 2 * settings.rounds),
        faults=faults.FaultPlan(messages=_sample_message_faults(rng), faults=tuple(planned)),
        seed=seed,
        timing=Timing(
            sync_seconds=rng.choice((0.0002, 0.002, 0.012)),
            remote_latency_seconds=rng.choice((0.001, 0.005, 0.015)),
            restart_seconds=rng.choice((0.005, 0.1, 0.5)),
            jitter=rng.choice((0.1, 0.3, 0.9)),
            vector_seconds=rng.choice((0.0001, 0.0001, 0.005)),
        ),
        connections=ConnectionModel(rng.choice((0, 3)), rng.choice((0, 0.1)), rng.random() < 0.5),
        amendments=amendments,
        bandwidth=bandwidth,
    )
    count = rng.choice((0, 1, 1, 2, 3, 6))
    triggered = [_sample_triggered_fault(rng, len(members), settings) for _ in range(count)]
    if rng.random() < 0.35:
        triggered += _sample_lasting_faults(rng, members)
    has_small_limits = seed >= FIRST_LARGE_MODEL_SEED and rng.random() < 0.5
    return FuzzCase(
        scenario, tuple(triggered), frozenset(empty_workers), training, has_small_limits
    )


def create_control_case(
    case: FuzzCase, starts: list[float] | None = None, *, is_provisioned: bool = False
) -> FuzzCase:
    """Return the same job without faults, with its first amendments at `starts`, or all at 0.

    With `is_provisioned`, the job begins with the resulting members, so its first step has them.
    """
    planned = [amendment for _, amendment in case.scenario.amendments]
    amendments = list(
        zip([0.0] * len(planned) if starts is None else starts, planned, strict=False)
    )
    # An added worker takes part as soon as possible, so that `starts` can place its first step.
    timing = dataclasses.replace(case.scenario.timing, restart_seconds=0.0)
    scenario = dataclasses.replace(
        case.scenario, faults=faults.FaultPlan(), amendments=amendments, timing=timing
    )
    if is_provisioned:
        members = list(scenario.create_membership(len(amendments)).members.values())
        scenario = dataclasses.replace(scenario, members=members, amendments=[])
    return dataclasses.replace(case, scenario=scenario, triggered_faults=())


def _sample_training(seed: int, rounds: int) -> TrainingConfig:
    """With a low learning rate, the model does not converge, and so retains every missed step.

    A constant rate is always low, because an adaptive optimizer oscillates at a high one.
    """
    rng = random.Random(f"training/{seed}")
    optimizer, schedule = rng.choice(get_args(OptimizerName)), rng.choice(get_args(ScheduleName))
    values = {"rounds": rounds, "optimizer": optimizer, "schedule": schedule}
    if rng.random() < 0.6 or schedule == "constant":
        # An adaptive step has the length of the rate, and the optimum is 1 / 45 or more.
        values["learning_rate"] = (1.0 if optimizer in ("sgd", "momentum") else 0.01) / rounds
    return resolve_training_defaults(TrainingConfig(**values), values)


def _sample_settings(rng: random.Random, seed: int) -> ProtocolSettings:
    timeout = rng.choice((0.5, 0.5, 2.0))
    rounds = rng.choices((20, 30, 45, 70, 120, 300), (20, 20, 25, 22, 11, 2))[0]
    return ProtocolSettings(
        rounds=rounds,
        local_steps=rng.choice((1, 2, 8)),
        validation_rounds=rng.choice((1, 2, 7)) if rng.random() < 0.15 else 0,
        seed=seed,
        network=NetworkConfig(
            reroute_rounds=rng.choice((1, 3, 8, 8, 20, 20, 60, 60, 60)),
            liveness_timeout_seconds=timeout,
            start_timeout_seconds=10 * timeout,
            # A finished worker must outlast every fault, or a healed one may find nobody.
            linger_seconds=1e6,
        ),
        tracking=TrackingConfig(share_bits=rng.choice((8, 8, 16, 64))),
        positive_rate=0.05 if seed % 4 else 0.0,
    )


def _sample_message_faults(rng: random.Random) -> faults.MessageFaults:
    return faults.MessageFaults(
        loss_rate=rng.choice((0, 0, 0.02, 0.1)),
        duplicate_rate=rng.choice((0, 0, 0.01, 0.1)),
        reorder_rate=rng.choice((0, 0, 0.02, 0.2)),
        cut_rate=rng.choice((0, 0, 0.001, 0.005)),
        end=rng.choice((None, rng.random())),
    )


def _sample_fault(rng: random.Random, worker_count: int) -> faults.Fault:
    """Return a fault without workers and times."""
    fault_type = rng.choices(list(_FAULT_WEIGHTS), list(_FAULT_WEIGHTS.values()))[0]
    values: dict[str, tuple[Any, ...]] = {
        "direction": ("both", "inbound", "outbound"),
        "peers": (None, _sample_indexes(rng, worker_count)),
        "resets": (False, True),
        "operation": ("gradients", "gradients", "optimizer", "sync"),
        "speed": (0.33, 0.33, 0.05),
        "rate": (0.5, 2) if fault_type is faults.ClockSkew else (0.01, 0.1),
    }
    names = [name for name in values if name in fault_type.__struct_fields__]
    return fault_type(**{name: rng.choice(values[name]) for name in names})


def _sample_indexes(rng: random.Random, worker_count: int) -> tuple[int, ...]:
    count = rng.choice((1, 1, 2, rng.randint(1, worker_count)))
    return tuple(sorted(rng.sample(range(worker_count), min(count, worker_count))))


def _sample_planned_fault(rng: random.Random, members: list[Member]) -> faults.Fault:
    fault = _sample_fault(rng, len(members))
    start = round(rng.choice((rng.random(), rng.random(), rng.uniform(0.9, 1))), 3)
    end = round(min(1, start + rng.choice((0, 0.05, 0.3, 1)) * rng.random()), 3)
    is_permanent = isinstance(fault, faults.Slow | faults.ClockSkew) and rng.random() < 0.5
    fault = replace(fault, start=start, end=None if is_permanent else end)
    if isinstance(fault, faults.DiskRollback):
        fault = replace(fault, backup=start * rng.choice((0.5, 0.9, 0.99)))
    if rng.random() < 0.2:
        return replace(fault, sites=(rng.choice(members).site,))
    return replace(fault, workers=_sample_indexes(rng, len(members)))


def _sample_triggered_fault(
    rng: random.Random, worker_count: int, settings: ProtocolSettings
) -> TriggeredFault:
    timeout = settings.network.liveness_timeout_seconds
    return TriggeredFault(
        _sample_fault(rng, worker_count),
        rng.choice(get_args(Trigger)),
        rng.choice(get_args(Role)),
        progress=round(rng.random(), 2),
        delay_seconds=round(rng.choice((0, 0.003, 0.03, timeout)) * rng.random(), 4),
        seconds=round(rng.choice((0, 0.1, 1, 3, 15)) * timeout * rng.random(), 3),
    )


def _sample_lasting_faults(rng: random.Random, members: list[Member]) -> list[TriggeredFault]:
    """Return partial reachability, in which the job must finish if a quorum is connected."""
    indexes, resets = range(len(members)), rng.random() < 0.3
    plan: list[faults.Fault]
    match rng.choice(("bridge", "dials", "dials", "workers")):
        case "bridge":
            order = rng.sample(indexes, len(indexes))
            start = rng.choice((len(order) // 2, rng.choice(indexes)))
            left, right = order[:start], order[start + rng.choice((0, 1, 1, 2)) :]
            plan = [faults.Partition(workers=tuple(left), peers=tuple(right))]
        case "dials":
            rate = rng.choice((0.1, 0.3, 0.6, 0.8))
            blocked = {i: tuple(j for j in indexes if rng.random() < rate) for i in indexes}
            plan = [
                faults.BlockedDial(workers=(i,), peers=peers, direction="outbound", resets=resets)
                for i, peers in blocked.items()
            ]
        case _:
            options: tuple[faults.Fault, ...] = (
                faults.Kill(),
                faults.PowerLoss(),
                faults.Stall(operation=rng.choice(("gradients", "optimizer", "sync"))),
                faults.Partition(direction=rng.choice(("inbound", "outbound"))),
                faults.BlockedDial(direction=rng.choice(("inbound", "outbound")), resets=resets),
            )
            plan = [replace(rng.choice(options), workers=_sample_indexes(rng, len(members)))]
    trigger: Trigger = rng.choice(("start", "round", "round", "handover", "proposal"))
    progress = round(rng.random(), 2)
    return [TriggeredFault(fault, trigger, progress=progress) for fault in plan]


def _sample_amendments(
    rng: random.Random,
    count: int,
    sites: list[Site],
    members: list[Member],
    empty_workers: set[int],
) -> list[tuple[float, Amendment]]:
    amendments: list[tuple[float, Amendment]] = []
    next_index = len(members)
    starts = (min(1, rng.uniform(0, 1.2)) for _ in range(count))
    for start in sorted(starts):
        member, version = rng.choice(members), len(amendments) + 1
        if rng.random() < 0.5:
            amendment = Amendment(version, "remove", member)
            changed = [other for other in members if other is not member]
        else:
            amendment = Amendment(version, "add", replace(member, index=next_index))
            changed = [*members, amendment.member]
        if {other.index for other in changed} - empty_workers and is_connected(sites, changed):
            amendments.append((start, amendment))
            members, next_index = changed, next_index + (amendment.action == "add")
    return amendments
