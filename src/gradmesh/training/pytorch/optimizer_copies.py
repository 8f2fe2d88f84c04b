"""Private copies of the user's optimizers and schedulers, for the thread of the root optimizer."""

import copy
import inspect
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from types import MethodType
from typing import Any, cast

from torch import Tensor, is_tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from gradmesh.errors import InputError

Group = dict[str, Any]


def copy_optimizer(optimizer: Optimizer, replacements: Mapping[Tensor, Tensor]) -> Optimizer:
    """Return a deep copy that has `replacements[parameter]` instead of each parameter."""
    # `copy.deepcopy(optimizer)` would drop its hooks and a subclass's attributes. A scheduler
    # adds the attribute "step", which is bound to the original.
    attributes = {name: value for name, value in vars(optimizer).items() if name != "step"}
    memo = {id(parameter): replacement for parameter, replacement in replacements.items()}
    result = object.__new__(type(optimizer))
    vars(result).update(copy.deepcopy(attributes, memo))
    _replace_ids(result, {id(key): id(item) for key, item in replacements.items()}, set())
    # A fused step needs the strides of the replacements, which are contiguous.
    for state in filter(None, map(result.state.get, replacements.values())):
        state.update({key: item.contiguous() for key, item in state.items() if is_tensor(item)})
    return result


def _replace_ids(value: Any, ids: Mapping[int, int], visited: set[int]) -> Any:
    """Translate each `id(parameter)`, in place where `value` is mutable."""
    if type(value) is int:
        return ids.get(value, value)
    if type(value) in (tuple, frozenset):
        return type(value)(_replace_ids(item, ids, visited) for item in value)
    if isinstance(value, Optimizer | dict | list | set) and id(value) not in visited:
        visited.add(id(value))
        content: Any = vars(value) if isinstance(value, Optimizer) else value
        items = tuple(content.items() if isinstance(content, dict) else content)
        content.clear()
        items = _replace_ids(items, ids, visited)
        add_items = content.extend if isinstance(content, list) else content.update
        add_items(dict(items) if isinstance(content, dict) else items)
    return value


def check_step_hooks(optimizer: Optimizer, module: nn.Module) -> None:
    """Raise InputError for a hook that would act on `module`, and not on the leader's copies."""
    originals = {id(item) for item in (optimizer, *module.modules(), *module.parameters())}
    for hook in filter(inspect.isfunction, _list_step_hooks(optimizer)):
        if not originals.isdisjoint(map(id, _list_captures(hook))):
            raise _create_hook_error(f"the step hook {hook.__name__}")


def guard_step_hooks(
    optimizer: Optimizer, originals: Iterable[Tensor]
) -> AbstractContextManager[Any]:
    """Return a context that raises InputError if this thread uses a tensor of `originals`."""
    return _TensorGuard(originals) if _list_step_hooks(optimizer) else nullcontext()


class _TensorGuard(TorchFunctionMode):
    def __init__(self, tensors: Iterable[Tensor]) -> None:
        self._tensor_ids = set(map(id, tensors))

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if not self._tensor_ids.isdisjoint(map(id, tree_leaves((args, kwargs)))):
            raise _create_hook_error("a step hook")
        return func(*args, **(kwargs or {}))


def _list_step_hooks(optimizer: Optimizer) -> list[Any]:
    return [
        *optimizer._optimizer_step_pre_hooks.values(),
        *optimizer._optimizer_step_post_hooks.values(),
    ]


def _create_hook_error(subject: str) -> InputError:
    return InputError(
        f"{subject} refers to the module or the optimizer of this worker, but the leader steps "
        "copies of them; use the param_groups of the hook's first argument, or max_gradient_norm "
        "to clip"
    )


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


def copy_scheduler(scheduler: LRScheduler, optimizer: Optimizer) -> LRScheduler:
    """Return a scheduler of `optimizer`, with the state of `scheduler`."""
    original = scheduler.optimizer
    pairs = [
        (original, optimizer),
        (original.param_groups, optimizer.param_groups),
        *zip(original.param_groups, optimizer.param_groups, strict=True),
    ]
    copies: dict[int, Any] = {id(value): replacement for value, replacement in pairs}

    # A deep copy would include the owner of a bound method that computes the rate.
    def copy_value(value: Any) -> Any:
        if id(value) in copies:
            return copies[id(value)]
        if type(value) in (list, tuple):
            return type(value)(map(copy_value, value))
        if type(value) is dict:
            return {key: copy_value(item) for key, item in value.items()}
        if isinstance(value, MethodType):
            return MethodType(value.__func__, copies.get(id(value.__self__), value.__self__))
        if getattr(value, "optimizer", None) is not original:
            return value
        result = copies[id(value)] = copy.copy(value)
        vars(result).update(copy_value(vars(value)))
        return result

    return cast(LRScheduler, copy_value(scheduler))


def copy_groups(optimizer: Optimizer) -> list[Group]:
    """Return `optimizer.param_groups` as a copy that later edits do not change."""
    groups = optimizer.param_groups
    return [copy_group(group) | {"params": list(group["params"])} for group in groups]


def copy_group(group: Group) -> Group:
    """A scheduler changes a learning rate of type `Tensor` in place."""
    return {key: item.clone() if isinstance(item, Tensor) else item for key, item in group.items()}


def find_group_changes(before: Group, after: Group) -> Group:
    """Return the items of `after` that `before` does not have."""
    return {
        key: value
        for key, value in after.items()
        if key not in before or not _is_equal(key, before[key], value)
    }


def _is_equal(key: str, first: Any, second: Any) -> bool:
    return (
        set(first) == set(second) if key == "params" else first is second or bool(first == second)
    )
