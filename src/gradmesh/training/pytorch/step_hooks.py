"""The user's step hooks, which run where the step does: on the leader's copies.

A hook sees only the module's own parameter objects, so that they work as keys. Every tensor
operation on one of them goes to its copy.
"""

import inspect
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import partial
from types import MethodType
from typing import Any, cast

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_map_only

from gradmesh.errors import InputError
from gradmesh.training.pytorch.hook_tensors import HookTensors, collect_storages

# The leader's copy of each parameter, on the thread and for the duration of its step.
_copies: ContextVar[Mapping[Tensor, Tensor] | None] = ContextVar("copies", default=None)
_hook_tensors: ContextVar[HookTensors] = ContextVar("hook_tensors")
_SET_DATA, _SET_GRAD = (inspect.getattr_static(Tensor, name).__set__ for name in ("data", "grad"))


def list_hook_tables(optimizer: Optimizer) -> list[dict[int, Any]]:
    """A wrapper such as Lookahead lacks them if it does not call `Optimizer.__init__`."""
    return [getattr(optimizer, f"_optimizer_step_{phase}_hooks", {}) for phase in ("pre", "post")]


def check_step_hooks(optimizer: Optimizer) -> None:
    """Raise InputError for a hook that refers to `optimizer`, which lacks the step's state."""
    step = vars(optimizer).get("step", type(optimizer).step)
    if _unwrap_function(step) is not _unwrap_function(type(optimizer).step):
        raise InputError(
            "the program replaced optimizer.step, but the leader steps a copy of the optimizer; "
            "override step in a subclass, or register a step hook"
        )
    for hook in (hook for hooks in list_hook_tables(optimizer) for hook in list(hooks.values())):
        is_own_method = getattr(hook, "__self__", None) is optimizer
        if not is_own_method and any(value is optimizer for value in _list_captures(hook)):
            raise InputError(
                f"the step hook {getattr(hook, '__name__', hook)} refers to the optimizer of this "
                "worker, but the leader steps a copy of it; use the hook's first argument"
            )


def _unwrap_function(function: Any) -> Any:
    """Remove PyTorch's own wrappers, such as those of a scheduler and of `torch.compile`."""
    function = getattr(function, "__func__", function)
    is_internal = getattr(function, "__globals__", {}).get("__name__", "").startswith("torch.")
    wrapped = getattr(function, "__wrapped__", None)
    return _unwrap_function(wrapped) if is_internal and wrapped else function


@contextmanager
def redirect_step_hooks(
    original: Optimizer, optimizer: Optimizer, copies: Mapping[Tensor, Tensor], tensors: HookTensors
) -> Iterator[None]:
    """In this context, the copy `optimizer` runs the current hooks of `original` on `copies`."""
    for hooks in (_global_optimizer_pre_hooks, _global_optimizer_post_hooks):
        wrap_hook = partial(_Hook, is_post_hook=hooks is _global_optimizer_post_hooks)
        # For any other step, the wrapper only calls the hook.
        hooks.update({k: wrap_hook(h) for k, h in list(hooks.items()) if not isinstance(h, _Hook)})
    tables = _lend_hooks(original, optimizer)
    token = _copies.set({key: copies[key] for key in copies if isinstance(key, nn.Parameter)})
    tensors_token = _hook_tensors.set(tensors)
    try:
        yield
    finally:
        _hook_tensors.reset(tensors_token)
        _copies.reset(token)
        for table in tables:
            table.clear()


def _lend_hooks(original: Optimizer, optimizer: Optimizer) -> list[dict[int, Any]]:
    """Fill and return the hook tables of `optimizer`, and of the optimizers that it wraps."""
    check_step_hooks(original)
    tables = list_hook_tables(optimizer)
    for table, hooks in zip(tables, list_hook_tables(original), strict=True):
        for key, hook in list(hooks.items()):
            is_own_method = getattr(hook, "__self__", None) is original
            function = MethodType(hook.__func__, optimizer) if is_own_method else hook
            table[key] = _Hook(function, is_post_hook=table is tables[1])
    for name, value in list(vars(optimizer).items()):
        if isinstance(value, Optimizer) and isinstance(vars(original).get(name), Optimizer):
            tables += _lend_hooks(vars(original)[name], value)
    return tables


