"""Refuses a module that returns probabilities.

A second sigmoid would confine the scores to 0.5 to 0.73, and training would not fail.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.graph import Node
from torch.utils._python_dispatch import TorchDispatchMode

from gradmesh.errors import InputError

# The prefixes of the names of operators and autograd nodes, in lower case and without underscores.
_RANGE_PRESERVING_OPERATIONS = (
    *("squeeze", "unsqueeze", "view", "unsafeview", "reshape", "flatten", "transpose", "permute"),
    *("select", "slice", "indexbackward", "index.", "clamp", "nantonum", "mean"),
    *("tocopy", "to.", "clone", "contiguous", "alias"),
)
_LOOKUP_OPERATIONS = ("embedding", "index", "gather", "take")
_LAYER_OPERATIONS = ("addmm", "mm", "mv", "bmm", "linear", "convolution")
_PROBABILITY_OPERATIONS = ("sigmoid", "softmax", "logsigmoid", "logsoftmax")


def check_logits(module: nn.Module, output: Tensor) -> None:
    """Read the autograd graph of `output`, if it has one."""
    node = output.grad_fn
    while node is not None and _has_prefix(node.name(), _RANGE_PRESERVING_OPERATIONS):
        node = node.next_functions[0][0]
    if node is not None and _has_prefix(node.name(), _PROBABILITY_OPERATIONS):
        raise _create_error(module)


def check_evaluation(module: nn.Module, compute_output: Callable[[], Tensor]) -> None:
    """The module may support only one of the checks. Any other error recurs in its evaluation."""
    for run_check in (_check_with_autograd, _check_with_tracker):
        try:
            run_check(module, compute_output)
        except InputError:
            raise
        except Exception:
            continue


def has_sigmoid_activation(output: Tensor, numeric: Tensor) -> bool:
    """Whether `output`, or a layer before it, gets `numeric` and the tables only through sigmoids.

    Unlike an activation, a gate multiplies values that have passed no sigmoid.
    """

    def reads_input(root: Node, stop_prefixes: tuple[str, ...] = ()) -> bool:
        return any(
            node is numeric.grad_fn or _has_prefix(node.name(), _LOOKUP_OPERATIONS)
            for node in _iterate_nodes(root, stop_prefixes)
        )

    return output.grad_fn is not None and any(
        reads_input(node) and not reads_input(node, ("sigmoid", "hardsigmoid"))
        for node in _iterate_nodes(output.grad_fn)
        if node is output.grad_fn or _has_prefix(node.name(), _LAYER_OPERATIONS)
    )


def suspend_compiler() -> AbstractContextManager[Any]:
    """Run compiled functions eagerly, without the slow import of the compiler."""
    has_compiler = "torch._dynamo" in sys.modules
    return torch.compiler.set_stance("force_eager") if has_compiler else nullcontext()


def _iterate_nodes(root: Node, stop_prefixes: tuple[str, ...] = ()) -> Iterator[Node]:
    """Yield `root` and its inputs, except those that only a node with `stop_prefixes` reads."""
    nodes, visited = [root], {root}
    while nodes:
        yield (node := nodes.pop())
        if not _has_prefix(node.name(), stop_prefixes):
            inputs = {item for item, _ in node.next_functions if item} - visited
            nodes += inputs
            visited |= inputs


@torch.enable_grad()
def _check_with_autograd(module: nn.Module, compute_output: Callable[[], Tensor]) -> None:
    check_logits(module, compute_output())


def _check_with_tracker(module: nn.Module, compute_output: Callable[[], Tensor]) -> None:
    # `torch.compile` never compiles a function that it has first seen under a dispatch mode.
    with suspend_compiler(), _ProbabilityTracker() as tracker:
        tracker.check_logits(module, compute_output())


class _ProbabilityTracker(TorchDispatchMode):
    """Follows the operators of a forward pass, so it needs no autograd."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        # By the address of the storage, which cannot be reused while its tensor is here.
        self._probabilities: dict[int, Tensor] = {}

    def check_logits(self, module: nn.Module, output: Tensor) -> None:
        if _get_address(output) in self._probabilities:
            raise _create_error(module)

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        output = result[0] if isinstance(result, tuple) else result
        if not (address := _get_address(output)):
            return result
        if _has_prefix(func.__name__, _PROBABILITY_OPERATIONS):
            # An in-place operator may cover only some columns.
            if output.nbytes == output.untyped_storage().nbytes():
                self._probabilities[address] = output
        elif _has_prefix(func.__name__, _RANGE_PRESERVING_OPERATIONS):
            if _get_address(args[0]) in self._probabilities:
                self._probabilities[address] = output
        elif func._schema.is_mutable:
            self._probabilities.pop(address, None)
        return result


def _get_address(value: Any) -> int:
    has_storage = isinstance(value, Tensor) and value.layout == torch.strided
    return value.untyped_storage().data_ptr() if has_storage else 0


def _has_prefix(name: str, prefixes: tuple[str, ...]) -> bool:
    return name.replace("_", "").lower().startswith(prefixes)


def _create_error(module: nn.Module) -> InputError:
    return InputError(
        f"{type(module).__name__}.forward returns probabilities, expected logits; "
        "remove its final sigmoid or softmax"
    )
