"""The batches of a `DataLoader` as a function of the data position."""

import copy
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from itertools import islice
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from gradmesh.errors import InputError
from gradmesh.pytorch.random_streams import (
    RandomStream,
    draw_salts,
    find_generators,
    seed_components,
    seed_generators,
    seed_global_generators,
)

_SAMPLER_STREAM, _DATA_STREAM, _SUBPROCESS_STREAM = range(3)


class _SeededSampler:
    """Draws from a stream of its own, so that skipping a batch does not change later indexes.

    Attributes:
        row_generators: Those of a data set that loads each batch right after its indexes, or None
            for another one. They and the global ones are seeded for each batch.
    """

    def __init__(self, sampler: Iterable[Any]) -> None:
        self._sampler = sampler
        self.seed = self.start_index = 0
        self.row_generators: list[Any] | None = None

    def __iter__(self) -> Iterator[Any]:
        stream = RandomStream(self.seed, _SAMPLER_STREAM, 0)
        batches = enumerate(_iterate_in_context(self._sampler, stream.use_states))
        for batch_index, indexes in islice(batches, self.start_index, None):
            if self.row_generators is not None:
                seed_generators(self.row_generators, hash((self.seed, batch_index)))
                seed_global_generators(self.seed, _DATA_STREAM, batch_index)
            yield indexes


def _seed_subprocess(
    seed: int, initialize_worker: Callable[[int], None] | None, worker_id: int
) -> None:
    """After a seek, a data set's generators must not repeat the draws of the epoch's start."""
    worker_info: Any = get_worker_info()
    seed_generators(list(find_generators(worker_info.dataset)), seed)
    if initialize_worker:
        initialize_worker(worker_id)


class _SubprocessInitializer:
    """A `worker_init_fn` that seeds each epoch. PyTorch seeds a persistent subprocess only once."""

    def __init__(self, initialize_worker: Callable[[int], None] | None) -> None:
        self._initialize_worker = initialize_worker
        self.seed_and_epoch = torch.zeros(2, dtype=torch.int64, device="cpu")
        self.seed_and_epoch.share_memory_()  # type: ignore[no-untyped-call]

    def __call__(self, worker_id: int) -> None:
        worker_info: Any = get_worker_info()
        seed_components(worker_info.dataset, 0, int(self.seed_and_epoch[1]))
        if self._initialize_worker:
            self._initialize_worker(worker_id)
        # Generators stay equal or different between subprocesses, as that function has left them.
        salts = draw_salts(worker_info.dataset)
        iterate_rows = type(worker_info.dataset).__iter__

        def iterate_seeded_rows(dataset: object) -> Any:
            if dataset is worker_info.dataset:
                seed, epoch = self.seed_and_epoch.tolist()
                RandomStream(seed, _SUBPROCESS_STREAM, worker_id).swap_states()
                seed_components(dataset, seed, epoch, salts)
            return iterate_rows(dataset)

        type(worker_info.dataset).__iter__ = iterate_seeded_rows


class _SeededLoader:
    """A private copy of a `DataLoader`, which a wrapper, as of Accelerate, uses in its stead."""

    def __init__(self, wrapper: DataLoader[Any]) -> None:
        owner, name = _locate_loader(wrapper)
        self._loader = loader = copy.copy(owner[name])
        self._is_iterable = isinstance(loader.dataset, IterableDataset)
        name = "sampler" if loader.batch_sampler is None else "batch_sampler"
        self._sampler = _SeededSampler(getattr(loader, name))
        # `DataLoader.__setattr__` refuses the samplers.
        vars(self._loader).update({name: self._sampler}, generator=None, _iterator=None)
        self.is_persistent = loader.persistent_workers
        self._initialize_worker = loader.worker_init_fn
        self._initializer: _SubprocessInitializer | None = None
        if self._is_iterable and loader.persistent_workers:
            self._initializer = _SubprocessInitializer(loader.worker_init_fn)
            self._loader.worker_init_fn = self._initializer
            self._loader.generator = torch.Generator().manual_seed(0)

    def iterate_epoch(
        self, wrapper: DataLoader[Any], seed: int, epoch: int, start_index: int
    ) -> Iterator[Any]:
        """Load the skipped batches only if the data set has no indexes."""
        stream, (owner, name) = RandomStream(seed, _DATA_STREAM, 0), _locate_loader(wrapper)

        @contextmanager
        def use_copy() -> Iterator[None]:
            original, owner[name] = owner[name], self._loader
            try:
                with stream.use_states():
                    yield
            finally:
                owner[name] = original

        batches = _iterate_in_context(self._loader if owner[name] is wrapper else wrapper, use_copy)
        if self._initializer:
            self._initializer.seed_and_epoch.copy_(torch.tensor([seed, epoch]))
        if self._is_iterable:
            return islice(batches, start_index, None)
        # A wrapper's further loaders advance only with the batches that it yields.
        can_seek = len(wrapper) == len(owner[name]) and not _has_further_loader(wrapper)
        skipped_count = 0 if can_seek else start_index
        self._sampler.seed, self._sampler.start_index = seed, start_index - skipped_count
        # It gives the seeds of the subprocesses, which must not repeat the epoch's first draws.
        stream = RandomStream(seed, _DATA_STREAM, start_index - 1)
        if self._loader.num_workers:
            arguments = hash((seed, start_index)), self._initialize_worker
            self._loader.worker_init_fn = partial(_seed_subprocess, *arguments)
        else:
            self._sampler.row_generators = list(find_generators(self._loader.dataset))
        return islice(batches, skipped_count, None)


