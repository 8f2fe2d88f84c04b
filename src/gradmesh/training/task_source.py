"""Gives a learner minibatches with the size and the labels that its current task specifies.

Cursors keep counting minibatches of the job's first size, so they only rise. A larger minibatch
takes several of them, among which `ShardSampler.update_batch_size` divides its rows.
"""

from dataclasses import replace

import numpy as np

from gradmesh.data.batch import Batch, BatchSource, concatenate_batches
from gradmesh.protocol import Gradient, GradientTask, Learner, Step


class TaskSource:
    """A `BatchSource` whose indexes count new minibatches from the cursor of the current call."""

    def __init__(self, batch_source: BatchSource, batch_size: int) -> None:
        self._batch_source = batch_source
        self._initial_size = batch_size
        self._cursor, self._stride = 0, 1
        self._has_zero_labels = False

    def start_reading(self, call: GradientTask | Step) -> None:
        size = int(call.overrides.get("training.batch_size", self._initial_size))
        self._cursor, self._stride = call.step_index, -(-size // self._initial_size)

    def read_batch(self, step_index: int) -> Batch:
        indexes = range(self._find_cursor(step_index), self._find_cursor(step_index + 1))
        batches = [self._batch_source.read_batch(index) for index in indexes]
        batch = batches[0] if self._stride == 1 else concatenate_batches(batches)
        return (
            replace(batch, labels=np.zeros_like(batch.labels)) if self._has_zero_labels else batch
        )

    def compute_gradient(self, learner: Learner, task: GradientTask) -> Gradient:
        """`learner` reads from this source."""
        self.start_reading(task)
        self._has_zero_labels = task.has_zero_labels
        if self._stride == 1:
            return learner.compute_gradient(task)
        task = replace(task, step_count=max(1, task.step_count // self._stride))
        gradient = learner.compute_gradient(task)
        return replace(gradient, next_step_index=self._find_cursor(gradient.next_step_index))

    def _find_cursor(self, step_index: int) -> int:
        return self._cursor + (step_index - self._cursor) * self._stride
