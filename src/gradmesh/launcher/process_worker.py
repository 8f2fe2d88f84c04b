"""The faults that act inside a real worker process: on its messages and on its speed."""

import asyncio
import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from gradmesh.chunks import Chunks
from gradmesh.client.process_table import map_array
from gradmesh.protocol import Compute
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.transport.connection import Connection
from gradmesh.transport.endpoint import Endpoint
from gradmesh.transport.tls import TlsContext
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver


class FollowedSchedule:
    """A process's copy of the fault schedule, which follows the launcher's.

    The file at `clock_path` has the number of passed boundaries, and outlives the launcher.
    """

    def __init__(self, schedule: FaultSchedule, clock_path: Path) -> None:
        self.shared_count = map_array(clock_path, np.dtype("<i8"))
        self._schedule = schedule
        self._boundary_count = 0

    def get_current(self) -> FaultSchedule:
        while self._boundary_count < self.shared_count.item():
            self.pass_boundary()
        return self._schedule

    def pass_boundary(self) -> None:
        """Advance this copy only."""
        list(self._schedule.advance(self._schedule.next_boundary or 0.0))
        self._boundary_count += 1


class CuttingConnection(Connection):
    """Breaks in the middle of a frame whenever `sample_cut` returns True."""

    def __init__(
        self, context: TlsContext, max_frame_bytes: int, sample_cut: Callable[[], bool]
    ) -> None:
        super().__init__(context, max_frame_bytes)
        self._sample_cut = sample_cut

    def write_frame_slice(self, data: bytes | memoryview) -> None:
        if self._sample_cut():
            super().write_frame_slice(data[: random.randrange(len(data))])
            self.close()
        else:
            super().write_frame_slice(data)


class FaultyEndpoint(Endpoint):
    """Loses, duplicates, delays and cuts what its worker sends. Partitions are total loss."""

    def __init__(self, schedule: FollowedSchedule, index: int, *arguments: Any) -> None:
        super().__init__(index, *arguments)
        self._schedule = schedule
        self._sender = index
        self._rng = random.Random()

    def send_request(self, peer: int, payload: bytes | Chunks) -> None:
        self._send_copies(super().send_request, peer, payload)

    def send_reply(self, peer: int, payload: bytes | Chunks) -> None:
        self._send_copies(super().send_reply, peer, payload)

    def create_connection(self, context: TlsContext, max_frame_bytes: int) -> Connection:
        return CuttingConnection(
            context, max_frame_bytes, lambda: self._schedule.get_current().sample_cut(self._rng)
        )

    def _send_copies(
        self, send: Callable[[int, bytes | Chunks], None], peer: int, payload: bytes | Chunks
    ) -> None:
        for delay in self._schedule.get_current().sample_delays(self._sender, peer, self._rng):
            if delay:
                asyncio.get_running_loop().call_later(delay, send, peer, payload)
            else:
                send(peer, payload)


class FaultyDriver(WorkerDriver):
    """Each gradient of a slow worker takes `1 / speed` times as long."""

    def __init__(self, components: WorkerComponents, schedule: FollowedSchedule) -> None:
        self._schedule = schedule
        self._speed = 1.0
        super().__init__(components)

    def create_endpoint(self, create: Callable[..., Endpoint] = Endpoint) -> Endpoint:
        return super().create_endpoint(partial(FaultyEndpoint, self._schedule))

    def run_computation(self, action: Compute[Any]) -> Any:
        started_at = time.monotonic()
        result = super().run_computation(action)
        if action.step_count and (speed := self._speed) < 1:
            time.sleep((time.monotonic() - started_at) * (1 / speed - 1))
        return result

    def _start_computation(self, action: Compute[Any]) -> None:
        # Only the loop's thread may advance the schedule.
        self._speed = self._schedule.get_current().get_speed(self.components.index)
        super()._start_computation(action)
