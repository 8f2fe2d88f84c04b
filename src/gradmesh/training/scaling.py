"""The units in which gradients enter the tracker.

A bias `b` on a parameter with curvature `h` raises the loss by `b**2 / (2 * h)`, and the curvature
of a bucket's parameters is proportional to the bucket's frequency. Dividing each gradient by the
root of that frequency makes a norm measure harm, so the influence limits hold for rare keys too.
All workers use the same factors, and tracking is linear, so the objective does not change.
"""

import math
from collections.abc import Collection, Mapping

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.gossip.steps import LocalSolver, StepResult, StepTask
from gradmesh.training.config import ModelConfig
from gradmesh.training.layout import ParameterLayout

# The manifest lists no bucket below this frequency. Stored trackers depend on it.
_MIN_OFFSET = 1 / 1024
# Up to this size, one pass with a stored vector of factors is faster than indexing the rows.
_MAX_STORED_FACTOR_COUNT = 2**18


class GradientScaler:
    """Converts between the model's units and the tracker's, in place.

    `tables` names the tensors with one row for each bucket. The others have the frequency 1.
    `offset` is the curvature of the regularizer, as a frequency.
    """

    def __init__(
        self,
        layout: ParameterLayout,
        tables: Collection[str],
        frequencies: Mapping[int, float],
        offset: float,
    ) -> None:
        self._layout = layout
        self._tables = tables
        table_size = sum(math.prod(t.shape) for t in layout.tensors if t.name in self._tables)
        # The larger part of the model has the factor 1, which needs no pass over its values.
        unit_frequency = 0.0 if 2 * table_size > layout.parameter_count else 1.0
        curvatures = np.array([1.0, 0.0, *frequencies.values()]) + offset
        factors = np.sqrt((unit_frequency + offset) / curvatures)
        self._dense_factor, self._rare_factor = factors[:2].tolist()
        self._rows = np.array(list(frequencies), np.intp)
        self._row_factors = (factors[2:, None] / self._rare_factor).astype(np.float32)
        self._stored_factors: FloatVector | None = None
        if layout.parameter_count <= _MAX_STORED_FACTOR_COUNT:
            stored_factors = np.ones(layout.parameter_count, np.float32)
            self.scale_gradient(stored_factors)
            self._stored_factors = stored_factors

    def scale_gradient(self, vector: FloatVector) -> None:
        self._apply_factors(np.multiply, vector)

    def unscale_gradient(self, vector: FloatVector) -> None:
        self._apply_factors(np.divide, vector)

    def _apply_factors(self, operation: np.ufunc, vector: FloatVector) -> None:
        if self._stored_factors is not None:
            operation(vector, self._stored_factors, out=vector)
            return
        for name, tensor in self._layout.split_vector(vector).items():
            factor = self._rare_factor if name in self._tables else self._dense_factor
            if factor != 1:
                operation(tensor, factor, out=tensor)
            if name in self._tables:
                table = tensor.reshape(len(tensor), -1)
                table[self._rows] = operation(table[self._rows], self._row_factors)


def create_scaler(
    config: ModelConfig,
    layout: ParameterLayout,
    encoding: FeatureEncoding,
    frequencies: Mapping[int, float],
) -> GradientScaler | None:
    """Return None if the tracker has the model's units."""
    tables = {t.name for t in layout.tensors if t.shape[:1] == (encoding.bucket_count,)}
    if not (tables and frequencies):
        return None
    rate = encoding.positive_rate
    offset = config.compute_l2(rate, encoding.effective_row_count) / (rate * (1 - rate))
    return GradientScaler(layout, tables, frequencies, max(offset, _MIN_OFFSET))


class ScaledSolver:
    """A `LocalSolver` whose corrections and gradients are in the tracker's units."""

    def __init__(self, solver: LocalSolver, scaler: GradientScaler) -> None:
        self._solver = solver
        self._scaler = scaler

    def run_steps(self, task: StepTask) -> StepResult:
        self._scaler.unscale_gradient(task.correction)
        result = self._solver.run_steps(task)
        self._scaler.scale_gradient(result.gradient)
        return result

    def restore_state(self, solver_state: bytes) -> None:
        self._solver.restore_state(solver_state)
