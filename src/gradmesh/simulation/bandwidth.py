"""Links of limited bandwidth, which connections share in proportion to their highest rates.

A connection sends one slice at a time, and each link serves slices in the order of their arrival.
As in `transport.Connection`, an ordinary packet overtakes bulk packets between two slices.
"""

import math
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

from gradmesh.chunks import MIN_CHUNK_BYTES
from gradmesh.simulation.event_queue import EventQueue

# The time that one slice occupies the narrowest link of its connection.
_SLICE_SECONDS = 0.005


@dataclass(frozen=True, slots=True, kw_only=True)
class BandwidthModel:
    """Rates in bytes a second, each for one direction.

    Attributes:
        worker_rate: That of each worker's interface, unless `worker_rates` has its index.
        site_rate: That from one site to another, unless `site_rates` has their names in that order.
        vector_scale: The bytes that each byte of a vector or checkpoint counts as. It lets a small
            model cause the traffic of a large one.
    """

    worker_rate: float = math.inf
    site_rate: float = math.inf
    worker_rates: Mapping[int, float] = field(default_factory=dict)
    site_rates: Mapping[tuple[str, str], float] = field(default_factory=dict)
    vector_scale: float = 1.0


@dataclass(slots=True)
class Link:
    rate: float
    idle_time: float = 0.0
    byte_count: float = 0.0

    def reserve_slice(self, size: float, now: float) -> float:
        """Return the time at which `size` more bytes have passed."""
        self.byte_count += size
        self.idle_time = max(now, self.idle_time) + size / self.rate
        return self.idle_time


class Links:
    """A link's `rate` may be changed at any time. `sites` has the site of each worker index."""

    def __init__(self, model: BandwidthModel, sites: Mapping[int, str]) -> None:
        self._model = model
        self._sites = sites
        self._links: dict[tuple[int, bool] | tuple[str, str], Link] = {}

    def get_interface(self, index: int, *, is_outbound: bool) -> Link:
        rate = self._model.worker_rates.get(index, self._model.worker_rate)
        return self._links.setdefault((index, is_outbound), Link(rate))

    def get_site_link(self, source: str, target: str) -> Link:
        rate = self._model.site_rates.get((source, target), self._model.site_rate)
        return self._links.setdefault((source, target), Link(rate))

    def find_path(self, sender: int, receiver: int) -> list[Link]:
        source, target = self._sites[sender], self._sites[receiver]
        return [
            self.get_interface(sender, is_outbound=True),
            *([self.get_site_link(source, target)] if source != target else []),
            self.get_interface(receiver, is_outbound=False),
        ]


@dataclass(slots=True)
class _Transfer:
    payload: bytes
    remaining_bytes: float


class SendBuffer:
    """The unsent packets of one end of a connection.

    Args:
        handle_slice: Called after each slice, with the payload if that was its last one. It
            returns whether the connection is still open.
    """

    def __init__(
        self, queue: EventQueue, path: Sequence[Link], handle_slice: Callable[[bytes | None], bool]
    ) -> None:
        self._queue = queue
        self._path = path
        self._handle_slice = handle_slice
        self._ordinary: deque[_Transfer] = deque()
        self._bulk: deque[_Transfer] = deque()

    @property
    def has_bulk_packet(self) -> bool:
        return bool(self._bulk)

    def add_packet(self, payload: bytes, size: float) -> None:
        transfers = self._bulk if size >= MIN_CHUNK_BYTES else self._ordinary
        transfers.append(_Transfer(payload, size))
        if len(self._ordinary) + len(self._bulk) == 1:
            self._start_slice()

    def _start_slice(self) -> None:
        transfers, now = self._ordinary or self._bulk, self._queue.now
        max_size = _SLICE_SECONDS * min(link.rate for link in self._path)
        size = min(transfers[0].remaining_bytes, max_size)
        transfers[0].remaining_bytes -= size
        end = max(link.reserve_slice(size, now) for link in self._path)
        self._queue.schedule(end - now, partial(self._finish_slice, transfers))

    def _finish_slice(self, transfers: deque[_Transfer]) -> None:
        payload = None if transfers[0].remaining_bytes else transfers.popleft().payload
        if self._handle_slice(payload) and (self._ordinary or self._bulk):
            self._start_slice()
