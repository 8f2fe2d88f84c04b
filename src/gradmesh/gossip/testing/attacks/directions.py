"""The directions in which attackers push. Colluders derive the same one without messages."""

import dataclasses
from functools import cached_property

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.gossip.steps import StepTask
from gradmesh.gossip.testing.attacks.gradients import GradientOracle
from gradmesh.kernels.vectors import PROJECTION_SIZE, summarize_vector
from gradmesh.simulation import faults

# The curvature that the direction "low_curvature" selects, as a quantile over the parameters.
_CURVATURE_QUANTILE = 0.5


class DirectionSelector:
    def __init__(self, index: int, oracle: GradientOracle, seed: int, size: int) -> None:
        self._index = index
        self._oracle = oracle
        self._random_direction = np.random.default_rng(seed).normal(size=size)
        self._curvatures: FloatVector | None = None

    def select_direction(self, attack: faults.Attack, task: StepTask) -> FloatVector:
        """Return a unit vector, or zero if the null space is empty."""
        direction: FloatVector = self._random_direction
        if attack.direction == "model":
            direction = task.model + 1e-9 * direction
        elif attack.direction == "flip":
            direction = self.compute_flipped_direction(task)
        elif attack.direction != "random":
            # At curvature `h`, a bias `b` costs `b**2 * h / (h + l2)**2`.
            curvatures = self._get_curvatures(task)
            exponent = 1.0 if attack.direction == "low_curvature" else 0.5
            direction = np.sign(direction) * np.sqrt(curvatures) / (curvatures + 1) ** exponent
        if attack.in_null_space:
            direction = self.replace_projection(direction, 0.0)
        return normalize_vector(direction)

    def compute_flipped_direction(self, task: StepTask) -> FloatVector:
        """Return the direction of a label shift, in which honest gradients vary the most."""
        return normalize_vector(self._oracle.compute_gradient(task, self._index, is_flipped=True))

    def _get_curvatures(self, task: StepTask) -> FloatVector:
        """The variance of a parameter's gradient is proportional to its curvature."""
        if self._curvatures is None:
            probe, oracle = dataclasses.replace(task, step_index=0), self._oracle
            gradients = [oracle.compute_gradient(probe, i) for i in oracle.sampled_indexes]
            variances = np.var(gradients, axis=0, dtype=np.float64)
            used = variances[variances > 1e-12 * variances.max()]
            self._curvatures = variances / np.quantile(used, _CURVATURE_QUANTILE)
        return self._curvatures

    def replace_projection(self, vector: FloatVector, target: FloatVector | float) -> FloatVector:
        """Return the vector closest to `vector` whose projection is `target`."""
        lanes = np.arange(len(vector)) % PROJECTION_SIZE
        projection = summarize_vector(vector).projection - target
        residual: FloatVector = vector - self._signs * projection[lanes] / np.bincount(lanes)[lanes]
        return residual

    @cached_property
    def _signs(self) -> FloatVector:
        """The sign with which each parameter enters the projection."""
        size = len(self._random_direction)
        groups = np.arange(size) // PROJECTION_SIZE
        indicators = ((groups == group).astype(np.float64) for group in range(groups[-1] + 1))
        return np.concatenate([summarize_vector(vector).projection for vector in indicators])[:size]


def normalize_vector(vector: FloatVector) -> FloatVector:
    return vector / max(float(np.linalg.norm(vector)), 1e-30)
