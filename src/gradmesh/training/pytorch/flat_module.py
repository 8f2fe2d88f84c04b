"""The parameters and floating-point buffers of a module, as one flat vector."""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import reduce
from itertools import accumulate, pairwise, starmap

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from gradmesh.arrays import FloatVector
from gradmesh.buffers import allocate_array
from gradmesh.errors import InputError
from gradmesh.training.layout import ParameterLayout, TensorSpec


class FlatModule:
    """Maps the floating-point tensors of `module.state_dict()` to a vector. Tied ones count once.

    Attributes:
        layout: Tensors with fewer than two dimensions, and buffers, are not penalized.
        parameters: By their index in the layout.
        generators: PyTorch's global ones for the CPU and for the module's device.
    """

    def __init__(self, module: nn.Module, sparse_names: Iterable[str] = ()) -> None:
        self.module = module
        all_tensors = self._find_tensors()
        tensors = {n: t for n, t in all_tensors.items() if t.is_floating_point() or t.is_complex()}
        _check_tensors(tensors)
        self.device = next(iter(tensors.values())).device
        specs = (
            TensorSpec(name, tuple(tensor.shape), tensor.requires_grad and tensor.dim() > 1)
            for name, tensor in tensors.items()
        )
        self.layout = ParameterLayout(specs, sparse_names)
        self.sizes = [tensor.numel() for tensor in tensors.values()]
        self.parameters: dict[int, Tensor] = {
            index: tensor
            for index, tensor in enumerate(tensors.values())
            if isinstance(tensor, nn.Parameter)
        }
        slices = starmap(slice, pairwise(accumulate(self.sizes, initial=0)))
        self.buffer_slices = [part for i, part in enumerate(slices) if i not in self.parameters]
        self.generators = [torch.default_generator]
        if self.device.type == "cuda":
            self.generators.append(torch.cuda.default_generators[self.device.index])
        self._named_parameters = dict(module.named_parameters())
        # A module may assign a new tensor to a buffer, so tensors are looked up by attribute.
        self._attributes = list(map(self._locate_attribute, tensors))
        self._buffer_attributes = {
            name: self._locate_attribute(name)
            for name, _ in module.named_buffers(remove_duplicate=False)
            if name in all_tensors
        }

    def list_penalized_specs(self) -> list[TensorSpec]:
        """Return the tensors of `layout`, with all trained ones penalized but biases and scales."""
        return [
            replace(spec, is_penalized=_is_weight(owner, name))
            for spec, (owner, name) in zip(self.layout.tensors, self._attributes, strict=True)
        ]

    def get_tensors(self) -> list[Tensor]:
        """Return the module's tensors in layout order."""
        return [getattr(owner, name) for owner, name in self._attributes]

    def get_buffers(self) -> dict[str, Tensor]:
        """Return the persistent ones. Only those with floating-point values are in the vector."""
        return {name: getattr(*attribute) for name, attribute in self._buffer_attributes.items()}

    def check_parameter_objects(self) -> None:
        """Pruning or a parametrization would take a parameter out of the vector."""
        expected, actual = self._named_parameters, dict(self.module.named_parameters())
        for name in (*expected, *actual):
            if actual.get(name) is not expected.get(name):
                raise InputError(
                    f"the program added, removed or replaced the parameter {name!r}, but a job's "
                    "tensors are fixed; do that before training starts, and for pruning, change a "
                    "mask in a buffer afterward"
                )

    def check_optimizers(self, optimizers: Sequence[Optimizer]) -> None:
        if not collect_parameters(optimizers) <= set(self.get_tensors()):
            raise InputError("the optimizer has a parameter that is not in the module; add it")

    def seed_generators(self, seed: int, step_index: int) -> None:
        """Make dropout depend on the data position, and not on restarts or other modules."""
        for generator in self.generators:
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
        return self.store_vector(allocate_array(self.layout.parameter_count, np.dtype(np.float32)))

    def _locate_attribute(self, path: str) -> tuple[nn.Module, str]:
        """Scripted modules lack `get_submodule`."""
        *owners, name = path.split(".")
        return reduce(getattr, owners, self.module), name

    def _find_tensors(self) -> dict[str, Tensor]:
        tensors: dict[int, tuple[str, Tensor]] = {}
        for name, value in self.module.state_dict(keep_vars=True).items():
            if isinstance(value, Tensor):
                tensors.setdefault(id(value), (name, value))
        return dict(tensors.values())


def find_embeddings(module: nn.Module) -> list[nn.Embedding | nn.EmbeddingBag]:
    return [item for item in module.modules() if isinstance(item, nn.Embedding | nn.EmbeddingBag)]


def has_gradient_hooks(parameter: Tensor) -> bool:
    return bool(parameter._backward_hooks or parameter._post_accumulate_grad_hooks)


def find_sparse_tables(module: nn.Module) -> set[Tensor]:
    return {embedding.weight for embedding in find_embeddings(module) if embedding.sparse}


def collect_parameters(optimizers: Sequence[Optimizer]) -> set[Tensor]:
    groups = (group for optimizer in optimizers for group in optimizer.param_groups)
    return {parameter for group in groups for parameter in group["params"]}


def _is_weight(owner: nn.Module, name: str) -> bool:
    tensor = getattr(owner, name)
    if not tensor.requires_grad or ("bias" in name and tensor.shape[:-1].numel() == 1):
        return False
    # A script module has the name of its source class. A parametrization's vectors are biases.
    class_name = getattr(owner, "original_name", type(owner).__name__).lower()
    is_scale = any(part in class_name for part in ("norm", "prelu", "parametrization"))
    return bool(tensor.dim() > 1 or (tensor.numel() > 1 and not is_scale))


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
