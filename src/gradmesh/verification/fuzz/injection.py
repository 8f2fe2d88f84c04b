"""Faults that start at an event of the protocol, on the workers that then have a role."""

import random
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from typing import Literal

from msgspec.structs import replace

from gradmesh.protocol import Rosters
from gradmesh.simulation.faults import DiskRollback, Fault
from gradmesh.simulation.simulator import Simulator
from gradmesh.verification.history.events import PushSent, Write

# "proposal" is the entry that completes the model, and "final" the one that ends the job.
Trigger = Literal["start", "round", "handover", "new_term", "last_round", "proposal", "final"]
Role = Literal[
    "leader",
    "next_leader",
    "cosigners",
    "next_cosigners",
    "aggregator",
    "relay",
    "leader_site",
    "followers",
    "half",
    "all",
]


@dataclass(frozen=True, slots=True)
class TriggeredFault:
    """Starts `delay_seconds` after the first log record that shows `trigger`.

    Attributes:
        role: Selects the workers. With None, they are those of `fault`.
        progress: The fraction of the rounds before which only "start" is a trigger.
        seconds: The duration. With None, the fault lasts until the caller removes it.
    """

    fault: Fault
    trigger: Trigger
    role: Role | None = None
    progress: float = 0.0
    delay_seconds: float = 0.0
    seconds: float | None = None


class FaultInjector:
    """A `DiskRollback` restores the disk as it was at the latest `save_backups`.

    Attributes:
        injections: The time and the content of each fault that has started.
        transient_count: The triggered faults with a duration that have not ended.
    """

    def __init__(self, simulator: Simulator, faults: Iterable[TriggeredFault]) -> None:
        self._simulator = simulator
        self._rng = random.Random(simulator.scenario.seed)
        self._term = self._position = 0
        self._parents: dict[int, int] = {}
        self.injections: list[tuple[float, Fault]] = []
        self.transient_count = 0
        self.arm_faults(faults)

    def arm_faults(self, faults: Iterable[TriggeredFault]) -> None:
        self._waiting = list(faults)
        self._has_rollback = any(isinstance(f.fault, DiskRollback) for f in self._waiting)
        self.save_backups()
        self._schedule_faults({"start": True})

    def save_backups(self) -> None:
        for index in self._simulator.workers if self._has_rollback else ():
            self._simulator.save_backup(DiskRollback().backup, index)

    def handle_push(self, index: int, event: PushSent) -> None:
        self._parents[index] = event.peer

    def handle_write(self, write: Write) -> None:
        term = write.state.term if write.state else 0
        triggers: dict[Trigger, bool] = {"new_term": term > self._term}
        self._term = max(self._term, term)
        for header in (entry.header for entry in write.entries[-1:]):
            rounds = self._simulator.scenario.settings.rounds
            self._position = header.plan.position + bool(header.round_sum)
            triggers |= {
                "round": True,
                "handover": header.next_term is not None,
                "last_round": self._position >= rounds - 1,
                "proposal": self._position >= rounds,
                "final": header.result is not None,
            }
        self._schedule_faults(triggers)

    def _schedule_faults(self, triggers: dict[Trigger, bool]) -> None:
        progress = self._position / self._simulator.scenario.settings.rounds
        for fault in [fault for fault in self._waiting if triggers.get(fault.trigger)]:
            if fault.trigger == "start" or progress >= fault.progress:
                self._waiting.remove(fault)
                self.transient_count += fault.seconds is not None
                start = partial(self._start_fault, fault)
                self._simulator.queue.schedule(fault.delay_seconds, start)

    def _start_fault(self, triggered: TriggeredFault) -> None:
        simulator, role = self._simulator, triggered.role
        workers = tuple(self._select_workers(role)) if role else triggered.fault.workers
        # With an `end`, a disk fault keeps its workers down while it is in force.
        fault = replace(triggered.fault, workers=workers, end=1.0)
        self.injections.append((simulator.queue.now, fault))
        simulator.inject_fault(fault)
        if triggered.seconds is not None:
            simulator.queue.schedule(triggered.seconds, partial(self._end_fault, fault))

    def _end_fault(self, fault: Fault) -> None:
        self.transient_count -= 1
        self._simulator.remove_fault(fault)

    def _select_workers(self, role: Role) -> list[int]:
        """An aggregator is a relay too. Any one worker stands in for a role that nobody has."""
        simulator, settings = self._simulator, self._simulator.scenario.settings
        indexes, term = list(simulator.workers), max(1, self._term)
        rosters = Rosters(
            simulator.membership, settings.seed, is_defended=settings.influence.enabled
        )
        roster = rosters.get_roster(term)
        leader, members = roster.get_leader(term), roster.members
        parents = sorted(set(self._parents.values()) - {leader})
        return {
            "leader": [leader],
            "next_leader": [roster.get_leader(term + 1)],
            "cosigners": self._sample_subset(roster.list_cosigners(term)),
            "next_cosigners": self._sample_subset(roster.list_cosigners(term + 1)),
            "leader_site": [i for i in members if members[i].site == members[leader].site],
            "followers": [index for index in indexes if index != leader],
            "half": self._rng.sample(indexes, (len(indexes) + 1) // 2),
            "all": indexes,
        }.get(role) or [self._rng.choice(parents or indexes)]

    def _sample_subset(self, indexes: list[int]) -> list[int]:
        return self._rng.sample(indexes, self._rng.randint(1, len(indexes))) if indexes else []
