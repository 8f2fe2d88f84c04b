"""The user's step hooks, which run where the step does: on the leader's copies."""

import inspect
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from gradmesh.errors import InputError


def check_step_hooks(optimizer: Optimizer) -> None:
    """Raise InputError for a hook that refers to `optimizer`, which lacks the step's state."""
    for hooks in _list_hook_tables(optimizer):
        for hook in filter(inspect.isfunction, hooks.values()):
            if any(value is optimizer for value in _list_captures(hook)):
                raise InputError(
                    f"the step hook {hook.__name__} refers to the optimizer of this worker, but "
                    "the leader steps a copy of it; use the hook's first argument"
                )


@contextmanager
def redirect_step_hooks(optimizer: Optimizer, copies: Mapping[Tensor, Tensor]) -> Iterator[None]:
    """In this context, the hooks of `optimizer` use the value in `copies` instead of each key."""
    tables = [(hooks, dict(hooks)) for hooks in _list_hook_tables(optimizer)]
    for hooks, originals in tables:
        hooks.update({key: partial(_run_hook, hook, copies) for key, hook in originals.items()})
    try:
        yield
    finally:
        for hooks, originals in tables:
            hooks.update({key: originals[key] for key in hooks.keys() & originals.keys()})


def _run_hook(
    hook: Callable[..., Any], copies: Mapping[Tensor, Tensor], optimizer: Optimizer, *args: Any
) -> Any:
    parameters: dict[Tensor, Tensor] = {
        key: item for key, item in copies.items() if isinstance(key, nn.Parameter)
    }
    owned = [(item, item.grad) for item in parameters.values()], list(optimizer.state.values())
    with _WriteGuard(_collect_addresses(owned)), _Redirection(parameters):
        return hook(optimizer, *args)


class _Redirection(TorchFunctionMode):
    def __init__(self, copies: Mapping[Tensor, Tensor]) -> None:
        self._copies = copies

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        args, kwargs = tree_map_only(Tensor, lambda x: self._copies.get(x, x), (args, kwargs or {}))
        return func(*args, **kwargs)


class _WriteGuard(TorchDispatchMode):
    """Allows writes only to the storages at `addresses`, and to those that it has seen created."""

    def __init__(self, addresses: set[int]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._addresses = addresses

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        parameters = func._schema.arguments
        values = dict(zip((item.name for item in parameters), args, strict=False)) | (kwargs or {})
        written = [values.get(item.name) for item in parameters if item.is_write]
        if not _collect_addresses(written) <= self._addresses:
            raise InputError(
                "a step hook writes to a tensor that is no parameter, gradient or "
                "optimizer state, but only the leader runs it; keep that tensor in the state of "
                "the hook's first argument, or update it in your loop"
            )
        result = func(*args, **(kwargs or {}))
        # `torch.tensor` passes its new tensor as an argument.
        inputs = () if func is torch.ops.aten.lift_fresh.default else values
        self._addresses |= _collect_addresses(result) - _collect_addresses(inputs)
        return result


def _collect_addresses(values: Any) -> set[int]:
    tensors = (item for item in tree_leaves(values) if isinstance(item, Tensor))
    return {item.untyped_storage().data_ptr() for item in tensors if item.layout == torch.strided}


def _list_hook_tables(optimizer: Optimizer) -> list[dict[int, Any]]:
    return [optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks]


def _list_captures(function: Any) -> list[Any]:
    """Return the variables that `function` reads, with their items and the attributes it names."""
    values = [*map(function.__globals__.get, function.__code__.co_names)]
    values += function.__defaults__ or ()
    for cell in function.__closure__ or ():
        # The program may not have assigned the variable yet.
        with suppress(ValueError):
            values.append(cell.cell_contents)
    attributes = [getattr(value, "__dict__", {}) for value in values]
    values += [items.get(name) for items in attributes for name in function.__code__.co_names]
    return values + [item for value in values if isinstance(value, list | tuple) for item in value]
