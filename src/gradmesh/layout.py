"""Named tensors as views of one flat parameter vector."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec
import numpy as np
import xxhash

from gradmesh.arrays import FloatVector


@dataclass(frozen=True, slots=True)
class TensorSpec:
    """One named tensor. `is_penalized` is false for biases, which no regularizer shrinks."""

    name: str
    shape: tuple[int, ...]
    is_penalized: bool = True


class ParameterLayout:
    """Tensors stored one after another, in C order, in a vector of `parameter_count` values.

    Attributes:
        sparse_names: The tables of which gradients and steps have only the rows in use.
    """

    def __init__(self, tensors: Iterable[TensorSpec], sparse_names: Iterable[str] = ()) -> None:
        self.tensors = tuple(tensors)
        self.sparse_names = frozenset(sparse_names)
        self.parameter_count = 0
        self._slices: dict[str, slice] = {}
        for tensor in self.tensors:
            if tensor.name in self._slices:
                raise ValueError(f"tensor name {tensor.name!r} appears twice in the layout")
            start = self.parameter_count
            self.parameter_count += math.prod(tensor.shape)
            self._slices[tensor.name] = slice(start, self.parameter_count)

    def split_vector(self, vector: FloatVector) -> dict[str, FloatVector]:
        """Return a writable view of each tensor in `vector`, in layout order."""
        return {
            tensor.name: vector[self._slices[tensor.name]].reshape(tensor.shape)
            for tensor in self.tensors
        }

    def create_penalty_mask(self) -> FloatVector:
        """Return a float32 vector that is 1 for penalized parameters and 0 for the others."""
        mask = np.zeros(self.parameter_count, dtype=np.float32)
        for tensor in self.tensors:
            mask[self._slices[tensor.name]] = tensor.is_penalized
        return mask

    def compute_fingerprint(self) -> str:
        """Return a hexadecimal digest that differs between incompatible layouts."""
        return xxhash.xxh3_128_hexdigest(msgspec.json.encode(self.tensors))
