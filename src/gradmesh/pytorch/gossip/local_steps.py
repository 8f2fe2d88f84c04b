"""The optimizer steps of one round, for the built-in training loop and for the user's own.

Every trainable parameter receives the tracking correction, also one that this worker's data never
reaches: other workers' gradients arrive only through it. The correction is dense, so a sparse
embedding table takes one step a round, with its mean gradient, instead of one a minibatch.
journal/pytorch-adapter.md compares the alternatives.
"""

import math
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.optim import Optimizer, SparseAdam
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.buffers import release_free_blocks
from gradmesh.errors import InputError
from gradmesh.gossip.steps import StepResult, StepTask
from gradmesh.kernels.support import DENSE
from gradmesh.pytorch.flat_module import FlatModule, collect_parameters, find_sparse_tables
from gradmesh.pytorch.gossip.active_rows import ActiveRows, create_tensor
from gradmesh.pytorch.optimizer_state import decode_state, encode_state
from gradmesh.pytorch.schedule import ClockSchedule
from gradmesh.training.optimizer import FLUSH_INTERVAL_STEPS


@dataclass(frozen=True, slots=True)
class _Slot:
    """A trainable parameter and its views of the round's vectors."""

    parameter: Tensor
    correction: Tensor
    mean_gradient: Tensor
    l2: float


