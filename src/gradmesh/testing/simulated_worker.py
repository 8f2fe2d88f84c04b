"""Drives the real core and the real commit log on simulated time and a simulated disk."""

import math
import random
from collections.abc import Callable, Iterable
from functools import partial

from gradmesh.gossip.actions import Log, Persist, Send
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import Request, decode_message, encode_message
from gradmesh.protocol import WorkerStatus
from gradmesh.runtime.persistence import load_state, persist_record
from gradmesh.storage.log import CommitLog
from gradmesh.testing.attacks.core import AttackerCore
from gradmesh.testing.event_queue import EventQueue
from gradmesh.testing.fault_schedule import FaultSchedule
from gradmesh.testing.faults import ClockSkew, CrashPoints, DiskFull, Pause
from gradmesh.testing.scenario import Scenario
from gradmesh.testing.signer import KeyedHashSigner
from gradmesh.testing.simulated_disk import SimulatedCrash, SimulatedDisk

JOB_ID = "simulation"
# Called with the sender, the receiver, whether the message is a request, and its bytes.
Transmit = Callable[[int, int, bool, bytes], None]
Event = Callable[[WorkerCore], None]


class SimulatedWorker:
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
        transmit: Transmit,
    ) -> None:
        self.index = index
        self._scenario = scenario
        self._amendment_count = amendment_count
        self._queue = queue
        self._schedule = schedule
        self._transmit = transmit
        self._rng = random.Random(f"{scenario.seed}/{index}")
        self._deferred_events: list[Event] = []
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

    @property
    def phase(self) -> Phase:
        return self.core.published.phase if self.core and self.core.published else Phase.RECOVERING

    def get_status(self) -> WorkerStatus | None:
        """Query the running process, as a client would."""
        if self.core is None or self.is_paused:
            return None
        status = self.core.get_status(self._now)
        self.core.durability_monitor.check_round(status.round)
        self._observer.observe_status(status.round)
        return status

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

    def receive(self, peer: int, payload: bytes) -> None:
        def handle_payload(core: WorkerCore) -> None:
            self._observer.observe_receive(peer, payload)
            core.handle_message(peer, decode_message(payload), self._now)

        self.dispatch(handle_payload)

    def fail_link(self, peer: int) -> None:
        self.dispatch(lambda core: core.handle_link_failure(peer, self._now))

    def dispatch(self, event: Event) -> None:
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
            state = load_state(
                self._log, JOB_ID, self.index, lambda: scenario.initial_model, self._observer
            )
        except (SimulatedCrash, OSError) as error:
            self.kill(is_power_loss=isinstance(error, SimulatedCrash))
            return
        self._solver = scenario.create_solver(self.index)
        if state.solver_state is not None:
            self._solver.restore_state(state.solver_state)
        membership = scenario.create_membership(self._amendment_count)
        nonce = self._rng.getrandbits(64)
        core_type: Callable[..., WorkerCore] = scenario.core_types.get(
            self.index, scenario.core_type
        )
        if self._schedule.is_attacker(self.index):
            core_type = partial(AttackerCore, lambda: self._schedule, scenario.create_attack_solver)
        signer = KeyedHashSigner(self.index)
        self.core = core_type(scenario.settings, membership, state, signer, nonce, self._now)
        self._timer_deadline = math.inf
        self.dispatch(lambda _: None)

    def _perform_actions(self, core: WorkerCore) -> None:
        now, timing = self._now, self._scenario.timing
        for action in core.poll(now):
            if isinstance(action, Send):
                core.durability_monitor.check_message(action.peer, action.message)
                payload = bytes(encode_message(action.message))
                self._observer.observe_send(action.peer, payload)
                self._transmit(
                    self.index, action.peer, isinstance(action.message, Request), payload
                )
            elif isinstance(action, Persist):
                self._call_later(
                    self._sample_duration(timing.sync_seconds / 2),
                    partial(self._write_record, action),
                )
            else:
                self.events.append((self._queue.now, action))
        core.durability_monitor.check_round(core.reported_round)
        if core.is_done:
            self.last_status, self.core = core.get_status(now), None
            return
        if task := core.start_round(now):
            self.round_count += 1
            result = self._solver.run_steps(task)
            seconds = timing.round_seconds + result.step_count * timing.step_seconds
            duration = self._sample_duration(seconds) / self._schedule.get_speed(self.index)
            self._call_later(duration, lambda _: core.finish_round(result, self._now))
        if core.deadline < self._timer_deadline:
            self._timer_deadline = core.deadline
            delay = max(core.deadline - now, 0) / self._clock_rate + 1e-9
            self._call_later(delay, partial(self._expire_timer, core.deadline))

    def _expire_timer(self, deadline: float, _: WorkerCore) -> None:
        if deadline == self._timer_deadline:
            self._timer_deadline = math.inf

    def _write_record(self, action: Persist, core: WorkerCore) -> None:
        self._arm_crash_point(operation_count=3)
        persist_record(self._log, action, self._observer)
        core.durability_monitor.note_sync(action)
        delay = self._sample_duration(self._scenario.timing.sync_seconds / 2)
        self._call_later(delay, lambda _: core.handle_commit(self._now))

    def _arm_crash_point(self, operation_count: int) -> None:
        fault = self._schedule.find_active(CrashPoints, self.index)
        if fault and self._rng.random() < fault.rate * operation_count:
            self.disk.crash_after(self._rng.randrange(operation_count))

    def _call_later(self, delay: float, event: Event) -> None:
        core = self.core
        self._queue.schedule(delay, lambda: self.dispatch(event) if self.core is core else None)

    def _sample_duration(self, mean: float) -> float:
        return mean * (1 + self._scenario.timing.jitter * self._rng.uniform(-1, 1))


def find_named_workers(workers: Iterable[SimulatedWorker], *events: str) -> set[int]:
    """Return the workers that any of `workers` named in `events`, as in "worker 3: reason"."""
    messages = (log.message for w in workers for _, log in w.events if log.event in events)
    return {int(message.split()[1].rstrip(":")) for message in messages}
