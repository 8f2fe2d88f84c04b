"""What attackers know: the fault schedule, and the gradients of every shard.

In the simulator all attackers share one `Coalition`. Each real process computes its own.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch, BatchSource
from gradmesh.protocol import Gradient, GradientTask, Learner, LearnerState, VectorLayout
from gradmesh.simulation.fault_schedule import FaultSchedule

# Called with a worker index, or None for the holdout, and with whether to flip the labels.
SourceFactory = Callable[[int | None, bool], Learner]

_SAMPLED_WORKER_COUNT = 12
_SAMPLES_PER_ROUND = 3
_AVERAGE_DECAY = 0.95


@dataclass(frozen=True, slots=True)
class AttackTask:
    """A `GradientTask` at any model."""

    model: FloatVector
    step_index: int
    step_count: int
    position: int
    layout: VectorLayout
    has_zero_labels: bool = False

    def join_values(self, gradient: Gradient) -> FloatVector:
        """Return a value for each parameter."""
        if gradient.values is None:
            return np.zeros_like(self.model)
        return self.layout.join_values(gradient.values, gradient.tables)


@dataclass(frozen=True, slots=True)
class FlippedLabels:
    source: BatchSource

    def read_batch(self, step_index: int) -> Batch:
        batch = self.source.read_batch(step_index)
        return replace(batch, labels=1 - batch.labels)


class Coalition:
    """Only the thread that computes gradients may call its methods."""

    def __init__(
        self, get_schedule: Callable[[], FaultSchedule], create_source: SourceFactory
    ) -> None:
        schedule, self.get_schedule = get_schedule(), get_schedule
        self.attacker_indexes = sorted(schedule.attacker_indexes)
        self.honest_indexes = indexes = schedule.honest_indexes
        count = min(len(indexes), _SAMPLED_WORKER_COUNT)
        self.sampled_indexes = [indexes[rank * len(indexes) // count] for rank in range(count)]
        self._get_source = cache(create_source)
        self._get_optimizer_state = cache(
            lambda *key: b"".join(self._get_source(*key).save_state().optimizer_parts)
        )
        self._vectors: dict[Hashable, tuple[int, FloatVector]] = {}

    def compute_gradient(
        self,
        task: AttackTask,
        index: int | None,
        *,
        is_flipped: bool = False,
        has_zero_labels: bool = False,
    ) -> FloatVector:
        """Return zeros for a shard without rows, and for values that overflow."""
        learner = self._get_source(index, is_flipped)
        learner.load_state(LearnerState(task.model, [self._get_optimizer_state(index, is_flipped)]))
        steps = task.step_index, task.step_count, task.position
        gradient = learner.compute_gradient(GradientTask(*steps, has_zero_labels=has_zero_labels))
        return np.nan_to_num(task.join_values(gradient), copy=False, posinf=0, neginf=0)

    def update_vector(
        self, key: Hashable, position: int, compute: Callable[[FloatVector | None], FloatVector]
    ) -> FloatVector:
        """Call `compute` with the previous result for `key`, once for each `position`."""
        previous_position, vector = self._vectors.get(key, (None, None))
        if vector is None or previous_position != position:
            vector = compute(vector)
            self._vectors[key] = position, vector
        return vector

    def sample_honest_gradients(self, task: AttackTask) -> FloatVector:
        """Return a matrix with a recent gradient of each of `sampled_indexes`."""
        indexes = self.sampled_indexes

        def refresh_rows(rows: FloatVector | None) -> FloatVector:
            if rows is None:
                return np.array([self.compute_gradient(task, index) for index in indexes])
            for offset in range(_SAMPLES_PER_ROUND):
                row = (task.position * _SAMPLES_PER_ROUND + offset) % len(indexes)
                rows[row] = self.compute_gradient(task, indexes[row])
            return rows

        return self.update_vector("honest", task.position, refresh_rows)

    def average_honest_gradients(self, task: AttackTask) -> FloatVector:
        """Return the moving average of that matrix, which resembles what the parents measure."""
        rows = self.sample_honest_gradients(task)

        def add_rows(average: FloatVector | None) -> FloatVector:
            return rows + (0 if average is None else _AVERAGE_DECAY * (average - rows))

        return self.update_vector("average", task.position, add_rows)
