"""Drives the real `Node` and the real store on simulated time and a simulated disk."""

from collections import defaultdict, deque
from functools import partial
from typing import Any

from gradmesh.protocol import (
    Compute,
    Log,
    Node,
    QueueName,
    Send,
    StoredState,
    WorkerStatus,
    create_status,
    decode_packet,
    encode_packet,
    read_stored_state,
)
from gradmesh.simulation.machine import JOB_ID, SimulatedMachine
from gradmesh.storage.store import ReadOnlyStore
from gradmesh.worker.recovery import recover_worker

# The operation of a `Stall` that holds each queue. That of a gradient is "gradients".
_OPERATIONS = {"learner": "optimizer", "vectors": "vectors", "commits": "sync", "files": "sync"}


class SimulatedWorker(SimulatedMachine):
    """`learner` and `log_condition` are those of the latest process."""

    _is_first_start = True

    def get_status(self) -> WorkerStatus | None:
        """Query the running process, as a client would."""
        if self.node is None or self.is_paused:
            return None
        status = create_status(self.node)
        self._observer.observe_status(status.round)
        return status

    def get_position(self) -> int | None:
        if self.node is None or self.node.reported_round is None:
            return None
        return self.node.state.plan.position

    def has_final_model(self) -> bool:
        return bool(self.last_status or (self.node and self.node.is_finished))

    def read_state(self) -> StoredState | None:
        """Return what the disk holds at this instant, or None if it has no readable log."""
        store, scenario = ReadOnlyStore(self.disk), self._scenario
        try:
            return read_stored_state(store, scenario.settings, scenario.create_membership())
        except LookupError:
            # A start removes the damaged records, and only its first commit voids the others.
            if store.damage or (self.node and not self.node.committer.synced_count):
                return None
            raise

    def receive_packet(self, peer: int, is_dialed: bool, payload: bytes) -> None:
        def handle_payload(node: Node) -> None:
            self._observer.observe_receive(peer, payload)
            try:
                node.handle_packet(peer, is_dialed, decode_packet(payload), self._now)
            except ValueError as error:
                self._write_event(Log("invalid_message", f"worker {peer}: {error}", True))

        self.dispatch(handle_payload)

    def receive_partial_packet(self, peer: int, is_dialed: bool) -> None:
        if self.node and not self.is_paused:
            self.node.handle_partial_packet(peer, is_dialed, self._now)

    def close_connection(self, peer: int, *, is_dialed: bool) -> None:
        self.dispatch(lambda node: node.handle_link_failure(peer, is_dialed, self._now))

    def apply_amendments(self, signed_amendments: list[bytes]) -> None:
        self.dispatch(lambda node: node.handle_amendments(signed_amendments, self._now))

    def _write_event(self, log: Log) -> None:
        self.events.append((self._queue.now, log))

    def _create_node(self) -> Node:
        scenario = self._scenario
        membership = scenario.create_membership(self._amendment_count)
        recovery = recover_worker(
            self.disk,
            self._commit_counter,
            JOB_ID,
            self.index,
            scenario.settings,
            membership,
            lambda: scenario.initial_model,
            self._observer,
            self._write_event,
        )
        self.log_condition = recovery.get_condition(self._is_first_start)
        self._is_first_start = False
        self._computations: dict[QueueName, deque[Compute[Any]]] = defaultdict(deque)
        self._reported_round: int | None = None
        self.learner = scenario.create_learner(self.index)
        return scenario.node_types.get(self.index, scenario.node_type)(
            scenario.settings,
            membership,
            recovery.state,
            recovery.store,
            self.learner,
            self._signer,
            self.log_condition,
            self._rng.randrange(1, 2**62),
            self._now,
        )

    def _perform_actions(self, node: Node) -> None:
        for action in node.poll(self._now):
            if isinstance(action, Send):
                self._send_packet(action)
            elif isinstance(action, Compute):
                self._computations[action.queue].append(action)
                if len(self._computations[action.queue]) == 1:
                    self._start_computation(action)
            else:
                self._write_event(action)
        if node.is_finished:
            self.final_model = node.final_model
        if node.reported_round != self._reported_round:
            self._reported_round = node.reported_round
            self._observer.observe_status(self._reported_round)
        if node.is_done:
            self._exit_process(create_status(node))
        else:
            self._set_timer(node.deadline)

    def _send_packet(self, action: Send) -> None:
        payload = bytes(encode_packet(action.packet))
        self._observer.observe_send(action.peer, payload)
        self._network.transmit(self.index, action.peer, action.is_dialed, payload)

    def _start_computation(self, action: Compute[Any]) -> None:
        """It takes effect halfway through its duration, so a crash can come before or after."""
        timing, seconds = self.timing, self.timing.vector_seconds
        if action.step_count:
            self.round_count += 1
            step_seconds = timing.round_seconds / self._scenario.settings.local_steps
            seconds = action.step_count * (step_seconds + timing.step_seconds)
            seconds /= self._schedule.get_speed(self.index)
        elif _OPERATIONS[action.queue] == "sync":
            seconds = timing.sync_seconds
        half_seconds = self._sample_duration(seconds) / 2
        self._call_later(half_seconds, partial(self._run_computation, action, half_seconds))

    def _run_computation(self, action: Compute[Any], remaining_seconds: float, node: Node) -> None:
        if _OPERATIONS[action.queue] == "sync":
            # A worker keeps these in its kit.
            self._amendment_count = node.membership.version
            self._arm_crash_point(operation_count=3)
        self._call_later(remaining_seconds, partial(self._finish_computation, action, action.run()))

    def _finish_computation(self, action: Compute[Any], result: Any, _: Node) -> None:
        operation = "gradients" if action.step_count else _OPERATIONS[action.queue]
        if self._schedule.is_stalled(self.index, operation):
            self._deferred_events.append(partial(self._finish_computation, action, result))
            return
        computations = self._computations[action.queue]
        computations.popleft().finish(result, self._now)
        if computations:
            self._start_computation(computations[0])
