"""Runs a core on an event loop, with its connections and its timer."""

import asyncio
import math
import os
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any

from gradmesh.buffers import release_idle_blocks
from gradmesh.errors import InputError
from gradmesh.protocol import StripeRequest, WorkerStatus
from gradmesh.provisioning.kit import AMENDMENTS_FILE_NAME, read_amendments
from gradmesh.transport.endpoint import Endpoint, Limits, raise_descriptor_limit
from gradmesh.transport.handshake import Address
from gradmesh.worker.certificate_watcher import CertificateWatcher
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.executor import AdaptiveExecutor
from gradmesh.worker.heap import release_free_pages

# uvloop rounds a delay to milliseconds, and a shorter one would spin until the deadline.
_MIN_TIMER_SECONDS = 0.001
# A checkpoint reuses the blocks of the previous one, so this must exceed their usual interval.
_IDLE_BLOCK_SECONDS = 300.0
DISK_QUEUES = ("commits", "files")


class EndpointDriver(ABC):
    """The `Handler` of a worker's endpoint. Create it on the running loop.

    Any exception on the loop ends `run`, because the core may then be ahead of its log.
    """

    def __init__(self, components: WorkerComponents) -> None:
        self.components = components
        self._read_time = components.clock.read_time
        self._loop = asyncio.get_running_loop()
        self._outcome: asyncio.Future[None] = self._loop.create_future()
        raise_descriptor_limit()
        self._endpoint = self.create_endpoint()
        self.certificate_watcher = CertificateWatcher(
            components.kit, self._endpoint.replace_credentials, components.event_log
        )
        self._executors: dict[str, AdaptiveExecutor] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self.is_stop_awaited = False
        self._membership_version = components.membership.version

    def create_endpoint(self, create: Callable[..., Endpoint] = Endpoint) -> Endpoint:
        kit, max_bytes = self.components.kit, self.components.max_message_bytes
        hello = kit.manifest.create_hello()
        limits = Limits().extend_timeouts(
            self.components.node.settings.network.liveness_timeout_seconds
        )
        return create(self.components.index, kit.credentials, hello, max_bytes, self, limits)

    async def run(self) -> None:
        """Return once the core is done."""
        self._loop.set_exception_handler(self._handle_exception)
        try:
            self.certificate_watcher.start()
            await self._start_listening()
            self._read_kit_amendments()
            self._release_idle_memory()
            self._advance_core()
            await self._outcome
        finally:
            self.certificate_watcher.close()
            for name, executor in self._executors.items():
                # The state directory must stay locked until a write has ended.
                executor.close(may_abandon=name not in DISK_QUEUES)
            if self.is_stop_awaited:
                self._hold_port()
            self._endpoint.close()

    @abstractmethod
    def request_stop(self) -> None: ...

    @abstractmethod
    def get_status(self) -> WorkerStatus:
        """Its round counts as published."""

    @abstractmethod
    def apply_amendments(self, signed_amendments: tuple[bytes, ...]) -> None: ...

    @abstractmethod
    def read_stripe(self, request: StripeRequest) -> asyncio.Future[bytes]:
        """The result is empty if the worker lacks that checkpoint."""

    def get_address(self, peer: int) -> Address | None:
        membership = self.components.membership
        if not membership.can_dial(self.components.index, peer):
            return None
        member = membership.members.get(peer) or membership.former_members[peer]
        return self.components.host.get_address(member)

    def handle_connection_limit(self, total_count: int) -> None:
        message = (
            f"the limit on open files allows only {total_count} connections, so one in use was "
            "closed; raise the hard limit (ulimit -Hn, or LimitNOFILE) and restart this worker"
        )
        self.components.event_log.write_peer_warning("link_failure", self.components.index, message)

    def is_authorized(self, peer: int) -> bool:
        """Admit an unknown index too: its first messages carry the amendment that adds it."""
        return peer not in self.components.membership.revoked_indexes

    @abstractmethod
    def _advance_core(self) -> None:
        """Perform what the core asks for after an event."""

    @abstractmethod
    def _report_progress(self) -> None: ...

    def _create_executor(self, name: str, max_inline_seconds: float) -> AdaptiveExecutor:
        executor = AdaptiveExecutor(name, max_inline_seconds, self.components.clock.load_meter)
        self._executors[name] = executor
        return executor

    async def _start_listening(self) -> None:
        host, membership = self.components.host, self.components.membership
        member = membership.members.get(self.components.index)
        # Members may have to dial a removed worker, unless its successor has the address.
        former = membership.former_members.get(self.components.index)
        if former and former.address not in {m.address or "" for m in membership.members.values()}:
            member = former
        if member and member.is_dialable and (address := host.get_listen_address(member)):
            host.report_port(await self._endpoint.listen(*address))

    def _release_idle_memory(self) -> None:
        """A catch-up leaves free blocks that no round uses, in the pool and in the heap."""
        release_idle_blocks()
        release_free_pages()
        self._loop.call_later(_IDLE_BLOCK_SECONDS, self._release_idle_memory)

    def _hold_port(self) -> None:
        """`gradmesh stop` takes the closed port for the end of the worker."""
        for descriptor in self._endpoint.duplicate_listeners():
            if not self.components.host.holds_port_until_exit:
                self.components.exit_stack.callback(os.close, descriptor)

    def _read_kit_amendments(self) -> None:
        """`gradmesh members` could not reach this worker while it loaded its shard."""
        if directory := self.components.kit.directory:
            try:
                self.apply_amendments(read_amendments(directory))
            except ValueError as error:
                raise InputError(f"{directory / AMENDMENTS_FILE_NAME}: {error}") from None

    def _report_invalid_message(self, peer: int, error: ValueError) -> None:
        problem = f"worker {peer}: {error}"
        self.components.event_log.write_peer_warning("invalid_message", peer, problem)

    def _disconnect_revoked_peers(self) -> None:
        membership = self.components.membership
        if self._membership_version != membership.version:
            self._membership_version = membership.version
            for peer in membership.revoked_indexes:
                self._endpoint.disconnect(peer)

    def _set_timer(self, deadline: float, now: float) -> None:
        if deadline >= self._timer_deadline:
            return
        if self._timer is not None:
            self._timer.cancel()
        self._timer_deadline = deadline
        # `status` takes a local worker without a recent timer or commit for unreachable.
        max_delay = self.components.node.settings.network.link_timeout_seconds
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
