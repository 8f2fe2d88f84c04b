"""Drives one worker's core on an event loop, with real sockets, files and time."""

import logging
import time
from dataclasses import replace
from functools import partial

from gradmesh.arrays import Buffer
from gradmesh.gossip.actions import Persist, Send
from gradmesh.gossip.messages import Reply, Request, decode_message, encode_message
from gradmesh.gossip.runtime.components import WorkerComponents
from gradmesh.gossip.steps import StepResult, StepTask
from gradmesh.packing import pack_payload, unpack_payload
from gradmesh.protocol import Log, WorkerStatus
from gradmesh.transport.certificates import Identity
from gradmesh.worker.endpoint_driver import EndpointDriver
from gradmesh.worker.persistence import persist_record, report_disk_errors
from gradmesh.worker.query_handler import answer_query

# journal/worker-process.md has the measurements behind both limits.
MAX_INLINE_ROUND_SECONDS = 0.02
MAX_INLINE_COMMIT_SECONDS = 0.005


class WorkerDriver(EndpointDriver[WorkerComponents]):
    """The driver of the gossip engine."""

    max_inline_round_seconds = MAX_INLINE_ROUND_SECONDS

    def __init__(self, components: WorkerComponents) -> None:
        super().__init__(components)
        self._core = components.core
        self._planner = components.step_planner
        self._commits = self._create_executor("commits", MAX_INLINE_COMMIT_SECONDS)
        self._rounds = self._create_executor("rounds", self.max_inline_round_seconds)
        self._durable_membership_version = 0
        self._is_committing = self._is_result_saved = False
        self._accepts_packing: dict[int, bool] = {}

    def request_stop(self) -> None:
        self._core.request_stop()
        self._advance_core()

    def finish_round(self, result: StepResult) -> None:
        ended_at = time.monotonic()
        self._core.finish_round(result, self._read_time())
        if self._planner:
            self._planner.note_round_end(result.step_count, ended_at, time.monotonic())
        self._advance_core()

    def get_status(self) -> WorkerStatus:
        status = self._core.get_status(self._read_time())
        self._core.durability_monitor.check_round(status.round)
        self.components.observer.observe_status(status.round)
        return status

    def apply_amendments(self, signed_amendments: tuple[bytes, ...]) -> None:
        self._core.handle_amendments(list(signed_amendments))
        self._advance_core()

    def handle_request(self, peer: int, payload: Buffer) -> None:
        self._receive_message(peer, payload, Request)

    def handle_reply(self, peer: int, payload: Buffer) -> None:
        self._receive_message(peer, payload, Reply)

    def handle_link_failure(self, peer: int, reason: str) -> None:
        self.components.event_log.write_peer_warning("link_failure", peer, reason)
        self._core.handle_link_failure(peer, self._read_time())
        self._advance_core()

    def handle_disconnection(self, peer: int) -> None:
        """Heartbeats decide whether `peer` is alive."""

    def handle_control(self, identity: Identity, payload: bytes) -> bytes:
        if self._outcome.done():
            return b""
        version = self._durable_membership_version
        return answer_query(self, identity, payload, version, self._core.get_trace)

    def _receive_message(self, peer: int, payload: Buffer, expected_type: type) -> None:
        try:
            payload = unpack_payload(payload, self.components.max_message_bytes)
            self.components.observer.observe_receive(peer, payload)
            message = decode_message(payload)
            if not isinstance(message, expected_type):
                raise ValueError(f"expected a {expected_type.__name__} on this connection")
        except ValueError as error:
            self._report_invalid_message(peer, error)
            return
        self._accepts_packing[peer] = message.header.accepts_packing
        self._core.handle_message(peer, message, self._read_time())
        if isinstance(message, Reply) and message.model:
            self.components.history_recorder.note_pulled_model(self._core.measure_disagreement)
            if self._planner:
                self._planner.note_pulled_model(peer, time.monotonic())
        self._advance_core()

    def _advance_core(self) -> None:
        """Follow an event with the steps that `gradmesh.gossip.core` requires of a driver."""
        if self._outcome.done():
            return
        core, now, began_at = self._core, self._read_time(), time.monotonic()
        for action in core.poll(now):
            if isinstance(action, Send):
                self._send_message(action)
            elif isinstance(action, Persist):
                self._is_committing = True
                finish_commit = partial(self._finish_commit, self.components.membership.version)
                self._commits.submit(partial(self._write_record, action), finish_commit)
            else:
                self._write_event(action)
        # This is the round in the heartbeats, and the one that `_report_progress` passes on.
        core.durability_monitor.check_round(core.reported_round)
        self._disconnect_revoked_peers()
        if core.is_done:
            # The file must exist before queries fail, or a report would find neither.
            self.components.history_recorder.write_history()
            self._outcome.set_result(None)
            return
        # Nothing overlaps a commit on the loop, so the round waits for it and mixes newer models.
        is_blocked = self._is_committing and self._commits.is_inline
        if not is_blocked and (task := core.start_round(now)):
            self._start_round(task, began_at)
        self._set_timer(core.deadline, now)

    def _start_round(self, task: StepTask, began_at: float) -> None:
        if self._planner:
            step_count = self._planner.plan_round(began_at, time.monotonic())
            task = replace(task, min_step_count=step_count)
        self._rounds.submit(partial(self.components.solver.run_steps, task), self.finish_round)

    def _send_message(self, action: Send) -> None:
        message, is_request = action.message, isinstance(action.message, Request)
        if self._planner and isinstance(message, Request) and message.is_pull:
            self._planner.note_pull_request(action.peer)
        self._core.durability_monitor.check_message(action.peer, message)
        message.header.accepts_packing = True
        payload = encode_message(message)
        if isinstance(payload, bytes) and self._endpoint.has_bulk_frame(
            action.peer, is_request=is_request
        ):
            # The message overtakes another, so it must not suggest that the other was lost.
            message.request_id = 0
            payload = encode_message(message)
        self.components.observer.observe_send(action.peer, payload)
        if self._accepts_packing.get(action.peer):
            payload = pack_payload(payload)
        if is_request:
            self._endpoint.send_request(action.peer, payload)
        else:
            self._endpoint.send_reply(action.peer, payload)

    def _write_event(self, action: Log) -> None:
        level = logging.WARNING if action.is_warning else logging.INFO
        self.components.event_log.write_event(action.event, action.message, level)

    def _write_record(self, action: Persist) -> None:
        with report_disk_errors(self.components.index):
            persist_record(self.components.commit_log, action, self.components.observer)
        self._core.durability_monitor.note_sync(action)

    def _finish_commit(self, membership_version: int, _: None) -> None:
        self._is_committing = False
        self._core.handle_commit(self._read_time())
        self._durable_membership_version = membership_version
        published = self._core.published
        if published and published.progress.is_finished and not self._is_result_saved:
            self.components.save_result(published)
            self._is_result_saved = True
        self.components.trace_writer.write_if_due()
        self.components.history_recorder.record_if_due(self._core.reported_round)
        self._report_progress()
        self._advance_core()

    def _report_progress(self) -> None:
        round_number = self._core.reported_round
        self.components.observer.observe_status(round_number)
        self.components.host.report_unsettled_workers(self._core.find_unsettled_workers())
        self.components.host.report_progress(self._core.published, round_number, time.monotonic())
