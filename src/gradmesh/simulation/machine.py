"""One simulated machine: its process, clock and disk, under the faults that are in force."""

import math
import random
from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import partial
from typing import Protocol

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Log, Node, WorkerStatus
from gradmesh.simulation.event_queue import EventQueue
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import ClockSkew, CrashPoints, DiskFull, Pause
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.simulated_disk import SimulatedCrash, SimulatedDisk
from gradmesh.storage.counter import CommitCounter

JOB_ID = "simulation"


class Network(Protocol):
    def transmit(self, sender: int, receiver: int, is_request: bool, payload: bytes) -> None: ...

    def close_connections(self, index: int, *, is_silent: bool) -> None: ...


class SimulatedMachine(ABC):
    """One machine. A supervisor restarts its process unless a fault keeps it down.

    Attributes:
        node: None while no process runs.
        last_status: The status at the end of the last process that exited by itself.
        final_model: The result that a process has saved on the disk.
        events: The simulated time and the content of everything that the node logged.
    """

    def __init__(
        self,
        index: int,
        scenario: Scenario,
        amendment_count: int,
        queue: EventQueue,
        schedule: FaultSchedule,
        network: Network,
    ) -> None:
        self.index = index
        self.timing = scenario.timing
        self._scenario = scenario
        self._amendment_count = amendment_count
        self._commit_counter = CommitCounter()
        self._queue = queue
        self._schedule = schedule
        self._network = network
        self._signer = KeyedHashSigner(index)
        self._rng = random.Random(f"{scenario.seed}/{index}")
        self._deferred_events: list[Callable[[Node], None]] = []
        self._timer_deadline = math.inf
        self._clock_rate, self._clock_offset = 1.0, self._rng.uniform(0, 1e5)
        self._is_start_scheduled = False
        self.disk = SimulatedDisk(self._rng)
        self.node: Node | None = None
        self.last_status: WorkerStatus | None = None
        self.final_model: FloatVector | None = None
        self.events: list[tuple[float, Log]] = []
        self.round_count = 0

    @property
    def is_paused(self) -> bool:
        return self._schedule.find_active(Pause, self.index) is not None

    def schedule_start(self) -> None:
        if self.node is None and not self._is_start_scheduled:
            self._is_start_scheduled = True
            self._queue.schedule(
                self._sample_duration(self.timing.restart_seconds), self._start_process
            )

    def kill(self, *, is_power_loss: bool) -> None:
        self.node = self.last_status = None
        self._deferred_events.clear()
        self.disk.crash(lose_unsynced=is_power_loss)
        if is_power_loss:
            self._commit_counter = CommitCounter()
        self._network.close_connections(self.index, is_silent=is_power_loss)
        self.schedule_start()

    def update_faults(self) -> None:
        """Follow a change in the faults that are in force."""
        skew = self._schedule.find_active(ClockSkew, self.index)
        now = self._now
        self._clock_rate = skew.rate if skew else 1.0
        self._clock_offset += now - self._now
        self.disk.is_full = self._schedule.find_active(DiskFull, self.index) is not None
        if self.last_status is None:
            self.schedule_start()
        events, self._deferred_events = self._deferred_events, []
        for event in events:
            self.dispatch(event)

    def dispatch(self, event: Callable[[Node], None]) -> None:
        """Run `event` in the current process, and perform what the node then asks for."""
        node = self.node
        if node is None:
            return
        if self.is_paused:
            self._deferred_events.append(event)
            return
        try:
            event(node)
        except (SimulatedCrash, OSError) as error:
            self.kill(is_power_loss=isinstance(error, SimulatedCrash))
            return
        self._perform_actions(node)

    @property
    def _now(self) -> float:
        return self._clock_offset + self._clock_rate * self._queue.now

    def _start_process(self) -> None:
        self._is_start_scheduled = False
        if self._schedule.is_held_down(self.index):
            return
        self._observer = self._scenario.create_observer(self.index)
        self._arm_crash_point(operation_count=8)
        try:
            self.node = self._create_node()
        except (SimulatedCrash, OSError) as error:
            self.kill(is_power_loss=isinstance(error, SimulatedCrash))
            return
        self._timer_deadline = math.inf
        self.dispatch(lambda _: None)

    @abstractmethod
    def _create_node(self) -> Node:
        """Recover it from `disk`."""

    @abstractmethod
    def _perform_actions(self, node: Node) -> None: ...

    def _exit_process(self, status: WorkerStatus) -> None:
        self.last_status, self.node = status, None
        self._network.close_connections(self.index, is_silent=False)

    def _set_timer(self, deadline: float) -> None:
        if deadline < self._timer_deadline:
            self._timer_deadline = deadline
            delay = max(deadline - self._now, 0) / self._clock_rate + 1e-9
            self._call_later(delay, partial(self._expire_timer, deadline))

    def _expire_timer(self, deadline: float, _: Node) -> None:
        if deadline == self._timer_deadline:
            self._timer_deadline = math.inf

    def _arm_crash_point(self, operation_count: int) -> None:
        fault = self._schedule.find_active(CrashPoints, self.index)
        if fault and self._rng.random() < fault.rate * operation_count:
            self.disk.crash_after(self._rng.randrange(operation_count))

    def _call_later(self, delay: float, event: Callable[[Node], None]) -> None:
        node = self.node
        self._queue.schedule(delay, lambda: self.dispatch(event) if self.node is node else None)

    def _sample_duration(self, mean: float) -> float:
        return mean * (1 + self.timing.jitter * self._rng.uniform(-1, 1))
