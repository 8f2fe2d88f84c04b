"""The `Learner` of a `TorchTrainer`."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import torch
from torch import Tensor

from gradmesh.data.batch import Batch, BatchSource
from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Gradient, GradientTask, LearnerState, Step
from gradmesh.training.config import TrainingConfig
from gradmesh.training.pytorch.flat_module import FlatModule, find_embeddings
from gradmesh.training.pytorch.gradients import UsedRows
from gradmesh.training.pytorch.replica import Replica
from gradmesh.training.pytorch.schedule import compute_difference


class BuiltInReplica(Replica):
    """Steps with gradmesh's own optimizer, on the CPU."""

    def __init__(self, flat_module: FlatModule, config: TrainingConfig) -> None:
        tables = {embedding.weight for embedding in find_embeddings(flat_module.module)}
        names = [name for name, item in flat_module.module.named_parameters() if item in tables]
        self.optimizer = Optimizer(flat_module.layout, config, flat_module.create_vector(), names)
        flat_module.bind_vector(self.optimizer.get_parameters())
        super().__init__(flat_module, (), (), config.rounds)

    def save_state(self) -> LearnerState:
        state, parts = super().save_state(), self.optimizer.save_state().optimizer_parts
        return replace(state, optimizer_parts=[*state.optimizer_parts, *parts])

    def _run_optimizers(self, step: Step, indexes: list[int]) -> UsedRows:
        flat_module = self.flat_module
        means = flat_module.split_tensor(torch.from_numpy(step.gradient))
        for index in flat_module.parameters.keys() - set(indexes):
            means[index].zero_()
        self._buffers.renormalize_rows({flat_module.parameters[i]: means[i] for i in indexes})
        if self._has_written or self._buffers.list_bounded_tables():
            flat_module.store_vector(self.optimizer.get_parameters())
        self.optimizer.apply_step(step)
        flat_module.bind_vector(self.optimizer.get_parameters())
        self._buffers.restore_buffers()
        return dict.fromkeys(indexes)

    def _load_content(self, content: dict[str, Any]) -> None:
        parameters = self.flat_module.store_vector(self.optimizer.get_parameters())
        self.optimizer.load_state(LearnerState(parameters, [content["remainder"]]))
        super()._load_content(content)


class ModuleLearner:
    """`run_backward` sets the gradients of a batch, and returns its loss."""

    def __init__(
        self,
        replica: Replica,
        batch_source: BatchSource,
        run_backward: Callable[[FlatModule, Batch], Tensor | float],
        l2: float,
        objective_weight: float,
        config: TrainingConfig,
    ) -> None:
        self._replica = replica
        self._batch_source = batch_source
        self._run_backward = run_backward
        self._l2 = l2
        self._weight = objective_weight
        self._config = config
        self.get_parameters = replica.get_parameters
        self.save_state, self.load_state = replica.save_state, replica.load_state

    def compute_gradient(self, task: GradientTask) -> Gradient:
        replica, flat_module, losses = self._replica, self._replica.flat_module, []
        replica.start_body(settings := replica.schedule.get_settings(task.position))
        flat_module.seed_generators(self._config.seed, task.step_index)
        parameters = set(flat_module.parameters.values())
        end_index = task.step_index + task.step_count
        for step_index in range(task.step_index, end_index):
            if len((batch := self._batch_source.read_batch(step_index)).labels):
                losses.append(self._run_backward(flat_module, batch))
                replica.gradient_sum.add_gradients(parameters, may_keep=True)
        penalty = replica.gradient_sum.add_penalty(self._l2)
        replica.finish_body()
        edits = compute_difference(settings, replica.program.current)
        loss = float(sum(losses)) / max(len(losses), 1) + penalty
        gradient = replica.create_gradient(edits, loss, end_index, self._weight)
        if isinstance(replica, BuiltInReplica):
            return replace(gradient, rate=replica.optimizer.get_rate(task.position))
        return gradient

    def apply_step(self, step: Step) -> None:
        if self._replica.needs_body(step):
            step_count = self._config.min_local_steps
            self.compute_gradient(GradientTask(step.step_index, step_count, step.position))
        self._replica.apply_step(step)
