"""The batches of a `DataLoader` as a function of the data position."""

import copy
from collections.abc import Iterator
from itertools import chain, islice
from typing import Any

import torch
from torch.utils.data import DataLoader, IterableDataset


def start_epoch(loader: DataLoader[Any], seed: int, epoch: int, start_index: int) -> Iterator[Any]:
    """Return the batches from `start_index` on, in an order that only `seed` and `epoch` select."""
    if hasattr(loader.sampler, "set_epoch"):
        loader.sampler.set_epoch(epoch)
    with torch.random.fork_rng(devices=[]):
        (loader.generator or torch.default_generator).manual_seed(seed)
        batches = _skip_batches(loader, start_index)
        # A sampler draws its seed when the first batch is requested.
        return chain(list(islice(batches, 1)), batches)


def _skip_batches(loader: DataLoader[Any], count: int) -> Iterator[Any]:
    """Load the skipped batches only if the data set has no indexes."""
    if not count or loader.batch_sampler is None or isinstance(loader.dataset, IterableDataset):
        if getattr(loader, "_iterator", None) is not None:
            # Persistent workers draw their seed only once, but a restarted program draws it again.
            torch.empty((), dtype=torch.int64).random_(generator=loader.generator)
        return islice(loader, count, None)
    remainder = copy.copy(loader)
    # `DataLoader.__setattr__` refuses these attributes.
    vars(remainder).update(
        batch_sampler=islice(loader.batch_sampler, count, None), persistent_workers=False
    )
    return iter(remainder)
