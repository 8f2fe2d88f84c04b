"""The `Learner` of a `TorchTrainer`."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from typing import Any

import torch
from torch import Tensor

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch, BatchSource
from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.schedule import compute_learning_rate, compute_penalty_factor
from gradmesh.protocol import Gradient, GradientTask, LearnerState, Step, override_table
from gradmesh.training.config import TrainingConfig
from gradmesh.training.label_rates import calibrate_scores
from gradmesh.training.objective import compute_probabilities
from gradmesh.training.pytorch.flat_module import FlatModule, find_embeddings, has_gradient_hooks
from gradmesh.training.pytorch.gradients import UsedRows
from gradmesh.training.pytorch.replica import Replica
from gradmesh.training.pytorch.sampled_backward import SampledBackward
from gradmesh.training.pytorch.schedule import compute_difference
from gradmesh.training.time_limit import TimeLimit

# A write through `data` is detected in this many of a step's rows of a sparse table.
_CHECKED_ROW_COUNT = 4096
# The rounds between two calls of `check_module`.
_CHECK_ROUNDS = 32


class BuiltInReplica(Replica):
    """Steps with gradmesh's own optimizer, on the CPU. `version` is that of the `TorchTrainer`."""

    def __init__(
        self,
        flat_module: FlatModule,
        config: TrainingConfig,
        l2: float,
        version: int,
    ) -> None:
        layout, module = flat_module.layout, flat_module.module
        tables = {embedding.weight: embedding for embedding in find_embeddings(module)}
        names = [name for name, item in module.named_parameters() if item in tables]
        buffer_names = flat_module.get_buffers().keys() if version > 1 else ()
        self.optimizer = Optimizer(
            layout, config, flat_module.create_vector(), names, l2=l2, buffer_names=buffer_names
        )
        self._averager = self.optimizer.averager if version > 1 else None
        flat_module.bind_vector(self.optimizer.get_parameters())
        for name in layout.sparse_names:
            embedding = tables[module.get_parameter(name)]
            # The backward pass then fills no whole table. These two options lack that variant, and
            # the module's own hooks expect the layout that it has chosen.
            mode = getattr(embedding, "mode", "")
            if not has_gradient_hooks(embedding.weight):
                embedding.sparse = not embedding.scale_grad_by_freq and mode != "max"
        super().__init__(flat_module, (), (), config.rounds)

    def get_parameters(self) -> FloatVector:
        """On the CPU, this copies only the tensors that the module has replaced."""
        return self.flat_module.store_vector(self.optimizer.get_parameters())

    @contextmanager
    def record_writes(self, may_write: bool) -> Iterator[None]:
        """Tell early stopping's average of the block's writes, at the cost of a copy."""
        before = self.get_parameters().copy() if may_write and self._averager else None
        yield
        if before is not None and self._averager:
            self._averager.record_write(before, self.get_parameters())

    def save_state(self) -> LearnerState:
        state, parts = super().save_state(), self.optimizer.encode_state()
        return replace(state, optimizer_parts=[*state.optimizer_parts, *parts])

    def _run_optimizers(self, step: Step, indexes: list[int]) -> UsedRows:
        flat_module, used = self.flat_module, dict.fromkeys(indexes)
        specs, means = (
            flat_module.layout.tensors,
            self._buffers.dense_layout.split_vector(step.gradient),
        )
        names = (spec.name for spec in specs if spec.name not in means)
        tables = dict(zip(names, step.tables, strict=True))
        for index in flat_module.parameters:
            if index not in used:
                name = specs[index].name
                (tables[name].values if name in tables else means[name])[...] = 0
            elif rows := tables.get(specs[index].name):
                used[index] = torch.tensor(
                    rows.indexes[:_CHECKED_ROW_COUNT], device=flat_module.device
                )
        if self._buffers.list_bounded_tables():
            gradients = self.gradient_sum.split_step(step, indexes).items()
            with self.record_writes(may_write=True):
                self._buffers.renormalize_rows({flat_module.parameters[i]: g for i, g in gradients})
        if self.has_written or self._buffers.list_bounded_tables():
            flat_module.store_vector(self.optimizer.get_parameters())
        self.optimizer.apply_step(step)
        flat_module.bind_vector(self.optimizer.get_parameters())
        self._buffers.restore_buffers()
        return used

    def _load_content(self, content: dict[str, Any]) -> None:
        parameters = self.flat_module.store_vector(self.optimizer.get_parameters())
        self.optimizer.load_state(LearnerState(parameters, [content["remainder"]]))
        super()._load_content(content)


