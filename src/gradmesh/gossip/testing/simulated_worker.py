"""Drives the real core and the real commit log on simulated time and a simulated disk."""

from collections.abc import Callable, Iterable
from functools import partial

from gradmesh.gossip.actions import Persist, Send
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import Request, decode_message, encode_message
from gradmesh.gossip.testing.attacks.core import AttackerCore
from gradmesh.gossip.testing.scenario import Scenario
from gradmesh.protocol import WorkerStatus
from gradmesh.simulation.machine import JOB_ID, SimulatedMachine
from gradmesh.worker.persistence import load_state, persist_record


class SimulatedWorker(SimulatedMachine[WorkerCore, Scenario]):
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

    def get_position(self) -> int | None:
        published = self.core.published if self.core else None
        return published.progress.position if published and self.phase >= Phase.TRAINING else None

    def has_final_model(self) -> bool:
        return bool(self.phase == Phase.FINISHED or self.last_status)

    def receive(self, peer: int, is_request: bool, payload: bytes) -> None:
        def handle_payload(core: WorkerCore) -> None:
            self._observer.observe_receive(peer, payload)
            core.handle_message(peer, decode_message(payload), self._now)

        self.dispatch(handle_payload)

    def fail_link(self, peer: int) -> None:
        self.dispatch(lambda core: core.handle_link_failure(peer, self._now))

    def close_connection(self, peer: int, *, is_dialed: bool) -> None:
        """The next request finds that out."""

    def apply_amendments(self, signed_amendments: list[bytes]) -> None:
        self.dispatch(lambda core: core.handle_amendments(signed_amendments))

    def _create_core(self) -> WorkerCore:
        scenario = self._scenario
        state = load_state(
            self._log, JOB_ID, self.index, lambda: scenario.initial_model, self._observer
        )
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
        return core_type(scenario.settings, membership, state, self._signer, nonce, self._now)

    def _perform_actions(self, core: WorkerCore) -> None:
        now, timing = self._now, self._scenario.timing
        for action in core.poll(now):
            if isinstance(action, Send):
                core.durability_monitor.check_message(action.peer, action.message)
                payload = bytes(encode_message(action.message))
                self._observer.observe_send(action.peer, payload)
                self._network.transmit(
                    self.index, action.peer, isinstance(action.message, Request), payload
                )
            elif isinstance(action, Persist):
                self._call_later(
                    self._sample_half_sync(),
                    partial(self._write_record, action),
                )
            else:
                self.events.append((self._queue.now, action))
        core.durability_monitor.check_round(core.reported_round)
        if core.is_done:
            self._exit_process(core.get_status(now))
            return
        if task := core.start_round(now):
            self.round_count += 1
            result = self._solver.run_steps(task)
            seconds = timing.round_seconds + result.step_count * timing.step_seconds
            duration = self._sample_duration(seconds) / self._schedule.get_speed(self.index)
            self._call_later(duration, lambda _: core.finish_round(result, self._now))
        self._set_timer(core.deadline)

    def _write_record(self, action: Persist, core: WorkerCore) -> None:
        self._arm_crash_point(operation_count=3)
        persist_record(self._log, action, self._observer)
        core.durability_monitor.note_sync(action)
        delay = self._sample_half_sync()
        self._call_later(delay, lambda _: core.handle_commit(self._now))


def find_named_workers(workers: Iterable[SimulatedWorker], *events: str) -> set[int]:
    """Return the workers that any of `workers` named in `events`, as in "worker 3: reason"."""
    messages = (log.message for w in workers for _, log in w.events if log.event in events)
    return {int(message.split()[1].rstrip(":")) for message in messages}