class LocalSteps:
    """Call `start_round`, then `apply_step` after each of `step_count` backward passes.

    Args:
        l2: The regularizer's coefficient for the penalized tensors of the layout.
        objective_weight: The factor of this worker's gradients.
    """

    def __init__(
        self,
        flat_module: FlatModule,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        step_count: int,
        l2: float = 0.0,
        objective_weight: float = 1.0,
    ) -> None:
        flat_module.check_optimizers(optimizers)
        for name, buffer in flat_module.get_float_buffers().items():
            if not buffer.isfinite().all():
                raise InputError(
                    f"buffer {name!r} has a non-finite value, which gossip cannot average; set "
                    'tracking.engine = "trees", or register it with persistent=False'
                )
        self._flat_module = flat_module
        self._optimizers = optimizers
        self._schedule = ClockSchedule(schedulers)
        self._min_step_count = self._step_count = step_count
        self._l2 = l2
        self._objective_weight = objective_weight
        self._sparse_only = collect_parameters(
            [optimizer for optimizer in optimizers if isinstance(optimizer, SparseAdam)]
        )
        tables = self._sparse_only | find_sparse_tables(flat_module.module)
        self._tables = {table: ActiveRows(table, optimizers) for table in tables}
        self._slots: list[_Slot] = []
        self._remaining_step_count = self._step_index = 0
        self._direction_scale = 1.0
        self._support = DENSE

    @property
    def is_round_complete(self) -> bool:
        return self._remaining_step_count == 0

    def start_round(self, task: StepTask) -> None:
        """Load the mixed model into the module, and set the round's hyperparameters."""
        flat_module, optimized = self._flat_module, collect_parameters(self._optimizers)
        flat_module.check_optimizers(self._optimizers)
        flat_module.bind_vector(task.model)
        self._schedule.set_round(task.schedule_round)
        self._mean_gradient = _create_zeros(task, flat_module.device)
        self._slots = [
            _Slot(tensor, correction, mean_gradient, self._l2 * spec.is_penalized)
            for tensor, correction, mean_gradient, spec in zip(
                flat_module.get_tensors(),
                flat_module.split_tensor(flat_module.convert_vector(task.correction)),
                flat_module.split_tensor(self._mean_gradient),
                flat_module.layout.tensors,
                strict=True,
            )
            if tensor.requires_grad and tensor in optimized
        ]
        self._step_count = task.count_steps(self._min_step_count)
        self._remaining_step_count = self._step_count
        self._direction_scale = task.direction_scale
        self._support, self._step_index = task.support, task.step_index

    @torch.no_grad()
    def apply_step(self) -> None:
        """Consume each parameter's `grad` and step the optimizers. A missing one counts as zero."""
        self._remaining_step_count -= 1
        with ExitStack() as selections:
            directions: dict[Tensor, tuple[Tensor, Tensor]] = {}
            for slot in self._slots:
                if (rows := self._tables.get(slot.parameter)) is None:
                    directions[slot.parameter] = self._correct_gradient(slot), slot.correction
                    continue
                self._accumulate_table(slot, rows)
                if self.is_round_complete:
                    selection = rows.select_rows(slot.mean_gradient, slot.correction, self._support)
                    directions[slot.parameter] = selections.enter_context(selection)
            self._step_optimizers(directions)
        self._step_index += 1
        if self._step_index % FLUSH_INTERVAL_STEPS == 0:
            self._flush_small_values()

    def finish_round(self, task: StepTask, loss: float) -> StepResult:
        """Return the result. The module must not be modified until the next `start_round`."""
        flat_module, solver_state = self._flat_module, None
        gradient = _move_to_host(self._mean_gradient).numpy()
        self._slots = []
        del self._mean_gradient
        if task.include_solver_state:
            release_free_blocks()
            states = [list(item.state_dict()["state"].items()) for item in self._optimizers]
            content = {"states": states, "buffers": flat_module.get_integer_buffers()}
            solver_state = encode_state(self._optimizers, content)
        model = flat_module.store_vector(task.model)
        return StepResult(model, gradient, loss, self._step_count, solver_state)

    def restore_state(self, solver_state: bytes) -> None:
        content = decode_state(self._optimizers, solver_state)
        for optimizer, items in zip(self._optimizers, content["states"], strict=True):
            optimizer.load_state_dict(optimizer.state_dict() | {"state": dict(items)})
        for name, buffer in self._flat_module.get_integer_buffers().items():
            buffer.copy_(content["buffers"][name])
        for rows in self._tables.values():
            rows.mark_state()

    def _step_optimizers(self, directions: dict[Tensor, tuple[Tensor, Tensor]]) -> None:
        """`directions` has the corrected gradient and the correction of each stepped parameter."""
        squared_norm = torch.zeros((), device=self._flat_module.device)
        changes: dict[Tensor, Tensor] = {}
        for parameter, (direction, change) in directions.items():
            changes[parameter] = change
            if self._direction_scale != 1.0:
                changes[parameter] = change.add(direction, alpha=self._direction_scale - 1)
                direction.mul_(self._direction_scale)
            values = direction.reshape(-1)
            squared_norm += values.dot(values)
            parameter.grad = direction.to_sparse(1) if parameter in self._sparse_only else direction
        # The protocol discards a round with a non-finite gradient, but not the optimizer's moments.
        if math.isfinite(squared_norm):
            for optimizer in self._optimizers:
                _add_to_second_moments(optimizer, changes)
                optimizer.step()
        for parameter in directions:
            parameter.grad = None

    def _flush_small_values(self) -> None:
        """Zero what the penalty has decayed, before its products become slow subnormal numbers."""
        for slot in self._slots:
            if not slot.l2 or (parameter := slot.parameter) in self._tables:
                continue
            threshold = torch.finfo(parameter.dtype).smallest_normal ** (1 / 3)
            parameter.copy_(parameter.hardshrink(threshold))
            for optimizer in self._optimizers:
                state = optimizer.state.get(parameter, {})
                for key in state.keys() & {"exp_avg", "momentum_buffer"}:
                    if state[key] is not None:
                        state[key].copy_(state[key].hardshrink(threshold**2))

    def _correct_gradient(self, slot: _Slot) -> Tensor:
        parameter = slot.parameter
        gradient = torch.zeros_like(parameter) if parameter.grad is None else parameter.grad
        gradient = gradient.to_dense()
        if self._objective_weight != 1.0:
            gradient *= self._objective_weight
        if slot.l2:
            gradient.add_(parameter, alpha=slot.l2 * self._objective_weight)
        slot.mean_gradient.add_(gradient, alpha=1 / self._step_count)
        return gradient.add_(slot.correction)

    def _accumulate_table(self, slot: _Slot, rows: ActiveRows) -> None:
        """Move a table's gradient into its mean. The round's last step adds the regularizer's."""
        parameter, weight = slot.parameter, self._objective_weight
        if parameter.grad is not None:
            slot.mean_gradient.add_(parameter.grad, alpha=weight / self._step_count)
            rows.mark_gradient(parameter.grad)
            parameter.grad = None
        if slot.l2 and self.is_round_complete:
            slot.mean_gradient.add_(parameter, alpha=slot.l2 * weight)
            rows.mark_gradient(parameter)


def _add_to_second_moments(optimizer: Optimizer, changes: dict[Tensor, Tensor]) -> None:
    """Make the next term of an Adam variant's second moment include the squared correction.

    `gradmesh.training.optimizer.Optimizer.apply_step` does the same, and gives the reason.
    """
    for group in optimizer.param_groups:
        if "betas" not in group or not (beta2 := float(group["betas"][1])):
            continue
        for parameter in group["params"]:
            moment = optimizer.state.get(parameter, {}).get("exp_avg_sq")
            if moment is not None and (change := changes.get(parameter)) is not None:
                moment.addcmul_(change, change, value=(1 - beta2) / beta2)


def _move_to_host(tensor: Tensor) -> Tensor:
    """Unlike `Tensor.cpu`, this writes to pages that are already mapped."""
    return (
        tensor if tensor.is_cpu else create_tensor(tensor.shape, torch.device("cpu")).copy_(tensor)
    )


def _create_zeros(task: StepTask, device: torch.device) -> Tensor:
    if device.type != "cpu":
        return torch.zeros(len(task.model), dtype=torch.float32, device=device)
    return torch.from_numpy(task.support.create_zeros_like(task.model))
