"""Drives a `WorkerCore` with real sockets, files and time."""

import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, get_args

from gradmesh.arrays import Buffer
from gradmesh.errors import DivergenceError, InputError
from gradmesh.packing import pack_payload, unpack_payload
from gradmesh.protocol import (
    Compute,
    DurableState,
    Persist,
    QueueName,
    Send,
    WorkerStatus,
    create_status,
    decode_message,
    encode_message,
)
from gradmesh.transport.certificates import Identity
from gradmesh.transport.handshake import Address
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.endpoint_driver import EndpointDriver
from gradmesh.worker.events import ChangeDetector, describe_result, write_log
from gradmesh.worker.furthest_state import get_position, retain_furthest_state
from gradmesh.worker.kit_amendments import KitAmendmentWriter
from gradmesh.worker.persistence import persist_record, report_disk_errors
from gradmesh.worker.publication import TrainedModel, WorkerProgress, describe_version
from gradmesh.worker.query_handler import answer_query
from gradmesh.worker.rejected_files import add_rejected_files
from gradmesh.worker.successors import SuccessorClient

# journal/worker-process.md has the measurements behind this limit.
_MAX_INLINE_SECONDS = 0.005


class WorkerDriver(EndpointDriver):
    """`result` is the final model, once it has been saved."""

    max_inline_step_seconds = _MAX_INLINE_SECONDS

    def __init__(self, components: WorkerComponents) -> None:
        super().__init__(components)
        self._core = components.core
        # Any commit or gradient may stall, on a disk or in the user's code, so none is inline.
        self._commits = self._create_executor("commits", -1.0)
        self._queue_executors = {
            "gradients": self._create_executor("gradients", -1.0),
            "vectors": self._create_executor("vectors", _MAX_INLINE_SECONDS),
            "optimizer": self._create_executor("optimizer", self.max_inline_step_seconds),
        }
        self._queues: dict[QueueName, deque[Compute[Any]]] = {
            name: deque() for name in get_args(QueueName)
        }
        self._write_event = partial(write_log, components.event_log)
        self._kit_writer = KitAmendmentWriter(components.kit, components.event_log)
        self._successors = SuccessorClient(
            components.kit.manifest.create_hello(), self.apply_amendments
        )
        self._changes = ChangeDetector(self._core)
        self._is_poll_scheduled = False
        self.result: TrainedModel | None = None

    def request_stop(self) -> None:
        self._core.request_stop()
        self._advance_core()

    def get_status(self) -> WorkerStatus:
        status = add_rejected_files(create_status(self._core), self.components.gradient_source)
        self.components.observer.observe_status(status.round)
        return status

    def apply_amendments(self, signed_amendments: tuple[bytes, ...]) -> None:
        self._core.handle_amendments(signed_amendments, self._read_time())
        self._advance_core()

    def handle_request(self, peer: int, payload: Buffer) -> None:
        self._receive_message(peer, payload, is_dialed=False)

    def handle_reply(self, peer: int, payload: Buffer) -> None:
        self._receive_message(peer, payload, is_dialed=True)

    def handle_partial_message(self, peer: int, is_dialed: bool, byte_count: int) -> None:
        self._core.handle_partial_message(peer, is_dialed, byte_count, self._read_time())

    def handle_link_failure(self, peer: int, reason: str) -> None:
        # A worker of a local run has no address until it listens, and the launcher reports exits.
        if not self._core.is_finished and self.get_address(peer):
            self.components.event_log.write_peer_warning("link_failure", peer, reason)
        self._core.handle_link_failure(peer, is_dialed=True)
        self._advance_core()

    def handle_unexpected_worker(self, index: int, address: Address) -> None:
        self._successors.request_amendments(index, address, self.certificate_watcher.credentials)

    def handle_disconnection(self, peer: int) -> None:
        self._core.handle_link_failure(peer, is_dialed=False)
        self._advance_core()

    def handle_control(self, identity: Identity, payload: bytes) -> bytes:
        if self._outcome.done():
            return b""
        return answer_query(self, identity, payload)

    def run_computation(self, action: Compute[Any]) -> Any:
        """Called on the thread of `action.queue`, or on the loop."""
        return action.run()

    def _receive_message(self, peer: int, payload: Buffer, *, is_dialed: bool) -> None:
        try:
            payload = unpack_payload(payload, self.components.max_message_bytes)
            self.components.observer.observe_receive(peer, payload)
            self._core.handle_message(peer, is_dialed, decode_message(payload), self._read_time())
        except ValueError as error:
            self._report_invalid_message(peer, error)
        self._advance_core()

    def _advance_core(self) -> None:
        """One poll follows all events of an iteration of the loop."""
        if not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._loop.call_soon(self._poll_core)

    def _poll_core(self) -> None:
        self._is_poll_scheduled = False
        if self._outcome.done():
            return
        core, now = self._core, self._read_time()
        for action in core.poll(now):
            if isinstance(action, Send):
                self._send_message(action)
            elif isinstance(action, Compute):
                self._enqueue_computation(action)
            elif isinstance(action, Persist):
                self._submit_commit(action)
            else:
                self._write_event(action)
        self._disconnect_revoked_peers()
        if core.is_done:
            # The file must exist before queries fail, or a report would find neither.
            self.components.history_recorder.write_history()
            self._outcome.set_result(None)
        else:
            self._set_timer(core.deadline, now)

    def _send_message(self, action: Send) -> None:
        peer, message = action.peer, action.message
        payload = encode_message(message)
        if isinstance(payload, bytes) and self._endpoint.has_bulk_frame(
            peer, is_request=action.is_dialed
        ):
            message.is_overtaking = True
            payload = encode_message(message)
        self.components.observer.observe_send(peer, payload)
        send = self._endpoint.send_request if action.is_dialed else self._endpoint.send_reply
        send(peer, pack_payload(payload))

    def _enqueue_computation(self, action: Compute[Any]) -> None:
        queue = self._queues[action.queue]
        queue.append(action)
        if len(queue) == 1:
            self._start_computation(action)

    def _start_computation(self, action: Compute[Any]) -> None:
        self._queue_executors[action.queue].submit(
            partial(self._try_computation, action), partial(self._finish_computation, action.queue)
        )

    def _try_computation(self, action: Compute[Any]) -> Any:
        """Return, instead of raising it, an error that other workers are likely to have too."""
        try:
            return self.run_computation(action)
        except (DivergenceError, InputError) as error:
            if isinstance(error, DivergenceError) or action.queue == "optimizer":
                return error
            raise

    def _announce_failure(self, error: DivergenceError | InputError) -> None:
        """End `run` with `error`, once the neighbors have had a link timeout to learn of it."""
        self._core.control.announce_failure(is_divergence=isinstance(error, DivergenceError))
        seconds = self._core.settings.network.link_timeout_seconds
        self._loop.call_later(seconds, self._handle_exception, self._loop, {"exception": error})
        self._advance_core()

    def _finish_computation(self, name: QueueName, result: Any) -> None:
        if isinstance(result, DivergenceError | InputError):
            self._announce_failure(result)
            return
        queue = self._queues[name]
        queue.popleft().finish(result, self._read_time())
        if queue and not self._outcome.done():
            self._start_computation(queue[0])
        self._advance_core()

    def _submit_commit(self, action: Persist) -> None:
        durable, pending = self._core.committer.durable, self._core.committer.pending
        # No signature vouches for an imported version.
        is_rewound = (
            get_position(pending) < get_position(durable) and not durable.version.header.is_imported
        )
        write = partial(self._write_record, action, durable if is_rewound else None)
        self._commits.submit(write, self._finish_commit)

    def _write_record(self, action: Persist, furthest_state: DurableState | None) -> None:
        self._kit_writer.write_amendments(tuple(self.components.membership.signed_amendments))
        if action.round:
            self._kit_writer.record_training()
        with report_disk_errors(self.components.index):
            if furthest_state is not None:
                retain_furthest_state(self.components.state_directory, furthest_state)
            persist_record(self.components.commit_log, action, self.components.observer)

    def _finish_commit(self, _: None) -> None:
        core, components = self._core, self.components
        core.handle_commit(self._read_time())
        if core.is_finished and self.result is None:
            durable = core.committer.durable
            result = describe_version(durable.version, durable.final, components.membership)
            components.save_result(result)
            self.result = result
            self._write_event(describe_result(result))
        components.history_recorder.record_if_due(core.reported_round)
        self._report_progress()
        self._advance_core()

    def _report_progress(self) -> None:
        core, progress = self._core, None
        for log in self._changes.list_changes():
            self._write_event(log)
        self.components.observer.observe_status(round_number := core.reported_round)
        # A job that waits has no commits. During one, the disk may be stalled.
        if core.committer.is_idle:
            self.components.history_recorder.record_if_due(round_number)
        if round_number is not None:
            version = core.relay.version
            progress = WorkerProgress(
                version.header.progress.position,
                round_number,
                version.get_step_index(core.index),
                core.committer.durable.loss,
                core.is_finished,
            )
        self.components.host.report_progress(progress, time.monotonic())


DriverFactory = Callable[[WorkerComponents], WorkerDriver]
