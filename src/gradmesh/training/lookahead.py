"""Reads more rows for the sparse tables while a worker waits for the round's sum.

Most rows of such a table are limited by their data, and tolerate a gradient of the previous model.
Dense layers would oscillate with one. journal/lookahead.md has the gain and the alternatives.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from gradmesh.protocol import (
    Gradient,
    GradientTask,
    Learner,
    LearnerState,
    Lookahead,
    Step,
    TableRows,
)
from gradmesh.training.config import TrainingConfig
from gradmesh.training.wrapper import LearnerWrapper

# A step waits for the part in progress, which has this fraction of `local_steps`.
_PART_FRACTION = 1 / 4


class LookaheadLearner(LearnerWrapper):
    """A table's gradient is the mean over the lookahead's minibatches and those of the task."""

    def __init__(self, learner: Learner, config: TrainingConfig) -> None:
        super().__init__(learner)
        self._max_count = config.lookahead_steps
        self._part_size = max(1, int(_PART_FRACTION * config.min_local_steps))
        self._start_index: int | None = None
        self._sums: Sequence[TableRows] = ()
        self._count = self._step_count = 0
        self._task = GradientTask(0, 0, 0)

    def compute_gradient(self, task: GradientTask) -> Gradient:
        if task.has_zero_labels:
            return self._learner.compute_gradient(task)
        is_usable = task.step_index == self._start_index and self._step_count <= 1
        sums, count = (self._sums, self._count) if is_usable else ((), 0)
        self._clear_sum()
        gradient = self._learner.compute_gradient(replace(task, step_index=task.step_index + count))
        if gradient.values is None or not (count or any(len(t.indexes) for t in gradient.tables)):
            return gradient
        self._start_index = gradient.next_step_index
        self._task = GradientTask(0, 0, task.position, is_lookahead=True, overrides=task.overrides)
        if count:
            total_count = gradient.next_step_index - task.step_index
            tables = add_tables(sums, gradient.tables, total_count - count)
            for rows in tables:
                rows.values[...] /= total_count
            gradient = replace(gradient, tables=tables)
        return replace(gradient, lookahead=Lookahead(count, self._compute_part, self._part_size))

    def apply_step(self, step: Step) -> None:
        self._step_count += 1
        super().apply_step(step)

    def load_state(self, state: LearnerState) -> None:
        self._clear_sum()
        super().load_state(state)

    def _clear_sum(self) -> None:
        self._start_index, self._sums, self._count, self._step_count = None, (), 0, 0

    def _compute_part(self) -> bool:
        if self._start_index is None or self._step_count:
            return False
        size = min(self._part_size, self._max_count - self._count)
        task = replace(self._task, step_index=self._start_index + self._count, step_count=size)
        gradient = self._learner.compute_gradient(task)
        if gradient.values is None:
            return False
        size = gradient.next_step_index - task.step_index
        self._sums, self._count = add_tables(self._sums, gradient.tables, size), self._count + size
        return self._count < self._max_count


def add_tables(
    sums: Sequence[TableRows], terms: Sequence[TableRows], factor: float
) -> list[TableRows]:
    """Return `sums` plus `factor` times `terms`, in new arrays. Empty `sums` stand for zeros."""
    results = [TableRows(rows.indexes, factor * rows.values) for rows in terms]
    return list(map(_add_rows, sums, results)) if sums else results


def _add_rows(first: TableRows, second: TableRows) -> TableRows:
    # A stable sort merges two ascending runs in one pass.
    indexes = np.concatenate([first.indexes, second.indexes])
    order = indexes.argsort(kind="stable")
    is_new = np.diff(indexes[order], prepend=-1) != 0
    values = np.concatenate([first.values, second.values])
    total, repeated = values.take(order[is_new], 0), np.flatnonzero(~is_new)
    total[repeated - np.arange(1, len(repeated) + 1)] += values.take(order[repeated], 0)
    return TableRows(indexes[order[is_new]], total)
