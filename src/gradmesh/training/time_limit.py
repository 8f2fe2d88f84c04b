"""Ends a gradient at `GradientTask.max_seconds`, so that no worker delays a round.

A machine's speed can halve from one round to the next. journal/large-rounds.md has the gain.
"""

import math
import time
from collections.abc import Iterator, Sequence

from gradmesh.data.batch import Batch, BatchSource
from gradmesh.protocol import GradientTask


class TimeLimit:
    """The work after the loop over the minibatches takes the same fraction as the last time."""

    def __init__(self, batch_source: BatchSource) -> None:
        self._batch_source = batch_source
        self._loop_fraction = 1.0
        self._started_at = self._max_seconds = self._loop_seconds = 0.0
        self._next_indexes: list[int] = []
        self._next_index = 0

    def read_batches(self, task: GradientTask) -> list[Batch]:
        """Start the task's time, and return its minibatches that have rows."""
        self._started_at, self._max_seconds = time.monotonic(), task.max_seconds
        self._next_index = task.step_index + task.step_count
        indexes = range(task.step_index, self._next_index)
        pairs = zip(indexes, map(self._batch_source.read_batch, indexes), strict=True)
        filled = {index: batch for index, batch in pairs if len(batch.labels)}
        self._next_indexes = [*list(filled)[1:], self._next_index]
        return list(filled.values())

    def iterate_batches(self, batches: Sequence[Batch], min_count: int = 1) -> Iterator[Batch]:
        """Yield `min_count` of the result of `read_batches`, and more while time remains."""
        for count, (batch, next_index) in enumerate(
            zip(batches, self._next_indexes, strict=False), 1
        ):
            self._next_index = next_index
            yield batch
            self._loop_seconds = time.monotonic() - self._started_at
            if count >= min_count and self._loop_seconds >= self._loop_fraction * self._max_seconds:
                return

    def finish_task(self) -> int:
        """Return the cursor after the minibatches of the latest iteration."""
        # A task without a limit can be far shorter, as a calibration or a lookahead is.
        if self._loop_seconds and self._max_seconds < math.inf:
            self._loop_fraction = self._loop_seconds / (time.monotonic() - self._started_at)
        self._loop_seconds = 0.0
        return self._next_index