class _Hook:
    def __init__(self, function: Callable[..., Any], *, is_post_hook: bool) -> None:
        self._function, self._is_post_hook = function, is_post_hook

    def __call__(self, optimizer: Optimizer, *args: Any) -> Any:
        if (copies := _copies.get()) is None:
            return self._function(optimizer, *args)
        owned = [(item, item.grad) for item in copies.values()], list(optimizer.state.values())
        guard = _WriteGuard(owned, _hook_tensors.get())
        if self._is_post_hook:
            # A view that the program took with `detach` is not redirected, so it lacks this step.
            stepped = [key for key, item in copies.items() if item.grad is not None]
            _hook_tensors.get().add_stale_tensors(stepped)
        attributes = {parameter: dict(vars(parameter)) for parameter in copies}
        _replace_parameters(optimizer, {item: key for key, item in copies.items()})
        try:
            with guard, _Redirection(copies, guard):
                return self._function(optimizer, *args)
        finally:
            _replace_parameters(optimizer, copies)
            for parameter, previous in attributes.items():
                for name, value in dict(vars(parameter)).items():
                    # The rest of the step may read it.
                    if name not in previous or previous[name] is not value:
                        vars(copies[parameter])[name] = value


def _replace_parameters(optimizer: Optimizer, replacements: Mapping[Any, Tensor]) -> None:
    for group in optimizer.param_groups:
        group["params"][:] = [replacements.get(item, item) for item in group["params"]]
    state = {replacements.get(key, key): value for key, value in optimizer.state.items()}
    optimizer.state.clear()
    optimizer.state.update(state)


class _Redirection(TorchFunctionMode):
    def __init__(self, copies: Mapping[Tensor, Tensor], guard: "_WriteGuard") -> None:
        self._copies = copies
        self._guard = guard

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        args, kwargs = tree_map_only(Tensor, lambda x: self._copies.get(x, x), (args, kwargs or {}))
        # An assignment to `data` reaches no dispatcher.
        if func == _SET_DATA:
            self._guard.check_write(args[0])
        if func in (_SET_DATA, _SET_GRAD):
            self._guard.check_inputs(args[0], args[1])
        return func(*args, **kwargs)


class _WriteGuard(TorchDispatchMode):
    """Allows writes only to the storages of `owned`, and to those that it has seen created."""

    def __init__(self, owned: Any, tensors: HookTensors) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._addresses = _collect_addresses(owned)
        self._owned, self._tensors = owned, tensors
        tensors.add_sources(owned)

    def check_inputs(self, targets: Any, inputs: Any) -> None:
        if not self._tensors.has_stale_tensor(inputs):
            return
        # The hook may have replaced a gradient.
        gradients = [item.grad for item in (_copies.get() or {}).values()]
        if collect_storages(targets) & collect_storages((self._owned, gradients)):
            raise InputError(
                "a step hook applies a tensor that it has kept from an earlier step, as in an "
                "attribute of a parameter, but only the leader runs it; keep that tensor in the "
                "state of the hook's first argument"
            )

    def check_write(self, tensors: Any) -> None:
        if not _collect_addresses(tensors) <= self._addresses:
            raise InputError(
                "a step hook writes to a tensor that is no parameter, gradient or optimizer state, "
                "but only the leader runs it; keep that tensor in the state of the hook's first "
                "argument, or update it in your loop"
            )

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        parameters = func._schema.arguments
        values = dict(zip((item.name for item in parameters), args, strict=False)) | (kwargs or {})
        targets = [values.get(item.name) for item in parameters if item.is_write]
        if targets:
            self.check_write(targets)
            self.check_inputs(targets, values)
        result = func(*args, **(kwargs or {}))
        self._tensors.record_operation(func.__name__, values, (result, targets))
        # `torch.tensor` passes its new tensor as an argument.
        inputs = () if func is torch.ops.aten.lift_fresh.default else values
        self._addresses |= _collect_addresses(result) - _collect_addresses(inputs)
        return result


def _collect_addresses(values: Any) -> set[int]:
    return {item.data_ptr() for item in collect_storages(values)}


def _list_captures(hook: Any) -> list[Any]:
    """Return the variables that `hook` reads, with their items and the attributes it names."""
    if isinstance(hook, partial):
        return [*hook.args, *hook.keywords.values(), *_list_captures(hook.func)]
    function = cast(Any, hook if inspect.isroutine(hook) else hook.__call__)
    if not hasattr(function, "__code__"):
        return []
    values = [*map(function.__globals__.get, function.__code__.co_names)]
    values.append(getattr(function, "__self__", None))
    values += function.__defaults__ or ()
    for cell in function.__closure__ or ():
        # The program may not have assigned the variable yet.
        with suppress(ValueError):
            values.append(cell.cell_contents)
    attributes = [getattr(value, "__dict__", {}) for value in values]
    values += [items.get(name) for items in attributes for name in function.__code__.co_names]
    return values + [item for value in values if isinstance(value, list | tuple) for item in value]
