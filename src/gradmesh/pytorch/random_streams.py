"""Seeds the sources of randomness of a `DataLoader`, apart from those of the training loop."""

import random
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from numpy.random.mtrand import get_bit_generator, set_bit_generator
from torch.utils.data import DataLoader, Dataset, Sampler

_COMPONENT_NAMES = ("dataset", "sampler", "batch_sampler")


class RandomStream:
    """Private states for the global generators of PyTorch, NumPy and Python."""

    def __init__(self, *key: int) -> None:
        seed = _derive_seed(*key)
        self._torch_state = torch.Generator().manual_seed(seed).get_state()
        self._numpy_generator: np.random.BitGenerator = np.random.MT19937(seed)
        self._python_state = random.Random(seed).getstate()

    def swap_states(self) -> None:
        """Exchange the global states with this stream's."""
        states = torch.get_rng_state(), get_bit_generator(), random.getstate()
        torch.set_rng_state(self._torch_state)
        set_bit_generator(self._numpy_generator)
        random.setstate(self._python_state)
        self._torch_state, self._numpy_generator, self._python_state = states

    @contextmanager
    def use_states(self) -> Iterator[None]:
        self.swap_states()
        try:
            yield
        finally:
            self.swap_states()


def seed_global_generators(*key: int) -> None:
    torch.default_generator.manual_seed(seed := _derive_seed(*key))
    np.random.seed(seed % 2**32)
    random.seed(seed)


def draw_salts(root: object) -> list[int]:
    """Return one number from each generator that `seed_components` seeds."""
    return [
        int(
            2**24
            * float(
                torch.rand((), generator=item, device=item.device)
                if isinstance(item, torch.Generator)
                else item.random()
            )
        )
        for item in find_generators(root)
    ]


def seed_components(root: object, seed: int, epoch: int, salts: Sequence[int] = ()) -> None:
    """Seed the generators of `root` and of its samplers and data sets, and call `set_epoch`."""
    seed_generators(list(find_generators(root)), seed, salts)
    for component in _find_components(root, set()):
        if hasattr(component, "set_epoch"):
            component.set_epoch(epoch)


def seed_generators(generators: Sequence[Any], seed: int, salts: Sequence[int] = ()) -> None:
    for index, value in enumerate(generators):
        value_seed = _derive_seed(seed, index, *salts[index : index + 1]) % 2**32
        if isinstance(value, torch.Generator):
            value.manual_seed(value_seed)
        elif isinstance(value, random.Random | np.random.RandomState):
            value.seed(value_seed)
        elif isinstance(value, np.random.Generator):
            value.bit_generator.state = type(value.bit_generator)(value_seed).state


def find_generators(root: object) -> Iterator[Any]:
    types = (torch.Generator, random.Random, np.random.RandomState, np.random.Generator)
    for component in _find_components(root, set()):
        yield from (item for item in _get_attributes(component).values() if isinstance(item, types))


def _find_components(component: object, visited_ids: set[int]) -> Iterator[Any]:
    if component is None or id(component) in visited_ids:
        return
    visited_ids.add(id(component))
    for name, value in _get_attributes(component).items():
        if name in _COMPONENT_NAMES or isinstance(value, DataLoader | Dataset | Sampler):
            yield from _find_components(value, visited_ids)
        elif isinstance(value, list | tuple) and value and isinstance(value[0], Dataset | Sampler):
            for item in value:
                yield from _find_components(item, visited_ids)
    yield component


def _get_attributes(component: object) -> dict[str, Any]:
    return getattr(component, "__dict__", {})


def _derive_seed(*key: int) -> int:
    return hash(key) % 2**63
