"""A whole cluster in one process, on simulated time. A seed reproduces a run exactly."""

import dataclasses
import random
import statistics
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from gradmesh.errors import GradmeshError
from gradmesh.protocol import Amendment
from gradmesh.simulation.event_queue import EventQueue
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import (
    DiskCorruption,
    DiskFault,
    DiskRollback,
    Kill,
    PowerLoss,
    WorkerFault,
)
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.simulation.worker import SimulatedWorker

# If faults hold the clock still for this many liveness timeouts, the next fault boundary is due.
_STALL_TIMEOUTS = 4
_GIVE_UP_TIMEOUTS = 200


class SimulationError(GradmeshError):
    """A worker broke a dial rule, or the job stopped making progress."""


class SimulatedCluster(ABC):
    """The workers, the faults and the operator of a scenario.

    Attributes:
        progress: The fraction of the rounds that the typical worker has passed.
        sent_bytes: The size of all messages, as sent.
        disk_faults: Those that have occurred, in order, each with the index of its worker.
    """

    def __init__(self, scenario: Scenario) -> None:
        self._amendments = list(scenario.amendments)
        self.scenario = dataclasses.replace(scenario, amendments=self._amendments)
        self.queue = EventQueue()
        self.schedule = FaultSchedule(scenario.faults, scenario.members)
        self.membership = scenario.create_membership()
        self.workers: dict[int, SimulatedWorker] = {}
        self.progress = -1.0
        self.sent_bytes = 0
        self.disk_faults: list[tuple[DiskFault, int]] = []
        self._rng = random.Random(scenario.seed)
        self._sites = {member.index: member.site for member in scenario.members}
        self._dial_rules = scenario.create_membership()
        self._backups: dict[tuple[float, int], SimulatedDisk] = {}
        self._advanced_at = self._moved_at = self._queried_at = 0.0
        self._position = -1
        for member in scenario.members:
            self._add_worker(member.index)

    @property
    def is_finished(self) -> bool:
        """Whether every member that a fault does not hold back for good has finished."""
        if self.schedule.next_boundary is not None:
            return False
        members = self.membership.members
        workers = [self.workers[index] for index in members if not self.schedule.is_attacker(index)]
        finished = [w for w in workers if w.has_final_model()]
        return bool(finished) and all(
            worker in finished or not self._can_reach_result(worker, finished) for worker in workers
        )

    def run_until_finished(self, after_step: Callable[[], None] = lambda: None) -> None:
        """Run until `is_finished`. `after_step` is called about once a round."""
        while not self.is_finished:
            self.step()
            after_step()

    def step(self) -> None:
        self.queue.run_for(self.scenario.timing.round_seconds)
        self._update_progress()
        for boundary in self.schedule.advance(self.progress):
            self._apply_faults(boundary)
        self._issue_amendments()
        self._waive_lost_workers()

    def find_required_workers(self) -> set[int]:
        """Return the absent workers without whose logs the job cannot continue."""
        statuses = filter(None, (worker.get_status() for worker in self.workers.values()))
        return {index for status in statuses for index in status.term.required_workers}

    def waive_workers(self, indexes: Iterable[int]) -> None:
        waived = tuple(sorted(indexes))
        member = self._dial_rules.members[waived[0]]
        self.issue_amendment(Amendment(0, "waive", member, waived_indexes=waived))

    def issue_amendment(self, amendment: Amendment) -> None:
        """Hand it to all running workers as the next version. The scenario's others follow it."""
        version = self.membership.version
        later = [(self.progress, replace(amendment, version=version)), *self._amendments[version:]]
        self._amendments[version:] = [(p, replace(a, version=a.version + 1)) for p, a in later]
        self.membership = self.scenario.create_membership(version + 1)
        for worker in self.workers.values():
            worker.apply_amendments(self.membership.signed_amendments)

    def inject_fault(self, fault: WorkerFault) -> None:
        """Start a fault on its `workers` now. It lasts until `remove_fault`."""
        self.schedule.injected_faults.append(fault)
        self.schedule.update_active_faults()
        for index in fault.workers:
            self._start_fault(fault, self.workers[index])
        self._follow_faults()

    def remove_fault(self, fault: WorkerFault) -> None:
        self.schedule.injected_faults.remove(fault)
        self.schedule.update_active_faults()
        self._advanced_at = self._moved_at = self.queue.now
        self._follow_faults()

    def save_backup(self, backup: float, index: int) -> None:
        """Copy a disk for each `DiskRollback` with this `backup`."""
        self._backups[backup, index] = self.workers[index].disk.copy()

    @abstractmethod
    def transmit(self, sender: int, receiver: int, is_request: bool, payload: bytes) -> None: ...

    @abstractmethod
    def close_connections(self, index: int, *, is_silent: bool) -> None:
        """The kernel tells the peers of a process that has ended, unless it has lost power."""

    def _record_message(self, dialer: int, target: int, payload: bytes) -> None:
        if not self._dial_rules.can_dial(dialer, target):
            raise SimulationError(f"worker {dialer} used a link to {target}, which it may not dial")
        self.sent_bytes += len(payload)

    def _sample_latency(self, sender: int, receiver: int) -> float:
        factor = 1 + self.scenario.timing.jitter * self._rng.uniform(-1, 1)
        return factor * self._get_latency(sender, receiver)

    def _get_latency(self, sender: int, receiver: int) -> float:
        timing, is_local = self.scenario.timing, self._sites[sender] == self._sites[receiver]
        return timing.local_latency_seconds if is_local else timing.remote_latency_seconds

    def _can_reach_result(self, worker: SimulatedWorker, finished: list[SimulatedWorker]) -> bool:
        index, is_blocked = worker.index, self.schedule.is_blocked
        if worker.is_paused or worker.disk.is_full or self.schedule.is_held_down(index):
            return False
        return any(
            not is_blocked(index, w.index) and not is_blocked(w.index, index) for w in finished
        )

    def _add_worker(self, index: int) -> None:
        self.workers[index] = SimulatedWorker(
            index, self.scenario, self.membership.version, self.queue, self.schedule, self
        )
        self.workers[index].schedule_start()

    def _update_progress(self) -> None:
        positions = [p for w in self.workers.values() if (p := w.get_position()) is not None]
        position = statistics.median_low(positions or [-1])
        if position >= 0 and position != self._position:
            # After a repair, a healthy job can stay below `progress` for long.
            self._position, self._moved_at = position, self.queue.now
        progress = position / self.scenario.settings.rounds
        timeout = self.scenario.settings.network.liveness_timeout_seconds
        timeout *= 1 + len(self.workers) // 128
        stalled_timeouts = (self.queue.now - self._advanced_at) / timeout
        boundary = self.schedule.next_boundary
        if boundary is not None and self.progress >= 0 and stalled_timeouts > _STALL_TIMEOUTS:
            progress = max(progress, boundary)
        if progress > self.progress and progress >= 0:
            self.progress, self._advanced_at = progress, self.queue.now
        elif self.queue.now - max(self._advanced_at, self._moved_at) > _GIVE_UP_TIMEOUTS * timeout:
            reached = {index: worker.get_position() for index, worker in self.workers.items()}
            raise SimulationError(f"the job made no progress after {self.progress:.0%}: {reached}")

    def _apply_faults(self, boundary: float) -> None:
        for rollback, index in self.schedule.iterate_targets(DiskRollback):
            if min(rollback.backup, rollback.start) == boundary:
                self.save_backup(rollback.backup, index)
        for fault_type in (Kill, DiskFault):
            for fault, index in self.schedule.iterate_targets(fault_type):
                if fault.start == boundary:
                    self._start_fault(fault, self.workers[index])
        self._follow_faults()

    def _follow_faults(self) -> None:
        for worker in self.workers.values():
            worker.update_faults()

    def _start_fault(self, fault: WorkerFault, worker: SimulatedWorker) -> None:
        if isinstance(fault, Kill | DiskFault):
            worker.kill(is_power_loss=isinstance(fault, PowerLoss | DiskFault))
        if isinstance(fault, DiskFault):
            self.disk_faults.append((fault, worker.index))
            worker.final_model = None
        if isinstance(fault, DiskRollback) and (fault.backup, worker.index) in self._backups:
            worker.disk = self._backups[fault.backup, worker.index].copy()
        elif isinstance(fault, DiskCorruption):
            worker.disk.corrupt()
        elif isinstance(fault, DiskFault):
            worker.disk.erase()

    def _issue_amendments(self) -> None:
        """Act as the operator, who hands every amendment to one running member until it has it."""
        amendments = self.scenario.amendments
        version = self.membership.version
        if version < len(amendments) and amendments[version][0] <= self.progress:
            self.membership = self.scenario.create_membership(version + 1)
            amendment = amendments[version][1]
            if amendment.action == "add":
                member = amendment.member
                self._dial_rules.members[member.index] = member
                self._sites[member.index] = member.site
                self._add_worker(member.index)
        if signed := self.membership.signed_amendments:
            index = min(self.membership.members, key=lambda i: (self.schedule.is_lost(i), i))
            self.workers[index].apply_amendments(signed)

    def _waive_lost_workers(self) -> None:
        """Act as the operator, who knows which of the required workers will never return."""
        timeout = self.scenario.settings.network.start_timeout_seconds
        if self.queue.now > max(self._moved_at, self._queried_at) + timeout:
            self._queried_at, required = self.queue.now, self.find_required_workers()
            if required and all(map(self.schedule.is_lost, required)):
                self.waive_workers(required)