class ModuleLearner:
    """`compute_loss` gets the result of `compute_logits`, and a batch with their labels."""

    def __init__(
        self,
        replica: Replica,
        batch_source: BatchSource,
        compute_logits: Callable[[FlatModule, Batch], Tensor],
        compute_loss: Callable[[Tensor, Batch], Tensor],
        l2: float,
        objective_weight: float,
        config: TrainingConfig,
        sampled_backward: SampledBackward | None = None,
        check_module: Callable[[FlatModule, Batch], None] | None = None,
    ) -> None:
        self._check_module = check_module
        self._sampled_backward = sampled_backward
        self._replica = replica
        self._time_limit = TimeLimit(batch_source)
        self._compute_logits, self._compute_loss = compute_logits, compute_loss
        self._predicted_rate = 0.0
        self._l2 = l2
        self._weight = objective_weight
        self._config = config
        self.get_parameters = replica.get_parameters
        self.save_state, self.load_state = replica.save_state, replica.load_state

    def compute_gradient(self, task: GradientTask) -> Gradient:
        if not isinstance(replica := self._replica, BuiltInReplica):
            return self._run_body(task)
        with replica.record_writes(may_write=replica.has_ever_written):
            gradient = self._run_body(task)
        return replace(gradient, rate=replica.optimizer.get_rate(task.position, task.overrides))

    def _run_body(self, task: GradientTask) -> Gradient:
        replica = self._replica
        replica.start_body(settings := replica.schedule.get_settings(task.position), task.position)
        with self._freeze_dense_parameters() if task.is_lookahead else nullcontext():
            loss = self._run_passes(batches := self._time_limit.read_batches(task), task)
        end_index = self._time_limit.finish_task()
        penalty = replica.gradient_sum.add_penalty(
            self._l2 * compute_penalty_factor(self._config, task.position),
            includes_tables=not isinstance(replica, BuiltInReplica),
        )
        replica.finish_body()
        is_due = task.position % _CHECK_ROUNDS == 1 or task.position == self._config.rounds - 1
        if self._check_module and batches and is_due:
            self._check_module(replica.flat_module, batches[0])
        edits = compute_difference(settings, replica.program.current)
        replica.rate_factor = self._compute_rate_factor(task)
        gradient = replica.create_gradient(edits, loss + penalty, end_index, self._weight)
        # The sum is as large as the model, and would otherwise be kept until the step.
        replica.gradient_sum.clear_sum()
        return replace(gradient, predicted_rate=self._predicted_rate)

    def apply_step(self, step: Step) -> None:
        if self._replica.needs_body(step):
            step_count = override_table(self._config, "training", step.overrides).min_local_steps
            self.compute_gradient(GradientTask(step.step_index, step_count, step.position))
        self._replica.rate_factor = self._compute_rate_factor(step)
        self._replica.apply_step(step)

    def _compute_rate_factor(self, call: GradientTask | Step) -> float:
        """PyTorch's schedulers keep the job's first settings, and stop at its first last round."""
        initial, position = self._config, call.position
        if (config := override_table(initial, "training", call.overrides)) == initial:
            return 1.0
        initial_rate = compute_learning_rate(initial, min(position, initial.rounds - 1))
        return compute_learning_rate(config, position) / initial_rate

    @contextmanager
    def _freeze_dense_parameters(self) -> Iterator[None]:
        """That saves a third of the passes' time. A backward pass needs one trained parameter."""
        flat_module = self._replica.flat_module
        specs, sparse_names = flat_module.layout.tensors, flat_module.layout.sparse_names
        trained = {specs[i].name: p for i, p in flat_module.parameters.items() if p.requires_grad}
        dense = [parameter for name, parameter in trained.items() if name not in sparse_names]
        frozen = dense if len(dense) < len(trained) else []
        for parameter in frozen:
            parameter.requires_grad_(False)
        try:
            yield
        finally:
            for parameter in frozen:
                parameter.requires_grad_(True)

    def _run_passes(self, batches: list[Batch], task: GradientTask) -> float:
        """Add the gradients of `batches` to the replica's sum, and return their mean loss."""
        flat_module, gradient_sum = self._replica.flat_module, self._replica.gradient_sum
        parameters, seed = (
            set(flat_module.parameters.values()),
            (self._config.seed, task.step_index),
        )
        add_gradients = partial(gradient_sum.add_gradients, parameters, may_keep=True)
        self._predicted_rate = 0.0
        # Without positive rows, the sampling would keep most rows.
        if self._sampled_backward and batches and not task.has_zero_labels:
            flat_module.seed_generators(*seed)
            if (
                loss := self._sampled_backward.run_passes(
                    batches,
                    seed,
                    add_gradients,
                    self._time_limit.iterate_batches,
                    task.is_lookahead,
                )
            ) is not None:
                return loss
            gradient_sum.clear_sum()
        flat_module.seed_generators(*seed)
        losses = []
        for batch in self._time_limit.iterate_batches(batches):
            logits = self._compute_logits(flat_module, batch)
            torch.autograd.backward(batch_loss := self._compute_loss(logits, batch))
            losses.append(batch_loss.detach())
            add_gradients()
            if task.has_zero_labels:
                # A ranking loss needs both labels.
                with suppress(Exception), torch.no_grad():
                    self._predicted_rate = self._calibrate_logits(logits.detach().float(), batch)
        return float(sum(losses)) / max(len(losses), 1)

    def _calibrate_logits(self, logits: Tensor, batch: Batch) -> float:
        scores = compute_probabilities(logits.numpy(force=True))
        return calibrate_scores(scores, batch, lambda rows: float(self._compute_loss(logits, rows)))
