"""A hierarchical all-reduce of sparse rows and dense values, in bfloat16, on gloo's send and recv.

An update is split into stripes, each with one owner in every site. The owner sums its site's
stripes, reduces that sum with the other sites' owners, and returns the total to its site. gloo's
own all-reduce is a ring, which crosses the sites' links many times in sequence.
"""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from datetime import timedelta
from itertools import groupby, pairwise
from typing import NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor

from benchmarks.peers.learner import Learner, Update, sum_rows
from benchmarks.peers.models import EMBEDDING_SIZE
from benchmarks.peers.trial import Worker

_PHASES = _SITE_REDUCE, _CROSS_REDUCE, _CROSS_GATHER, _SITE_GATHER = range(4)
_HEADER_BYTES = 8
# Each has its own connection to the central store.
_CONNECTING_THREAD_COUNT = 16


class _Extent(NamedTuple):
    """The table rows and the dense values of a stripe."""

    rows: range
    dense: range

    def split(self, count: int) -> list["_Extent"]:
        return [
            _Extent(*(item[len(item) * i // count : len(item) * (i + 1) // count] for item in self))
            for i in range(count)
        ]


class _Sum(NamedTuple):
    contributor_count: int
    update: Update


def create_gloo_options(worker: Worker, timeout_seconds: float) -> dist.ProcessGroupGloo._Options:
    options = dist.ProcessGroupGloo._Options()
    options._devices = [dist.ProcessGroupGloo.create_device(worker.trial.hosts[worker.index])]
    options._timeout = timedelta(seconds=timeout_seconds)
    return options


class Exchange:
    """Averages updates among `members`, sorted worker indexes. It is unusable after an error."""

    def __init__(
        self,
        store: dist.Store,
        worker: Worker,
        learner: Learner,
        members: Sequence[int],
        timeout_seconds: float,
    ) -> None:
        task, settings = worker.trial.task, worker.trial.settings
        self._rank, self._hop_count = members.index(worker.index), settings.hop_count
        groups = groupby(range(len(members)), lambda rank: task.get_site(members[rank]))
        self._sites = [list(ranks) for _, ranks in groups]
        self._site = next(ranks for ranks in self._sites if self._rank in ranks)
        self._dense_count = sum(parameter.numel() for parameter in learner.dense_parameters)
        extent = _Extent(range(len(learner.table)), range(self._dense_count))
        self._stripes = extent.split(task.site_size * settings.stripes_per_worker)
        self._buffers: dict[tuple[int, int], Tensor] = {}
        self._executor = ThreadPoolExecutor(len(self._stripes))
        self._pairs = self._connect_pairs(store, create_gloo_options(worker, timeout_seconds))

    def compute_mean(self, update: Update | None) -> Update:
        """Return the mean of the updates that are not None, with equal bits on every member."""
        own = _Sum(1, update)
        if update is None:
            own = _Sum(0, Update(*sum_rows([], []), torch.zeros(self._dense_count)))
        results, sends = [], []
        try:
            for stripe, part in enumerate(_split_sum(own, self._stripes)):
                owner = self._site[stripe % len(self._site)]
                if owner == self._rank:
                    future = self._executor.submit(self._reduce_stripe, stripe, part)
                    future.add_done_callback(self._close_after_error)
                    results.append(future.result)
                else:
                    extent = self._stripes[stripe]
                    results.append(self._start_receive(owner, stripe, _SITE_GATHER, extent))
                    sends += self._start_sends([owner], stripe, _SITE_REDUCE, _encode_sum(part))
            total = _concatenate_sums([get_result() for get_result in results])
            for work in sends:
                work.wait()
        except RuntimeError:
            self._close_connections()
            raise
        indexes, rows, dense = total.update
        count = max(1, total.contributor_count)
        return Update(indexes.long(), rows.float().div_(count), dense.float().div_(count))

    def _get_owners(self, stripe: int) -> list[int]:
        return [site[stripe % len(site)] for site in self._sites]

    def _connect_pairs(
        self, store: dist.Store, options: dist.ProcessGroupGloo._Options
    ) -> dict[int, dist.ProcessGroupGloo]:
        """Create a group with each neighbor, concurrently. A larger group connects serially."""
        groups = [self._site, *map(self._get_owners, range(len(self._stripes)))]
        neighbors = {rank for ranks in groups if self._rank in ranks for rank in ranks}
        neighbors.remove(self._rank)

        stores = threading.local()

        def connect_pair(rank: int) -> tuple[int, dist.ProcessGroupGloo]:
            stores.own = getattr(stores, "own", None) or store.clone()
            pair_store = dist.PrefixStore(str(sorted([rank, self._rank])), stores.own)
            return rank, dist.ProcessGroupGloo(pair_store, int(self._rank > rank), 2, options)

        # Both ends of a pair give it the same key, so a limited pool cannot deadlock.
        ordered = sorted(neighbors, key=lambda rank: rank ^ self._rank)
        with ThreadPoolExecutor(_CONNECTING_THREAD_COUNT) as executor:
            return dict(executor.map(connect_pair, ordered))

    def _reduce_stripe(self, stripe: int, own: _Sum) -> _Sum:
        """All receives start first: gloo sends only after the receiver's notification arrives."""
        extent, owners = self._stripes[stripe], self._get_owners(stripe)
        is_split = self._hop_count == 2
        extents = extent.split(len(owners)) if is_split else [extent] * len(owners)
        position = owners.index(self._rank)

        def start_receives(phase: int, ranks: list[int], extents: list[_Extent]) -> list[Callable]:
            pairs = zip(ranks, extents, strict=True)
            return [self._start_receive(r, stripe, phase, e) for r, e in pairs if r != self._rank]

        site_parts = start_receives(_SITE_REDUCE, self._site, [extent] * len(self._site))
        site_sums = start_receives(_CROSS_REDUCE, owners, [extents[position]] * len(owners))
        totals = start_receives(_CROSS_GATHER, owners, extents) if is_split else []
        sends = []

        def gather_sums(phase: int, value: _Sum, receives: list[Callable]) -> list[_Sum]:
            message = _encode_sum(value)
            sends.extend(self._start_sends(owners, stripe, phase, message))
            values = [receive() for receive in receives]
            return [*values[:position], _decode_sum(message, extents[position]), *values[position:]]

        site_sum = _add_sums([own, *(receive() for receive in site_parts)])
        if is_split:
            parts = _split_sum(site_sum, extents)
            for owner, part in zip(owners, parts, strict=True):
                sends += self._start_sends([owner], stripe, _CROSS_REDUCE, _encode_sum(part))
            part = _add_sums([parts[position], *(receive() for receive in site_sums)])
            total = _concatenate_sums(gather_sums(_CROSS_GATHER, part, totals))
        else:
            total = _add_sums(gather_sums(_CROSS_REDUCE, site_sum, site_sums))
        message = _encode_sum(total)
        for work in sends + self._start_sends(self._site, stripe, _SITE_GATHER, message):
            work.wait()
        return _decode_sum(message, extent)

    def _start_sends(
        self, ranks: Sequence[int], stripe: int, phase: int, message: Tensor
    ) -> list[dist.Work]:
        tag = stripe * len(_PHASES) + phase
        return [
            self._pairs[rank].send([message], int(rank > self._rank), tag)
            for rank in ranks
            if rank != self._rank
        ]

    def _start_receive(
        self, rank: int, stripe: int, phase: int, extent: _Extent
    ) -> Callable[[], _Sum]:
        """The buffer holds every row of `extent`. Pages that no message reaches use no memory."""
        tag = stripe * len(_PHASES) + phase
        if (rank, tag) not in self._buffers:
            self._buffers[rank, tag] = _allocate_message(len(extent.rows), len(extent.dense))
        buffer = self._buffers[rank, tag]
        work = self._pairs[rank].recv([buffer], int(rank > self._rank), tag)

        def finish_receive() -> _Sum:
            work.wait()
            return _decode_sum(buffer, extent)

        return finish_receive

    def _close_after_error(self, future: Future) -> None:
        if future.exception():
            self._close_connections()

    def _close_connections(self) -> None:
        """Fail the other members at once. gloo closes a connection when a wait times out."""
        unused_tag = len(self._stripes) * len(_PHASES)
        for rank, pair in self._pairs.items():
            with suppress(RuntimeError):
                work = pair.recv([torch.empty(1)], int(rank > self._rank), unused_tag)
                work.wait(timedelta(milliseconds=1))


def _split_sum(value: _Sum, extents: Sequence[_Extent]) -> list[_Sum]:
    indexes, rows, dense = value.update
    ends = torch.searchsorted(indexes, torch.tensor([extent.rows.stop for extent in extents]))
    dense_parts = dense.split([len(extent.dense) for extent in extents])
    return [
        _Sum(value.contributor_count, Update(indexes[start:end], rows[start:end], part))
        for (start, end), part in zip(pairwise([0, *ends.tolist()]), dense_parts, strict=True)
    ]


def _concatenate_sums(parts: Sequence[_Sum]) -> _Sum:
    columns = zip(*(part.update for part in parts), strict=True)
    return _Sum(parts[0].contributor_count, Update(*map(torch.cat, columns)))


def _add_sums(values: Sequence[_Sum]) -> _Sum:
    if len(values) == 1:
        return values[0]
    indexes, rows, dense_parts = zip(*(value.update for value in values), strict=True)
    dense = dense_parts[0].to(torch.float32, copy=True)
    for part in dense_parts[1:]:
        dense += part
    count = sum(value.contributor_count for value in values)
    return _Sum(count, Update(*sum_rows(indexes, rows), dense))


def _get_section_sizes(row_count: int, dense_count: int) -> list[int]:
    return [_HEADER_BYTES, 4 * row_count, 2 * EMBEDDING_SIZE * row_count, 2 * dense_count]


def _allocate_message(row_count: int, dense_count: int) -> Tensor:
    return torch.empty(sum(_get_section_sizes(row_count, dense_count)), dtype=torch.uint8)


def _view_update(message: Tensor, row_count: int, dense_count: int) -> Update:
    sizes = _get_section_sizes(row_count, dense_count)
    _, indexes, rows, dense = message[: sum(sizes)].split(sizes)
    rows = rows.view(torch.bfloat16).view(row_count, EMBEDDING_SIZE)
    return Update(indexes.view(torch.int32), rows, dense.view(torch.bfloat16))


def _encode_sum(value: _Sum) -> Tensor:
    counts = len(value.update.indexes), len(value.update.dense)
    message = _allocate_message(*counts)
    message[:_HEADER_BYTES].view(torch.int32).numpy()[:] = value.contributor_count, counts[0]
    for destination, source in zip(_view_update(message, *counts), value.update, strict=True):
        destination.copy_(source)
    return message


def _decode_sum(message: Tensor, extent: _Extent) -> _Sum:
    contributor_count, row_count = message[:_HEADER_BYTES].view(torch.int32).tolist()
    return _Sum(contributor_count, _view_update(message, row_count, len(extent.dense)))
