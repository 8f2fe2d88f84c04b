"""One simulated machine: its process, clock and disk, under the faults that are in force."""

import math
import random
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

from gradmesh.arrays import Buffer
from gradmesh.protocol import Log, WorkerCore, WorkerStatus
from gradmesh.simulation.event_queue import EventQueue
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import ClockSkew, CrashPoints, DiskFull, Pause
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.simulated_disk import SimulatedCrash, SimulatedDisk
from gradmesh.storage.log import CommitLog
from gradmesh.storage.segments import CorruptLogError, read_live_segment

JOB_ID = "simulation"


class Network(Protocol):
    def transmit(self, sender: int, receiver: int, is_request: bool, payload: bytes) -> None: ...

    def close_connections(self, index: int, *, is_silent: bool) -> None: ...


class SimulatedMachine(ABC):
    """One machine. A supervisor restarts its process unless a fault keeps it down.

    Attributes:
        core: None while no process runs.
        last_status: The status at the end of the last process that exited by itself.
        events: The simulated time and the content of everything that the core logged.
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
        self._scenario = scenario
        self._amendment_count = amendment_count
        self._has_trained = False
        self._queue = queue
        self._schedule = schedule
        self._network = network
        self._signer = KeyedHashSigner(index)
        self._rng = random.Random(f"{scenario.seed}/{index}")
        self._deferred_events: list[Callable[[WorkerCore], None]] = []
        self._timer_deadline = math.inf
        self._clock_rate, self._clock_offset = 1.0, self._rng.uniform(0, 1e5)
        self._is_start_scheduled = False
        self.disk = SimulatedDisk(self._rng)
        self.core: WorkerCore | None = None
        self.last_status: WorkerStatus | None = None
        self.events: list[tuple[float, Log]] = []
        self.round_count = 0

    @property
    def is_paused(self) -> bool:
        return self._schedule.find_active(Pause, self.index) is not None

    def read_records(self) -> Sequence[Buffer]:
        """Return what the disk holds at this instant. A corrupt log counts as empty."""
        try:
            segment = read_live_segment(self.disk)
        except CorruptLogError:
            return ()
        return segment.records if segment else ()

    def schedule_start(self) -> None:
        if self.core is None and not self._is_start_scheduled:
            self._is_start_scheduled = True
            self._queue.schedule(
                self._sample_duration(self._scenario.timing.restart_seconds), self._start_process
            )

    def kill(self, *, is_power_loss: bool) -> None:
        self.core = self.last_status = None
        self._deferred_events.clear()
        self.disk.crash(lose_unsynced=is_power_loss)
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

    def dispatch(self, event: Callable[[WorkerCore], None]) -> None:
        """Run `event` in the current process, and perform what the core then asks for."""
        core = self.core
        if core is None:
            return
        if self.is_paused:
            self._deferred_events.append(event)
            return
        try:
            event(core)
        except (SimulatedCrash, OSError) as error:
            self.kill(is_power_loss=isinstance(error, SimulatedCrash))
            return
        self._perform_actions(core)

    @property
    def _now(self) -> float:
        return self._clock_offset + self._clock_rate * self._queue.now

    def _start_process(self) -> None:
        self._is_start_scheduled = False
        if self._schedule.is_held_down(self.index):
            return
        scenario = self._scenario
        self._log = CommitLog(self.disk)
        self._observer = scenario.create_observer(self.index)
        self._arm_crash_point(operation_count=8)
        try:
            self.core = self._create_core()
        except (SimulatedCrash, OSError) as error:
            self.kill(is_power_loss=isinstance(error, SimulatedCrash))
            return
        self._timer_deadline = math.inf
        self.dispatch(lambda _: None)

    @abstractmethod
    def _create_core(self) -> WorkerCore:
        """Recover it from `_log`."""

    @abstractmethod
    def _perform_actions(self, core: WorkerCore) -> None: ...

    def _exit_process(self, status: WorkerStatus) -> None:
        self.last_status, self.core = status, None
        self._network.close_connections(self.index, is_silent=False)

    def _set_timer(self, deadline: float) -> None:
        if deadline < self._timer_deadline:
            self._timer_deadline = deadline
            delay = max(deadline - self._now, 0) / self._clock_rate + 1e-9
            self._call_later(delay, partial(self._expire_timer, deadline))

    def _sample_half_sync(self) -> float:
        return self._sample_duration(self._scenario.timing.sync_seconds / 2)

    def _expire_timer(self, deadline: float, _: WorkerCore) -> None:
        if deadline == self._timer_deadline:
            self._timer_deadline = math.inf

    def _arm_crash_point(self, operation_count: int) -> None:
        fault = self._schedule.find_active(CrashPoints, self.index)
        if fault and self._rng.random() < fault.rate * operation_count:
            self.disk.crash_after(self._rng.randrange(operation_count))

    def _call_later(self, delay: float, event: Callable[[WorkerCore], None]) -> None:
        core = self.core
        self._queue.schedule(delay, lambda: self.dispatch(event) if self.core is core else None)

    def _sample_duration(self, mean: float) -> float:
        return mean * (1 + self._scenario.timing.jitter * self._rng.uniform(-1, 1))
