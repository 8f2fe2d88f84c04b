"""Drives one worker's core on an event loop, with real sockets, files and time."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from gradmesh.arrays import Buffer
from gradmesh.errors import GradmeshError
from gradmesh.gossip.actions import Log, Persist, Send
from gradmesh.gossip.messages import Reply, Request, decode_message, encode_message
from gradmesh.gossip.steps import StepResult, StepTask
from gradmesh.packing import pack_payload, unpack_payload
from gradmesh.runtime.certificate_watcher import CertificateWatcher
from gradmesh.runtime.components import WorkerComponents
from gradmesh.runtime.executor import AdaptiveExecutor
from gradmesh.runtime.persistence import persist_record
from gradmesh.runtime.query_handler import apply_query, encode_answer
from gradmesh.transport.certificates import Identity
from gradmesh.transport.endpoint import Endpoint
from gradmesh.transport.handshake import Address

# journal/worker-process.md has the measurements behind both limits.
MAX_INLINE_ROUND_SECONDS = 0.02
MAX_INLINE_COMMIT_SECONDS = 0.005
# uvloop rounds a delay to milliseconds, and a shorter one would spin until the deadline.
_MIN_TIMER_SECONDS = 0.001


class WorkerDriver:
    """The `Handler` of a worker's endpoint. Create it on the running loop.

    Any exception on the loop ends `run`, because the core may then be ahead of its log.
    """

    max_inline_round_seconds = MAX_INLINE_ROUND_SECONDS

    def __init__(self, components: WorkerComponents) -> None:
        self.components = components
        self._core = components.core
        self._read_time = components.clock.read_time
        self._planner = components.step_planner
        self._loop = asyncio.get_running_loop()
        self._outcome: asyncio.Future[None] = self._loop.create_future()
        self._endpoint = self.create_endpoint()
        self.certificate_watcher = CertificateWatcher(
            components.kit, self._endpoint.replace_credentials, components.event_log
        )
        load_meter = components.clock.load_meter
        self._rounds = AdaptiveExecutor("rounds", self.max_inline_round_seconds, load_meter)
        self._commits = AdaptiveExecutor("commits", MAX_INLINE_COMMIT_SECONDS, load_meter)
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._membership_version = components.membership.version
        self._durable_membership_version = 0
        self._is_committing = self._is_result_saved = False
        self._accepts_packing: dict[int, bool] = {}

    def create_endpoint(self, create: Callable[..., Endpoint] = Endpoint) -> Endpoint:
        kit, max_bytes = self.components.kit, self.components.max_message_bytes
        hello = kit.manifest.create_hello()
        return create(self.components.index, kit.credentials, hello, max_bytes, self)

    async def run(self) -> None:
        """Return once the core is done."""
        self._loop.set_exception_handler(self._handle_exception)
        try:
            self.certificate_watcher.start()
            await self._start_listening()
            self._advance_core()
            await self._outcome
        finally:
            self.certificate_watcher.close()
            self._endpoint.close()
            self._commits.close()
            self._rounds.close()

    def request_stop(self) -> None:
        self._core.request_stop()
        self._advance_core()

    def finish_round(self, result: StepResult) -> None:
        ended_at = time.monotonic()
        self._core.finish_round(result, self._read_time())
        if self._planner:
            self._planner.note_round_end(result.step_count, ended_at, time.monotonic())
        self._advance_core()

    def get_address(self, peer: int) -> Address | None:
        membership = self.components.membership
        if not membership.can_dial(self.components.index, peer):
            return None
        return self.components.host.get_address(membership.members[peer])

    def is_authorized(self, peer: int) -> bool:
        """Admit an unknown index too: its first message carries the amendment that adds it."""
        return peer not in self.components.membership.revoked_indexes

    def handle_request(self, peer: int, payload: Buffer) -> None:
        self._receive_message(peer, payload, Request)

    def handle_reply(self, peer: int, payload: Buffer) -> None:
        self._receive_message(peer, payload, Reply)

    def handle_link_failure(self, peer: int, reason: str) -> None:
        self.components.event_log.write_peer_warning("link_failure", peer, reason)
        self._core.handle_link_failure(peer, self._read_time())
        self._advance_core()

    def handle_control(self, identity: Identity, payload: bytes) -> bytes:
        if self._outcome.done():
            return b""
        query = apply_query(self.components, identity, payload)
        self._advance_core()
        expiry_time = self.certificate_watcher.expiry_time
        return encode_answer(self.components, query, self._durable_membership_version, expiry_time)

    async def _start_listening(self) -> None:
        host = self.components.host
        member = self.components.membership.members.get(self.components.index)
        if member and member.is_dialable and (address := host.get_listen_address(member)):
            host.report_port(await self._endpoint.listen(*address))

    def _receive_message(self, peer: int, payload: Buffer, expected_type: type) -> None:
        try:
            payload = unpack_payload(payload, self.components.max_message_bytes)
            self.components.observer.observe_receive(peer, payload)
            message = decode_message(payload)
            if not isinstance(message, expected_type):
                raise ValueError(f"expected a {expected_type.__name__} on this connection")
        except ValueError as error:
            problem = f"worker {peer}: {error}"
            self.components.event_log.write_peer_warning("invalid_message", peer, problem)
            return
        self._accepts_packing[peer] = message.header.accepts_packing
        self._core.handle_message(peer, message, self._read_time())
        if isinstance(message, Reply) and message.model:
            self.components.history_recorder.note_pulled_model()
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
        if self._membership_version != self.components.membership.version:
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
        if core.deadline < self._timer_deadline:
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
        try:
            persist_record(self.components.commit_log, action, self.components.observer)
        except OSError as error:
            raise GradmeshError(
                f"worker {self.components.index} cannot write or sync its log: {error.strerror}; "
                "check the disk of its state directory and its free space, then restart it"
            ) from error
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
        self.components.history_recorder.record_if_due()
        self._report_progress()
        self._advance_core()

    def _report_progress(self) -> None:
        round_number = self._core.reported_round
        self.components.observer.observe_status(round_number)
        self.components.host.report_unsettled_workers(self._core.find_unsettled_workers())
        self.components.host.report_progress(self._core.published, round_number, time.monotonic())

    def _disconnect_revoked_peers(self) -> None:
        self._membership_version = self.components.membership.version
        for peer in self.components.membership.revoked_indexes:
            self._endpoint.disconnect(peer)

    def _set_timer(self, deadline: float, now: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_deadline = deadline
        # `status` takes a local worker without a recent timer or commit for unreachable.
        max_delay = self.components.kit.manifest.job.network.liveness_timeout_seconds / 2
        delay = min((deadline - now) * self.components.clock.dilation, max_delay)
        delay = max(delay, _MIN_TIMER_SECONDS)
        self._timer = self._loop.call_later(delay, self._expire_timer)

    def _expire_timer(self) -> None:
        self._timer, self._timer_deadline = None, math.inf
        self._report_progress()
        self._advance_core()

    def _handle_exception(self, _: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if not self._outcome.done():
            self._outcome.set_exception(
                context.get("exception") or RuntimeError(context["message"])
            )
