"""Drives a `Node` with real sockets, files and time."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, get_args

from gradmesh.arrays import Buffer
from gradmesh.errors import DivergenceError, GradmeshError, InputError
from gradmesh.migration.checkpoints import is_final_gossip_entry
from gradmesh.packing import pack_payload, unpack_payload
from gradmesh.protocol import (
    Compute,
    QueueName,
    Send,
    StripeRequest,
    WorkerStatus,
    create_status,
    decode_packet,
    encode_packet,
)
from gradmesh.transport.certificates import Identity
from gradmesh.transport.handshake import Address
from gradmesh.transport.tls import shorten_switch_interval
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.endpoint_driver import DISK_QUEUES, EndpointDriver
from gradmesh.worker.events import ChangeDetector, describe_result, write_log
from gradmesh.worker.kit_amendments import KitAmendmentWriter
from gradmesh.worker.publication import (
    TrainedModel,
    WorkerProgress,
    describe_model,
)
from gradmesh.worker.quality_gossip import QualityGossip, has_reports
from gradmesh.worker.query_handler import answer_query
from gradmesh.worker.relayed_queries import QueryRelay
from gradmesh.worker.shard_learner import ShardLearner, add_rejected_files
from gradmesh.worker.successors import SuccessorClient

# journal/worker-process.md has the measurements behind this limit.
_MAX_INLINE_SECONDS = 0.005


class WorkerDriver(EndpointDriver):
    """`result` is the final model, once it has been saved.

    `restart_reason` is set if the worker stops only because an amendment needs a new start.
    """

    def __init__(self, components: WorkerComponents) -> None:
        super().__init__(components)
        self._node = components.node
        if has_large_vectors := self._node.roles.inbox.context.has_large_vectors:
            components.exit_stack.enter_context(shorten_switch_interval())
        for name in get_args(QueueName):
            may_inline = name not in DISK_QUEUES and not has_large_vectors
            self._create_executor(name, _MAX_INLINE_SECONDS if may_inline else -1.0)
        for name in ("learner", "files") if has_large_vectors else ():
            self._executors[name].lower_priority()
        self._queues: dict[QueueName, deque[Compute[Any]]] = {
            name: deque() for name in get_args(QueueName)
        }
        self._write_event = partial(write_log, components.event_log)
        self._kit_writer = KitAmendmentWriter(components.kit, components.event_log)
        self._query_relay = QueryRelay(self)
        self._successors = SuccessorClient(
            components.kit.manifest.create_hello(), self.apply_amendments
        )
        self._changes = ChangeDetector(self._node)
        self._quality_gossip = QualityGossip(components, self._endpoint)
        self._is_poll_scheduled = False
        self._reported_progress: tuple[int | None, bool] = (None, False)
        self.result: TrainedModel | None = None
        self.restart_reason: str | None = None
        self._has_gossip_result = self._node.is_over and is_final_gossip_entry(self._node.log.base)

    def request_stop(self) -> None:
        self.restart_reason = None
        self._node.request_stop()
        self._advance_core()

    def get_status(self) -> WorkerStatus:
        status = add_rejected_files(create_status(self._node), self.components.learner)
        self.components.observer.observe_status(status.round)
        return status

    def apply_amendments(self, signed_amendments: tuple[bytes, ...]) -> None:
        self._node.handle_amendments(signed_amendments, self._read_time())
        self._advance_core()

    def read_stripe(self, request: StripeRequest) -> asyncio.Future[bytes]:
        future: asyncio.Future[bytes] = self._loop.create_future()
        self._node.read_stripe(
            request, lambda data, _: future.set_result(bytes(data or b"")), self._read_time()
        )
        self._advance_core()
        return future

    def handle_request(self, peer: int, payload: Buffer) -> None:
        self._receive_packet(peer, payload, is_dialed=False)

    def handle_reply(self, peer: int, payload: Buffer) -> None:
        self._receive_packet(peer, payload, is_dialed=True)

    def handle_partial_message(self, peer: int, is_dialed: bool, byte_count: int) -> None:
        self._node.handle_partial_packet(peer, is_dialed, self._read_time())

    def handle_link_failure(self, peer: int, reason: str) -> None:
        # A worker of a local run has no address until it listens, and the launcher reports exits.
        if not self._node.is_finished and self.get_address(peer):
            self.components.event_log.write_peer_warning("link_failure", peer, reason)
        self._node.handle_link_failure(peer, True, self._read_time())
        self._advance_core()

    def handle_unexpected_worker(self, index: int, address: Address) -> None:
        self._successors.request_amendments(index, address, self.certificate_watcher.credentials)

    def handle_disconnection(self, peer: int) -> None:
        self._node.handle_link_failure(peer, False, self._read_time())
        self._advance_core()

    def handle_control(self, identity: Identity, payload: bytes) -> bytes | asyncio.Future[bytes]:
        if self._outcome.done():
            return b""
        return answer_query(self, self._query_relay, identity, payload)

    def run_computation(self, action: Compute[Any]) -> Any:
        """Called on the thread of `action.queue`, or on the loop."""
        return action.run()

    def _receive_packet(self, peer: int, payload: Buffer, *, is_dialed: bool) -> None:
        try:
            if has_reports(payload):
                self._quality_gossip.receive_reports(peer, payload)
                return
            payload = unpack_payload(payload, self.components.max_message_bytes)
            self.components.observer.observe_receive(peer, payload)
            self._node.handle_packet(peer, is_dialed, decode_packet(payload), self._read_time())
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
        node, now = self._node, self._read_time()
        if node.is_over:
            self._has_gossip_result = is_final_gossip_entry(node.log.base)
        elif not node.is_stopping and (reason := self._find_restart_reason()):
            self.restart_reason = reason
            node.request_stop()
        # The learner's thread would compete with the sends for the GIL, and delay other workers.
        for action in sorted(node.poll(now), key=_is_learner_call):
            if isinstance(action, Send):
                self._send_packet(action)
            elif isinstance(action, Compute):
                self._enqueue_computation(action)
            else:
                self._write_event(action)
        self._disconnect_revoked_peers()
        if not node.is_finished:
            self.result = None
        elif self.result is None:
            self._save_result()
        if (progress := (node.reported_round, node.is_finished)) != self._reported_progress:
            self._reported_progress = progress
            self._report_progress()
        if node.is_done:
            # `run` awaits this write before queries fail, or a report would find neither.
            self.components.history_recorder.write_history(self._write_on_thread)
            self._outcome.set_result(None)
        else:
            self._set_timer(node.deadline, now)

    def _find_restart_reason(self) -> str | None:
        """The ledgers of a finished gossip job differ, and `upgrade_directory` ranks them."""
        learner = self.components.learner
        if isinstance(learner, ShardLearner) and learner.is_shard_replaced():
            return "its new signed shard"
        return "the extension of an earlier release's result" if self._has_gossip_result else None

    def _send_packet(self, action: Send) -> None:
        peer, payload = action.peer, encode_packet(action.packet)
        if isinstance(payload, bytes) and self._endpoint.has_bulk_frame(
            peer, is_request=action.is_dialed
        ):
            action.packet.is_overtaking = True
            payload = encode_packet(action.packet)
        self.components.observer.observe_send(peer, payload)
        send = self._endpoint.send_request if action.is_dialed else self._endpoint.send_reply
        send(peer, pack_payload(payload))

    def _enqueue_computation(self, action: Compute[Any]) -> None:
        queue = self._queues[action.queue]
        queue.append(action)
        if len(queue) == 1:
            self._start_computation(action)

    def _start_computation(self, action: Compute[Any]) -> None:
        self._executors[action.queue].submit(
            partial(self._try_computation, action),
            partial(self._finish_computation, action.queue),
            may_block=self._may_block(action),
        )

    def _may_block(self, action: Compute[Any]) -> bool:
        """Return whether it could stall on a disk or in the user's code, and with it the loop."""
        learner = self.components.learner
        if action.is_in_memory and isinstance(learner, ShardLearner):
            return not learner.is_built_in
        return action.queue != "vectors"

    def _try_computation(self, action: Compute[Any]) -> Any:
        """Return, instead of raising it, an error that other workers are likely to have too."""
        if action.queue == "commits":
            self._kit_writer.write_amendments(tuple(self.components.membership.signed_amendments))
        try:
            return self.run_computation(action)
        except (DivergenceError, InputError) as error:
            if isinstance(error, DivergenceError) or not action.step_count:
                return error
            raise
        except OSError as error:
            if action.queue not in DISK_QUEUES:
                raise
            raise GradmeshError(
                f"worker {self.components.index} cannot write or sync its log: {error.strerror}; "
                f"check the disk of {error.filename or 'its state directory'} and its free space, "
                "then restart it"
            ) from error

    def _announce_failure(self, error: DivergenceError | InputError) -> None:
        """End `run` with `error`, once the neighbors have had a link timeout to learn of it."""
        self._node.announce_failure(is_divergence=isinstance(error, DivergenceError))
        seconds = self._node.settings.network.link_timeout_seconds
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

    def _save_result(self) -> None:
        node = self._node
        assert node.final_model is not None
        result = describe_model(node.final_model, node.committed_state, node.membership)
        self.components.save_result(result)
        self.result = result
        self._write_event(describe_result(result))

    def _report_progress(self) -> None:
        node, progress = self._node, None
        for log in self._changes.list_changes():
            self._write_event(log)
        self.components.observer.observe_status(round_number := node.reported_round)
        self._quality_gossip.send_if_due()
        self.components.history_recorder.record_if_due(round_number)
        # The launcher of a run has all amendments, so it needs no confirmation of the end.
        if round_number is not None or node.is_finished:
            plan, round_number = node.committed_state.plan, node.job_log.durable_round
            step_index, is_finished = plan.get_cursor(node.index), self.result is not None
            progress = WorkerProgress(
                plan.position, round_number, step_index, node.loss, is_finished
            )
        self.components.history_recorder.write_if_due(self._write_on_thread)
        self.components.host.report_progress(progress, time.monotonic())

    def _write_on_thread(self, write: Callable[[], None]) -> None:
        self._executors["files"].submit(write, lambda _: None)


def _is_learner_call(action: object) -> bool:
    return isinstance(action, Compute) and action.queue == "learner"


DriverFactory = Callable[[WorkerComponents], WorkerDriver]
