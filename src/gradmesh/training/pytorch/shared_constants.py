"""Training and scoring bind other values to their modules, so these must share no tensor."""

from copy import copy, deepcopy
from weakref import WeakValueDictionary

import torch
from torch import nn


class SharedConstants:
    """Knows the tensors and submodules of a factory's first module, which is never changed."""

    def __init__(self, first: nn.Module) -> None:
        items = (*first.modules(), *first.parameters(), *first.buffers())
        self._items = WeakValueDictionary({id(item): item for item in items})
        # The allocator can reuse one for a later module, which only costs a copy.
        self._addresses = set(map(_get_address, (*first.parameters(), *first.buffers()))) - {0}

    def list_trained_names(self, module: nn.Module) -> list[str]:
        """Return the shared parameters. A copy would escape their hooks and closures."""
        parameters = module.named_parameters()
        return [name for name, item in parameters if item.requires_grad and id(item) in self._items]

    def replace_constants(self, module: nn.Module) -> None:
        """Give `module` its own copy of each shared buffer and frozen parameter.

        A new tensor can share memory too, as `nn.Parameter(stored)` does.
        """
        tensors = (*module.parameters(), *module.buffers())
        for item in tensors:
            if id(item) not in self._items and _get_address(item) in self._addresses:
                item.data = item.data.clone()
        for rnn in (item for item in module.modules() if isinstance(item, nn.RNNBase)):
            rnn.flatten_parameters()
        copies = {
            id(item): deepcopy(item)
            for item in tensors
            if id(item) in self._items and not item.requires_grad
        }
        if copies and id(module) not in self._items:
            self._assign_copies(module, copies)

    def _assign_copies(self, module: nn.Module, copies: dict[int, torch.Tensor]) -> None:
        for name, child in list(module._modules.items()):
            if child is not None and id(child) in self._items:
                setattr(module, name, _copy_container(child))
            if child is not None:
                self._assign_copies(getattr(module, name), copies)
        for name, tensor in (*module._parameters.items(), *module._buffers.items()):
            if id(tensor) in copies:
                setattr(module, name, copies[id(tensor)])


def _get_address(tensor: torch.Tensor) -> int:
    return tensor.data_ptr() if tensor.layout == torch.strided else 0


def _copy_container(module: nn.Module) -> nn.Module:
    """The result has the same tensors. `deepcopy` refuses a module with `weight_norm`."""
    if isinstance(module, torch.jit.ScriptModule):
        return deepcopy(module)
    result = object.__new__(type(module))
    vars(result).update(
        (name, copy(value) if isinstance(value, dict | list | set) else value)
        for name, value in vars(module).items()
    )
    return result