def _has_further_loader(wrapper: object) -> bool:
    values = getattr(wrapper, "__dict__", {}).values()
    loaders = {id(value): value for value in values if _is_loader(value)}
    return len(loaders) > 1 or any(map(_has_further_loader, loaders.values()))


def _is_loader(value: object) -> bool:
    return hasattr(value, "collate_fn") and hasattr(value, "batch_sampler")


def _locate_loader(wrapper: object) -> tuple[dict[str, Any], str]:
    """Return the attributes and the name under which the innermost wrapper has its loader."""
    attributes = getattr(wrapper, "__dict__", {})
    for name, value in attributes.items():
        if _is_loader(value):
            owner, inner_name = _locate_loader(value)
            return (attributes, name) if owner[inner_name] is value else (owner, inner_name)
    if not issubclass(type(wrapper), DataLoader):
        raise InputError(
            f"loader has the type {type(wrapper).__name__}, expected DataLoader or a wrapper of "
            "one; for a list of batches, pass DataLoader(batches, batch_size=None)"
        )
    return {"loader": wrapper}, "loader"


_persistent_loaders: WeakKeyDictionary[DataLoader[Any], _SeededLoader] = WeakKeyDictionary()


def count_epoch_positions(loader: DataLoader[Any]) -> int:
    """Return the largest number of batches that an epoch can have."""
    owner, name = _locate_loader(loader)
    if isinstance(owner[name].dataset, IterableDataset) and len(loader):
        # Each subprocess may end with a partial batch.
        return len(loader) + max(int(owner[name].num_workers) - 1, 0)
    return len(loader)


def start_epoch(loader: DataLoader[Any], seed: int, epoch: int, start_index: int) -> Iterator[Any]:
    """Yield the batches from `start_index` on, in an order that only `seed` and `epoch` select."""
    seeded_loader = _persistent_loaders.get(loader) or _SeededLoader(loader)
    if seeded_loader.is_persistent:
        _persistent_loaders[loader] = seeded_loader
    position_count, batch_count = count_epoch_positions(loader), start_index
    seed_components(loader, seed, epoch)
    for batch in seeded_loader.iterate_epoch(loader, seed, epoch, start_index):
        if (batch_count := batch_count + 1) > position_count:
            raise InputError(
                f"epoch {epoch} has more than the {position_count} batches that len(loader) "
                "allows, so data positions would be ambiguous; return an upper bound from "
                "__len__ of the data set or sampler"
            )
        yield batch
    if batch_count == 0:
        raise InputError(
            f"epoch {epoch} has no batch, but len(loader) is {len(loader)}; make each call of "
            "__iter__ start a new pass over the rows"
        )


def _iterate_in_context(
    items: Iterable[Any], create_context: Callable[[], AbstractContextManager[None]]
) -> Iterator[Any]:
    """Compute the iterator, and then each item, in a new context."""
    with create_context():
        iterator = iter(items)
    while True:
        with create_context():
            try:
                item = next(iterator)
            except StopIteration:
                return
        yield item
