"""The mean gradient of a round's minibatches, for the built-in loop and for the user's own."""

from collections.abc import Callable
from functools import partial

import torch
from torch import Tensor, nn

from gradmesh.arrays import FloatVector
from gradmesh.buffers import allocate_like
from gradmesh.data.batch import Batch, BatchSource
from gradmesh.protocol import BufferGradient, Gradient, GradientTask
from gradmesh.training.pytorch.buffer_averaging import (
    encode_buffer_change,
    encode_remaining_changes,
)
from gradmesh.training.pytorch.flat_module import FlatModule


class GradientSum:
    """Loads `model` into the module. Call `add_gradients` after each backward pass."""

    def __init__(self, flat_module: FlatModule, model: FloatVector) -> None:
        flat_module.load_vector(model)
        self._flat_module = flat_module
        self.model = model
        self._values = allocate_like(model)
        self._host_sum = self._sum = torch.from_numpy(self._values)
        if flat_module.device.type != "cpu":
            self._sum = torch.empty_like(self._host_sum, device=flat_module.device)
        self._views = flat_module.split_tensor(self._sum.zero_())
        self.minibatch_count = 0

    def add_gradients(self) -> set[Tensor]:
        """Consume each parameter's `grad`, and return the parameters that had one.

        A sparse gradient costs only its own rows.
        """
        parameters: set[Tensor] = set()
        for tensor, view in zip(self._flat_module.get_tensors(), self._views, strict=True):
            if isinstance(tensor, nn.Parameter) and tensor.grad is not None:
                view.add_(tensor.grad.detach())
                tensor.grad = None
                parameters.add(tensor)
        self.minibatch_count += 1
        return parameters

    @torch.no_grad()
    def add_penalty(self, l2: float) -> float:
        """Add the regularizer's gradient for each minibatch so far, and return its value."""
        specs, squared_norm = self._flat_module.layout.tensors, 0.0
        tensors = self._flat_module.get_tensors()
        for spec, tensor, view in zip(specs, tensors, self._views, strict=True):
            if l2 and spec.is_penalized:
                view.add_(tensor, alpha=l2 * self.minibatch_count)
                squared_norm += float(tensor.flatten().dot(tensor.flatten()))
        return 0.5 * l2 * squared_norm

    def compute_mean(self) -> FloatVector:
        """Return the mean gradient, with the change of each buffer in that buffer's range."""
        self._host_sum.copy_(self._sum.div_(self.minibatch_count))
        before, views = map(self._flat_module.layout.split_vector, (self.model, self._values))
        for name, buffer in self._flat_module.get_float_buffers().items():
            views[name][...] = encode_buffer_change(name, before, buffer.numpy(force=True))
        return self._values

    def bind_buffer_changes(self) -> Callable[[FloatVector], FloatVector]:
        """Return the `compute_changes` of a `BufferGradient`."""
        layout = self._flat_module.layout
        before = layout.split_vector(self.model)
        changes = {
            name: (before[name].copy(), buffer.numpy(force=True).copy())
            for name, buffer in self._flat_module.get_float_buffers().items()
        }
        return partial(encode_remaining_changes, layout, changes)


class ModuleGradientSource:
    """A `GradientSource`. `run_backward` sets the gradients of a batch, and returns its loss."""

    def __init__(
        self,
        flat_module: FlatModule,
        batch_source: BatchSource,
        run_backward: Callable[[FlatModule, Batch], Tensor | float],
        l2: float,
        objective_weight: float,
        seed: int,
    ) -> None:
        self._flat_module = flat_module
        self._batch_source = batch_source
        self._run_backward = run_backward
        self._l2 = l2
        self._objective_weight = objective_weight
        self._seed = seed

    def compute_gradient(self, task: GradientTask) -> Gradient:
        self._flat_module.seed_generators(self._seed, task.step_index)
        gradient_sum, losses = GradientSum(self._flat_module, task.model), []
        next_step_index = task.step_index + task.step_count
        for step_index in range(task.step_index, next_step_index):
            if len((batch := self._batch_source.read_batch(step_index)).labels):
                losses.append(self._run_backward(self._flat_module, batch))
                gradient_sum.add_gradients()
        if not losses:
            return Gradient(None, 0.0, next_step_index, self._objective_weight)
        loss = float(sum(losses)) / len(losses) + gradient_sum.add_penalty(self._l2)
        return BufferGradient(
            gradient_sum.compute_mean(),
            loss,
            next_step_index,
            self._objective_weight,
            compute_changes=gradient_sum.bind_buffer_changes(),
        )
