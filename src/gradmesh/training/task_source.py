"""Gives a learner minibatches with the size and the labels that its current task specifies.

Cursors keep counting minibatches of the job's first size, so they only rise, and no row is read
twice. A new minibatch is a random sample of the rows of as many of those as it needs.
"""

from dataclasses import replace

import numpy as np

from gradmesh.data.batch import Batch, BatchSource, concatenate_batches, slice_batch
from gradmesh.protocol import Gradient, GradientTask, Learner, Step


class TaskSource:
    """A `BatchSource` whose indexes count new minibatches from the cursor of the current call."""

    def __init__(self, batch_source: BatchSource, batch_size: int) -> None:
        self._batch_source = batch_source
        self._initial_size = self._size = batch_size
        self._cursor, self._stride = 0, 1
        self._has_zero_labels = False

    def start_reading(self, call: GradientTask | Step) -> None:
        self._size = int(call.overrides.get("training.batch_size", self._initial_size))
        self._cursor, self._stride = call.step_index, -(-self._size // self._initial_size)

    def read_batch(self, step_index: int) -> Batch:
        if self._size == self._initial_size:
            batch = self._batch_source.read_batch(step_index)
        else:
            indexes = range(self._find_cursor(step_index), self._find_cursor(step_index + 1))
            batches = [self._batch_source.read_batch(index) for index in indexes]
            batch = concatenate_batches(batches)
            # A shard that fits in one minibatch is not shuffled.
            order = np.random.default_rng(indexes.start).permutation(len(batch.labels))
            batch = slice_batch(batch, np.sort(order[: self._size]))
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
