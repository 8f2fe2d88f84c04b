"""Drives the real `WorkerCore` and the real commit log on simulated time and a simulated disk."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from gradmesh.protocol import (
    Compute,
    ComputedTotals,
    Log,
    Persist,
    QueueName,
    Send,
    WorkerCore,
    WorkerStatus,
    create_status,
    decode_message,
    encode_message,
)
from gradmesh.simulation.machine import JOB_ID, SimulatedMachine
from gradmesh.worker.persistence import persist_record
from gradmesh.worker.recovery import load_durable_state


class SimulatedWorker(SimulatedMachine):
    def get_status(self) -> WorkerStatus | None:
        """Query the running process, as a client would."""
        if self.core is None or self.is_paused:
            return None
        status = create_status(self.core)
        self._observer.observe_status(status.round)
        return status

    def get_position(self) -> int | None:
        if self.core is None or self.core.reported_round is None:
            return None
        return self.core.relay.version.header.progress.position

    def has_final_model(self) -> bool:
        return bool(self.last_status or (self.core and self.core.is_finished))

    def receive(self, peer: int, is_request: bool, payload: bytes) -> None:
        def handle_payload(core: WorkerCore) -> None:
            self._observer.observe_receive(peer, payload)
            try:
                core.handle_message(peer, not is_request, decode_message(payload), self._now)
            except ValueError as error:
                warning = Log("invalid_message", f"worker {peer}: {error}", is_warning=True)
                self.events.append((self._queue.now, warning))

        self.dispatch(handle_payload)

    def close_connection(self, peer: int, *, is_dialed: bool) -> None:
        self.dispatch(lambda core: core.handle_link_failure(peer, is_dialed))

    def apply_amendments(self, signed_amendments: list[bytes]) -> None:
        self.dispatch(lambda core: core.handle_amendments(signed_amendments, self._now))

    def _create_core(self) -> WorkerCore:
        scenario = self._scenario
        state = load_durable_state(
            self._log,
            JOB_ID,
            self.index,
            lambda: scenario.initial_model,
            self._observer,
            lambda log: self.events.append((self._queue.now, log)),
        )
        self._idle_times: dict[QueueName, float] = {}
        return scenario.core_types.get(self.index, scenario.core_type)(
            scenario.settings,
            scenario.create_membership(self._amendment_count),
            replace(state, has_trained=self._has_trained),
            *scenario.create_learner(self.index),
            self._signer,
            1 + self._rng.getrandbits(63),
            self._now,
        )

    def _perform_actions(self, core: WorkerCore) -> None:
        for action in core.poll(self._now):
            if isinstance(action, Send):
                payload = bytes(encode_message(action.message))
                self._observer.observe_send(action.peer, payload)
                self._network.transmit(self.index, action.peer, action.is_dialed, payload)
            elif isinstance(action, Compute):
                self._start_computation(action)
            elif isinstance(action, Persist):
                self._call_later(self._sample_half_sync(), partial(self._write_record, action))
            else:
                self.events.append((self._queue.now, action))
        if core.is_done:
            self._exit_process(create_status(core))
        else:
            self._set_timer(core.deadline)

    def _start_computation(self, action: Compute[Any]) -> None:
        result, timing, now = action.run(), self._scenario.timing, self._queue.now
        seconds = timing.vector_seconds
        if isinstance(result, ComputedTotals):
            self.round_count += 1
            step_seconds = timing.round_seconds / self._scenario.settings.local_steps
            total = result.gradient.total
            step_count = max(1, total.next_step_index - total.step_index) + bool(result.calibration)
            seconds = step_count * (step_seconds + timing.step_seconds)
            seconds /= self._schedule.get_speed(self.index)
        end = max(now, self._idle_times.get(action.queue, now)) + self._sample_duration(seconds)
        self._idle_times[action.queue] = end
        self._finish_later(end - now, action.queue, lambda _: action.finish(result, self._now))

    def _finish_later(
        self, delay: float, operation: str, finish: Callable[[WorkerCore], None]
    ) -> None:
        def finish_unless_stalled(core: WorkerCore) -> None:
            if self._schedule.is_stalled(self.index, operation):
                self._deferred_events.append(finish_unless_stalled)
            else:
                finish(core)

        self._call_later(delay, finish_unless_stalled)

    def _write_record(self, action: Persist, core: WorkerCore) -> None:
        # A worker keeps these in its kit.
        self._amendment_count = core.membership.version
        self._has_trained |= action.round > 0
        self._arm_crash_point(operation_count=3)
        persist_record(self._log, action, self._observer)
        self._finish_later(self._sample_half_sync(), "sync", self._finish_commit)

    def _finish_commit(self, core: WorkerCore) -> None:
        core.handle_commit(self._now)
        self._observer.observe_status(core.reported_round)
