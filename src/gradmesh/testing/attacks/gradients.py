"""The gradients that attackers report in place of their own."""

import dataclasses
from collections import deque
from collections.abc import Callable, Sequence

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol.steps import LocalSolver, StepTask
from gradmesh.testing import faults

# Called with a worker index and whether its labels are flipped. Attackers can read every shard.
SolverFactory = Callable[[int, bool], LocalSolver]

_SAMPLED_WORKER_COUNT = 12


class GradientForger:
    def __init__(
        self, index: int, honest_indexes: Sequence[int], create_solver: SolverFactory
    ) -> None:
        stride = max(1, len(honest_indexes) // _SAMPLED_WORKER_COUNT)
        self._index = index
        self._sampled_indexes = honest_indexes[::stride]
        self._create_solver = create_solver
        self._solvers: dict[tuple[int, bool], LocalSolver] = {}
        self._honest_gradients: dict[int, FloatVector] = {}
        self._history: deque[FloatVector] = deque()
        self._call_count = 0

    def forge(self, attack: faults.Attack, task: StepTask, gradient: FloatVector) -> FloatVector:
        """Return the reported gradient. `gradient` is the true one, at `task.model`."""
        self._call_count += 1
        match attack:
            case faults.GradientScale():
                return attack.scale * gradient
            case faults.LabelFlip():
                return attack.scale * self.compute_gradient(task, self._index, is_flipped=True)
            case faults.StaleGradient():
                self._history.append(gradient)
                is_full = len(self._history) > attack.lag_rounds
                return self._history.popleft() if is_full else self._history[0]
            case faults.Alie():
                honest = self._sample_honest_gradients(task)
                forged: FloatVector = honest.mean(axis=0) - attack.scale * honest.std(axis=0)
                return forged
            case faults.Ipm():
                mean: FloatVector = self._sample_honest_gradients(task).mean(axis=0)
                return -attack.scale * mean
            case faults.Mimic():
                return attack.scale * self.compute_gradient(task, self._sampled_indexes[0])
        return gradient

    def compute_gradient(
        self, task: StepTask, index: int, *, is_flipped: bool = False
    ) -> FloatVector:
        if (index, is_flipped) not in self._solvers:
            self._solvers[index, is_flipped] = self._create_solver(index, is_flipped)
        # The learning rate is zero far beyond the schedule, so the steps stay at `task.model`.
        probe = dataclasses.replace(task, model=task.model.copy(), schedule_round=2**30)
        return self._solvers[index, is_flipped].run_steps(probe).gradient

    def _sample_honest_gradients(self, task: StepTask) -> FloatVector:
        index = self._sampled_indexes[self._call_count % len(self._sampled_indexes)]
        self._honest_gradients[index] = self.compute_gradient(task, index)
        return np.array(list(self._honest_gradients.values()))
