"""The leader's step for a PyTorch module.

It runs while the worker's own module may be computing a gradient, so it touches neither that
module nor the user's optimizers: it steps copies of them.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import zip_longest
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer, SparseAdam
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.buffers import allocate_like
from gradmesh.errors import InputError
from gradmesh.optimizers.wrapper import OptimizerWrapper
from gradmesh.protocol import RootOptimizer
from gradmesh.training.pytorch.buffer_averaging import compute_buffer_step
from gradmesh.training.pytorch.flat_module import FlatModule, collect_parameters, find_sparse_tables
from gradmesh.training.pytorch.hook_tensors import HookTensors
from gradmesh.training.pytorch.optimizer_attributes import AttributeCodec
from gradmesh.training.pytorch.optimizer_copies import (
    Group,
    ItemKey,
    are_items_equal,
    copy_group,
    copy_groups,
    copy_optimizer,
    copy_scheduler,
    find_default_items,
    find_first_alias,
    find_group_changes,
)
from gradmesh.training.pytorch.optimizer_state import are_states_close, decode_state, encode_state
from gradmesh.training.pytorch.parameter_attributes import attach_attributes
from gradmesh.training.pytorch.schedule import ClockSchedule
from gradmesh.training.pytorch.step_hooks import check_step_hooks, redirect_step_hooks

# The first moments of the optimizers in torch.optim.
_MOMENTUM_NAMES = ("momentum_buffer", "exp_avg")
# A share of 64 bits then has at most 512 kB.
_MAX_SMALL_MODULE_SIZE = 2**16


class BufferAveragingOptimizer(OptimizerWrapper):
    """A `RootOptimizer` that moves the buffers itself, and leaves the parameters to `optimizer`."""

    def __init__(self, flat_module: FlatModule, optimizer: RootOptimizer) -> None:
        self._layout = flat_module.layout
        self._buffer_names = list(flat_module.get_float_buffers())
        is_buffer = [tensor.name in self._buffer_names for tensor in self._layout.tensors]
        self.exact_indexes = np.flatnonzero(np.repeat(is_buffer, flat_module.sizes))
        self._optimizer = optimizer
        super().__init__(optimizer)
        # With fewer bits, a large gradient rounds away the smaller values of its block.
        if self._buffer_names or sum(flat_module.sizes) <= _MAX_SMALL_MODULE_SIZE:
            self.min_share_bits = 64

    # `optimizer` may compute NaN for an infinite buffer.
    @np.errstate(invalid="ignore")
    def compute_step(self, model: FloatVector, gradient: FloatVector, position: int) -> FloatVector:
        values, changes = map(self._layout.split_vector, (model, gradient))
        buffer_steps = {
            name: compute_buffer_step(name, values, changes[name]) for name in self._buffer_names
        }
        step = self._optimizer.compute_step(model, gradient, position)
        views = self._layout.split_vector(step)
        for name, buffer_step in buffer_steps.items():
            views[name][...] = buffer_step
        return step


@dataclass(frozen=True, slots=True)
class LoopSettings:
    """What the user's loop has done to its optimizers.

    Attributes:
        group_edits: For each optimizer and each of its groups, the items that the loop has set.
        used_parameters: Those with a gradient on this worker. Any other one is stepped only if
            its mean gradient is nonzero, as PyTorch skips a parameter whose `grad` is None.
        zeroed_indexes: The tensors whose gradients the loop has zeroed without setting them to
            None. Each is stepped if the previous step had it. None repeats the previous value.
        default_items: Those that an added group has taken from its optimizer's `defaults`.
    """

    group_edits: Sequence[Sequence[Group]]
    used_parameters: frozenset[Tensor]
    zeroed_indexes: frozenset[int] | None = None
    default_items: frozenset[ItemKey] = frozenset()


class TorchRootOptimizer:
    """A `RootOptimizer` that applies `optimizers` and `schedulers`, as they are now.

    Attributes:
        settings: May be replaced between two steps. By default all trainable parameters are used.
    """

    # No number of rounds outweighs the loss of any state, such as Adagrad's sums or a step count.
    replicated_rounds = 2**31

    def __init__(
        self,
        flat_module: FlatModule,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        max_gradient_norm: float | None = None,
        scheduler_rounds: int = 1,
    ) -> None:
        flat_module.check_optimizers(optimizers)
        for optimizer in optimizers:
            check_step_hooks(optimizer)
        self._flat_module = flat_module
        self._max_gradient_norm = max_gradient_norm
        self.block_shapes = _list_block_shapes(flat_module, optimizers)
        tensors = flat_module.get_tensors()
        trainable = frozenset(tensor for tensor in tensors if tensor.requires_grad)
        self.settings = LoopSettings([()] * len(optimizers), trainable)
        # The copies have memory only during a step.
        self._copies = {tensor: nn.Parameter(_create_placeholder(tensor)) for tensor in tensors}
        self._codec = AttributeCodec(list(self._copies.values()))
        templates = {optimizer: copy_optimizer(optimizer, self._copies) for optimizer in optimizers}
        self._originals, self._templates = list(templates), list(templates.values())
        self._default_items = find_default_items(optimizers)
        self._schedule = ClockSchedule(
            [copy_scheduler(scheduler, templates[scheduler.optimizer]) for scheduler in schedulers],
            scheduler_rounds,
        )
        self.get_rate_factor = self._schedule.get_rate_factor
        self._stepped_indexes: list[int] = []
        self._zeroed_indexes: list[int] = []
        # A new object for each period in which the program cannot edit `optimizers`, or else None.
        self._idle_period: object | None = object()
        self._hook_tensors = HookTensors()
        self.load_state(None)

    def compute_step(self, model: FloatVector, gradient: FloatVector, position: int) -> FloatVector:
        self._schedule.set_round(position)
        flat_module, settings = self._flat_module, self._select_settings()
        result = allocate_like(model)
        result[:] = model
        values, gradients = map(flat_module.convert_vector, (result, gradient))
        views = map(flat_module.split_tensor, (values, gradients))
        if settings.zeroed_indexes is not None:
            self._zeroed_indexes = [
                i for i in range(len(self._copies)) if i in settings.zeroed_indexes
            ]
        kept_indexes = set(self._stepped_indexes).intersection(self._zeroed_indexes)
        self._stepped_indexes = []
        rows = zip(self._copies.items(), *views, strict=True)
        for index, ((tensor, parameter), view, mean) in enumerate(rows):
            parameter.data, parameter.requires_grad = view, tensor.requires_grad
            is_used = tensor in settings.used_parameters or index in kept_indexes
            if isinstance(tensor, nn.Parameter) and (is_used or mean.any()):
                parameter.grad = mean
                self._stepped_indexes.append(index)
        if self._max_gradient_norm is not None:
            nn.utils.clip_grad_norm_(self._copies.values(), self._max_gradient_norm)
        # A step hook may clear the gradients.
        skipped = {parameter for parameter in self._copies.values() if parameter.grad is None}
        with attach_attributes(self._copies, self._parameter_attributes):
            for index, edits in enumerate(settings.group_edits):
                self._step_optimizer(index, edits, settings.default_items)
        for parameter, view in zip(
            self._copies.values(), flat_module.split_tensor(values), strict=True
        ):
            # An optimizer may assign a new tensor to `data`.
            if parameter.data_ptr() != view.data_ptr():
                view.copy_(parameter.detach())
        steps = flat_module.split_tensor(torch.from_numpy(result).copy_(values))
        np.subtract(model, result, out=result)
        for parameter, step in zip(self._copies.values(), steps, strict=True):
            if parameter in skipped:
                # The difference is NaN for a frozen mask with infinite values.
                step.nan_to_num_(0)
            parameter.grad, parameter.data = None, _create_placeholder(parameter)
        self._hook_tensors.finish_step(self._optimizers)
        return result

    def export_state(self) -> Buffer:
        self._group_all_parameters()
        states = list(map(self._codec.export_attributes, self._optimizers, self._templates))
        content: dict[str, Any] = {
            "states": states,
            "group_states": list(self._group_states.items()),
        }
        indexes = {"stepped": self._stepped_indexes, "zeroed": self._zeroed_indexes}
        overwritten = {"overwritten": list(self._overwritten_items.items())}
        aliases = {"aliases": list(self._alias_indexes.items())}
        if packed := self._codec.pack_parameter_attributes(self._parameter_attributes):
            content["parameter_attributes"] = packed
        if self._replaced_defaults:
            content["replaced_defaults"] = sorted(self._replaced_defaults)
        return encode_state(self._optimizers, content | indexes | overwritten | aliases)

    def load_state(self, state: Buffer | None) -> None:
        parameters: dict[Tensor, Tensor] = {item: item for item in self._copies.values()}
        self._optimizers = [copy_optimizer(template, parameters) for template in self._templates]
        self._group_states: dict[tuple[int, ...], Group] = defaultdict(dict)
        self._overwritten_items: dict[tuple[int, ...], Group] = defaultdict(dict)
        # The result of `find_first_alias` for each item of `_group_states`.
        self._alias_indexes: dict[tuple[int, ...], dict[str, int]] = {}
        self._stepped_indexes, self._zeroed_indexes = [], []
        self._parameter_attributes: dict[int, dict[str, Any]] = {}
        self._replaced_defaults: set[ItemKey] = set()
        if state is None:
            return
        content = decode_state(self._optimizers, state)
        self._stepped_indexes, self._zeroed_indexes = content["stepped"], content.get("zeroed", [])
        self._replaced_defaults = set(map(tuple, content.get("replaced_defaults", ())))
        packed = content.get("parameter_attributes", [])
        self._parameter_attributes = self._codec.unpack_parameter_attributes(packed)
        for key, items in content.get("overwritten", ()):
            self._overwritten_items[tuple(key)] = items
        self._alias_indexes = {tuple(key): items for key, items in content.get("aliases", ())}
        self._group_states.update((tuple(key), items) for key, items in content["group_states"])
        self._group_all_parameters()
        for optimizer, attributes in zip(self._optimizers, content["states"], strict=True):
            self._codec.load_attributes(optimizer, attributes)

    def discard_momentum(self) -> None:
        """Keep the other state, because it can determine the rate, as Adagrad's sums do.

        The state of an optimizer from outside `torch.optim` may hold the discarded steps.
        """
        if not all(type(item).__module__.startswith("torch.optim") for item in self._optimizers):
            self.load_state(None)
        for state in (
            state for optimizer in self._optimizers for state in optimizer.state.values()
        ):
            for name in _MOMENTUM_NAMES:
                if isinstance(state, dict) and isinstance(state.get(name), Tensor):
                    state[name].zero_()

    def is_reproducible(self) -> bool:
        return False

    def matches_state(self, state: Buffer, expected: Buffer | None = None) -> bool:
        return are_states_close(self._optimizers, expected or self.export_state(), state)

    def export_summary(self) -> bytes:
        return b""

    def load_summary(self, summary: bytes) -> None:
        """Do nothing, because the meaning of a user's optimizer state is unknown."""

    def restore_summary(self, summary: bytes) -> None:
        """Do nothing, because a loop's edits stay valid when their rounds repeat."""

    def propose_settings(self) -> bytes:
        return b""

    def load_settings(self, proposal: bytes) -> None:
        """Do nothing, because the job determines all settings."""

    def _select_settings(self) -> LoopSettings:
        return self.settings

    def _group_all_parameters(self) -> None:
        """The state may be of groups that this worker's loop has not added yet."""
        for optimizer in self._optimizers:
            parameters = list(self._copies.values())
            optimizer.param_groups[:] = [
                getattr(optimizer, "defaults", {}) | {"params": parameters}
            ]

    def _step_optimizer(
        self, index: int, edits: Sequence[Group], added_items: frozenset[ItemKey]
    ) -> None:
        optimizer, groups = self._optimizers[index], list[Group]()
        for scheduled, edited in zip_longest(copy_groups(self._templates[index]), edits):
            group = (scheduled or {}) | (edited or {})
            for name, value in self._overwritten_items[index, len(groups)].items():
                if not are_items_equal(value, group.get(name, value)):
                    raise InputError(
                        f"a step hook or the optimizer has set {name!r} of parameter group "
                        f"{len(groups)}, and a scheduler or the loop changes it too; set it in "
                        "only one of them"
                    )
            group |= self._group_states[index, len(groups)]
            parameters = [self._copies.get(tensor, tensor) for tensor in group["params"]]
            groups.append(group | {"params": parameters})
        optimizer.param_groups[:] = map(copy_group, groups)
        self._restore_aliases(index)
        shared_values = self._share_defaults(index, added_items)
        if isinstance(optimizer, SparseAdam):
            for parameter in (parameter for group in groups for parameter in group["params"]):
                if parameter.grad is not None:
                    parameter.grad = parameter.grad.to_sparse(1)
        self._run_step(self._originals[index], optimizer)
        self._replaced_defaults |= {
            key
            for key, value in shared_values.items()
            if optimizer.param_groups[key[1]].get(key[2]) is not value
        }
        # Some optimizers keep state in their groups, such as a step count.
        for group_index, group in enumerate(groups):
            changes = find_group_changes(group, optimizer.param_groups[group_index])
            written = self._group_states[index, group_index]
            self._overwritten_items[index, group_index] |= {
                name: group[name] for name in changes if name in group and name not in written
            }
            written |= changes
            self._alias_indexes[index, group_index] = {
                name: find_first_alias(optimizer.param_groups, group_index, name)
                for name in written
            }

    def _restore_aliases(self, index: int) -> None:
        """PyTorch's groups share the objects in `defaults`, which a step may change in place."""
        template, groups = self._templates[index], self._optimizers[index].param_groups
        # Nothing records which items an added group shares.
        initial_groups: list[Group] = [*template.param_groups, *({} for _ in groups)]
        for group_index, group in enumerate(groups):
            recorded = self._alias_indexes.get((index, group_index), {})
            for name, value in group.items():
                alias_index = recorded.get(
                    name, find_first_alias(initial_groups, group_index, name)
                )
                if are_items_equal(shared := groups[alias_index].get(name), value):
                    group[name] = shared

    def _share_defaults(self, index: int, added_items: frozenset[ItemKey]) -> dict[ItemKey, Any]:
        """Give added groups the defaults as earlier steps have changed them. Return all of them."""
        groups, values = self._optimizers[index].param_groups, {}
        sources: dict[str, Any] = {}
        for key in sorted((self._default_items | added_items) - self._replaced_defaults):
            owner_index, group_index, name = key
            group = (
                groups[group_index] if owner_index == index and group_index < len(groups) else {}
            )
            # A scheduler or the loop may have set another value.
            if name in group and (
                name in self._group_states[index, group_index]
                or are_items_equal(group[name], self._templates[index].defaults.get(name))
            ):
                source = sources.setdefault(name, group[name])
                if key not in self._default_items:
                    group[name] = source
                values[key] = group[name]
        return values

    def _run_step(self, original: Optimizer, optimizer: Optimizer) -> None:
        period = self._idle_period
        groups = copy_groups(original) if period else None
        with redirect_step_hooks(original, optimizer, self._copies, self._hook_tensors):
            optimizer.step()
        is_changed = period and not are_items_equal(groups, copy_groups(original))
        if is_changed and self._idle_period is period:
            raise InputError(
                "a step hook changed param_groups of this worker's optimizer, as through a "
                "scheduler or the MeshOptimizer, but the leader steps a copy of it; use the "
                "hook's first argument, or pass the scheduler and do not call its step"
            )


def _list_block_shapes(
    flat_module: FlatModule, optimizers: Sequence[Optimizer]
) -> tuple[tuple[int, int], ...]:
    """`SparseAdam` skips single rows, also of a table that the loop adds to it later."""
    tables = collect_parameters([item for item in optimizers if isinstance(item, SparseAdam)])
    tables |= find_sparse_tables(flat_module.module) if tables else set()
    return tuple(
        (len(tensor), tensor.shape[1:].numel()) if tensor in tables else (1, tensor.numel())
        for tensor in flat_module.get_tensors()
        if tensor.numel()
    )


def _create_placeholder(tensor: Tensor) -> Tensor:
    return tensor.new_zeros(()).expand(tensor.shape)
