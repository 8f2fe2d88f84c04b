"""The gradients that attackers report in place of their own."""

import dataclasses
from collections import deque
from collections.abc import Callable, Sequence

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.gossip.steps import LocalSolver, StepTask
from gradmesh.simulation import faults

# Called with a worker index and whether its labels are flipped. Attackers can read every shard.
SolverFactory = Callable[[int, bool], LocalSolver]

_SAMPLED_WORKER_COUNT = 12


class GradientOracle:
    """Computes the gradient of any worker's shard."""

    def __init__(self, honest_indexes: Sequence[int], create_solver: SolverFactory) -> None:
        stride = max(1, len(honest_indexes) // _SAMPLED_WORKER_COUNT)
        self.honest_indexes = honest_indexes
        self.sampled_indexes = honest_indexes[::stride]
        self._create_solver = create_solver
        self._solvers: dict[tuple[int, bool], LocalSolver] = {}

    def compute_gradient(
        self, task: StepTask, index: int, *, is_flipped: bool = False
    ) -> FloatVector:
        if (index, is_flipped) not in self._solvers:
            self._solvers[index, is_flipped] = self._create_solver(index, is_flipped)
        # The learning rate is zero far beyond the schedule, so the steps stay at `task.model`.
        probe = dataclasses.replace(
            task, model=task.model.copy(), correction=task.correction.copy(), schedule_round=2**30
        )
        return self._solvers[index, is_flipped].run_steps(probe).gradient


class GradientForger:
    """The attacks from the literature, which need no knowledge of the defence."""

    def __init__(self, index: int, oracle: GradientOracle) -> None:
        self._index = index
        self._oracle = oracle
        self._honest_gradients: dict[int, FloatVector] = {}
        self._history: deque[FloatVector] = deque()
        self._mimicked_index: int | None = None
        self._call_count = 0

    def forge(self, attack: faults.Attack, task: StepTask, gradient: FloatVector) -> FloatVector:
        """Return the reported gradient. `gradient` is the true one, at `task.model`."""
        self._call_count += 1
        oracle = self._oracle
        match attack:
            case faults.GradientScale():
                return attack.scale * gradient
            case faults.LabelFlip():
                return attack.scale * oracle.compute_gradient(task, self._index, is_flipped=True)
            case faults.StaleGradient():
                return delay_vector(self._history, gradient, attack.lag_rounds)
            case faults.Alie():
                honest = self._sample_honest_gradients(task)
                forged: FloatVector = honest.mean(axis=0) - attack.scale * honest.std(axis=0)
                return forged
            case faults.Ipm():
                mean: FloatVector = self._sample_honest_gradients(task).mean(axis=0)
                return -attack.scale * mean
            case faults.Mimic():
                return attack.scale * oracle.compute_gradient(task, self._select_outlier(task))
        return gradient

    def _select_outlier(self, task: StepTask) -> int:
        if self._mimicked_index is None:
            self._mimicked_index = max(
                self._oracle.honest_indexes,
                key=lambda i: float(np.linalg.norm(self._oracle.compute_gradient(task, i))),
            )
        return self._mimicked_index

    def _sample_honest_gradients(self, task: StepTask) -> FloatVector:
        indexes = self._oracle.sampled_indexes
        index = indexes[self._call_count % len(indexes)]
        self._honest_gradients[index] = self._oracle.compute_gradient(task, index)
        return np.array(list(self._honest_gradients.values()))


def delay_vector(history: deque[FloatVector], vector: FloatVector, lag_rounds: int) -> FloatVector:
    """Append `vector`, and return the one that was appended `lag_rounds` calls earlier."""
    history.append(vector)
    return history.popleft() if len(history) > lag_rounds else history[0]
