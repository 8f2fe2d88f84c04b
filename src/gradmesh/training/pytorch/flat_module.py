"""The parameters and floating-point buffers of a module, as one flat vector."""

from collections.abc import Sequence
from functools import reduce
from itertools import pairwise

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.training.layout import ParameterLayout, TensorSpec


class FlatModule:
    """Maps the floating-point tensors of `module.state_dict()` to a vector. Tied ones count once.

    Attributes:
        layout: Tensors with fewer than two dimensions, and buffers, are not penalized.
    """

    def __init__(self, module: nn.Module) -> None:
        self.module = module
        tensors = self._find_tensors()
        _check_tensors(tensors)
        self.device = next(iter(tensors.values())).device
        self.layout = ParameterLayout(
            TensorSpec(name, tuple(tensor.shape), tensor.requires_grad and tensor.dim() > 1)
            for name, tensor in tensors.items()
        )
        self.sizes = [tensor.numel() for tensor in tensors.values()]
        # A module may assign a new tensor to a buffer, so tensors are looked up by attribute.
        # Scripted modules lack `get_submodule`.
        paths = (name.split(".") for name in tensors)
        self._attributes = [(reduce(getattr, owners, module), name) for *owners, name in paths]

    def get_tensors(self) -> list[Tensor]:
        """Return the module's tensors in layout order."""
        return [getattr(owner, name) for owner, name in self._attributes]

    def get_float_buffers(self) -> dict[str, Tensor]:
        """Return the tensors of the vector that are not parameters."""
        pairs = zip(self.layout.tensors, self.get_tensors(), strict=True)
        return {spec.name: tensor for spec, tensor in pairs if not isinstance(tensor, nn.Parameter)}

    def check_optimizers(self, optimizers: Sequence[Optimizer]) -> None:
        if not collect_parameters(optimizers) <= set(self.get_tensors()):
            raise InputError("the optimizer has a parameter that is not in the module; add it")

    def seed_generators(self, seed: int, step_index: int) -> None:
        """Make dropout depend on the data position, and not on restarts or other modules."""
        generators = [torch.default_generator]
        if self.device.type == "cuda":
            generators.append(torch.cuda.default_generators[self.device.index])
        for generator in generators:
            generator.manual_seed(hash((seed, step_index)))

    def convert_vector(self, vector: FloatVector) -> Tensor:
        """Return `vector` on the module's device. On the CPU a writable one is not copied."""
        return torch.from_numpy(np.require(vector, np.float32, "W")).to(self.device)

    def split_tensor(self, flat_tensor: Tensor) -> list[Tensor]:
        """Return views of `flat_tensor` in layout order."""
        parts = flat_tensor[: self.layout.parameter_count].split_with_sizes(self.sizes)
        specs = self.layout.tensors
        return [part.view(spec.shape) for part, spec in zip(parts, specs, strict=True)]

    @torch.no_grad()
    def load_vector(self, vector: FloatVector) -> None:
        """Copy `vector` into the module's tensors, which keep their memory and their strides."""
        views = self.split_tensor(self.convert_vector(vector))
        for tensor, view in zip(self.get_tensors(), views, strict=True):
            tensor.copy_(view)

    def bind_vector(self, vector: FloatVector) -> None:
        """Give the module the values of `vector`. On the CPU its tensors become views of it."""
        if self.device.type != "cpu":
            # cuDNN needs aligned tensors, and an RNN's weights in its own order.
            self.load_vector(vector)
            return
        views = self.split_tensor(self.convert_vector(vector))
        for tensor, view in zip(self.get_tensors(), views, strict=True):
            tensor.data = view

    def store_vector(self, vector: FloatVector) -> FloatVector:
        """Copy the tensors that are not views of `vector` into it, and return it."""
        views = self.split_tensor(torch.from_numpy(vector))
        for tensor, view in zip(self.get_tensors(), views, strict=True):
            if tensor.data_ptr() != view.data_ptr():
                view.copy_(tensor.detach())
        return vector

    def create_vector(self) -> FloatVector:
        """Return a new vector with the module's values."""
        return self.store_vector(np.empty(self.layout.parameter_count, np.float32))

    def _find_tensors(self) -> dict[str, Tensor]:
        tensors: dict[int, tuple[str, Tensor]] = {}
        for name, value in self.module.state_dict(keep_vars=True).items():
            if isinstance(value, Tensor) and (value.is_floating_point() or value.is_complex()):
                tensors.setdefault(id(value), (name, value))
        return dict(tensors.values())


def find_sparse_tables(module: nn.Module) -> set[Tensor]:
    embeddings = (m for m in module.modules() if isinstance(m, nn.Embedding | nn.EmbeddingBag))
    return {embedding.weight for embedding in embeddings if embedding.sparse}


def collect_parameters(optimizers: Sequence[Optimizer]) -> set[Tensor]:
    groups = (group for optimizer in optimizers for group in optimizer.param_groups)
    return {parameter for group in groups for parameter in group["params"]}


def _check_tensors(tensors: dict[str, Tensor]) -> None:
    if not tensors:
        raise InputError("the module has no floating-point parameter; add one")
    device = next(iter(tensors.values())).device
    for name, tensor in tensors.items():
        if nn.parameter.is_lazy(tensor):
            raise InputError(f"tensor {name!r} is uninitialized; call the lazy module once first")
        if tensor.dtype != torch.float32 or tensor.device != device:
            raise InputError(
                f"tensor {name!r} is {tensor.dtype} on {tensor.device}, expected torch.float32 on "
                f"{device}; convert the module, and use torch.autocast for mixed precision"
            )
    extents = sorted((t.data_ptr(), t.nbytes, name) for name, t in tensors.items() if t.numel())
    for (address, size, name), (next_address, _, next_name) in pairwise(extents):
        if next_address < address + size:
            raise InputError(
                f"tensors {name!r} and {next_name!r} are different objects that share memory; "
                "to tie them, assign the same nn.Parameter to both attributes"
            )
