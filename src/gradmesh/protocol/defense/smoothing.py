"""Workers push a moving average of their gradients, and the roots invert it.

The average has less noise, so the clip's radius is smaller. After the inversion, the optimizer gets
the mean of the latest gradients, as it does without the defence.
"""

import struct
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.buffers import allocate_like
from gradmesh.kernels.matrices import blend_vectors
from gradmesh.protocol.defense.sparsity import iterate_unused_blocks
from gradmesh.protocol.learning import BlockShapes
from gradmesh.protocol.settings import ProtocolSettings

# The average covers at most this fraction of the remaining rounds.
_HORIZON_FRACTION = 0.25
# Below this, a change of the horizon would multiply a value that is carried to the next round.
_MIN_CARRY_HORIZON = 2
# The item size and the length of the mean in a root's state.
_STATE_HEADER = struct.Struct("<QQ")


def compute_horizon(settings: ProtocolSettings, position: int) -> float:
    """Return the number of rounds that a total at `position` averages over."""
    limit = _HORIZON_FRACTION * (settings.rounds - position)
    return max(1.0, min(limit, 1 / (1 - settings.tracking.smoothing)))


class _Average(NamedTuple):
    values: FloatVector
    step_count: float


class GradientSmoother:
    """Averages over a number of minibatches, so a slow worker's total is no noisier than others."""

    def __init__(self, exact_indexes: NDArray[np.intp]) -> None:
        self._exact_indexes = exact_indexes
        self._step_index = -1
        self._applied: _Average | None = None
        self._latest: _Average | None = None

    def restore_average(self, values: FloatVector, step_count: float) -> None:
        """Set the average that the next gradient continues."""
        self._step_index, self._latest = -1, _Average(values, step_count)

    def smooth_gradient(
        self,
        values: FloatVector,
        steps: range,
        max_step_count: float,
        advances_position: bool = True,
    ) -> float:
        """Replace `values`, which it keeps, with the average, and return its minibatch count.

        A gradient at the previous data position replaces the previous one, if that one was to
        advance the position.
        """
        if steps.start != self._step_index:
            self._step_index, self._applied = steps.start, self._latest
        if not advances_position:
            self._step_index = -1
        step_count = float(len(steps))
        if self._applied and max_step_count > step_count:
            step_count = min(max_step_count, self._applied.step_count + step_count)
            exact_values = values[self._exact_indexes]
            blend_vectors(values, self._applied.values, values, len(steps) / step_count)
            values[self._exact_indexes] = exact_values
        self._latest = _Average(values, step_count)
        return step_count


class SmoothingInverter:
    """Holds the mean of the previous round's totals, while its worker is a root."""

    def __init__(self) -> None:
        self.previous: FloatVector | None = None

    def invert_mean(
        self, mean: FloatVector, horizon: float, exact_indexes: NDArray[np.intp]
    ) -> FloatVector:
        """Return a new vector, and keep `mean`."""
        previous, self.previous = mean if self.previous is None else self.previous, mean
        gradient = allocate_like(mean)
        blend_vectors(gradient, previous, mean, horizon)
        gradient[exact_indexes] = mean[exact_indexes]
        return gradient

    def clear_unused_blocks(
        self, gradient: FloatVector, horizon: float, mask: bytes, shapes: BlockShapes
    ) -> None:
        """Zero the blocks in `mask` of the result of `invert_mean`, and add them to the next one.

        A slow worker's average has another rate, so a part of its gradient arrives in later rounds.
        """
        assert self.previous is not None
        for is_unused, views in iterate_unused_blocks(mask, shapes, gradient, self.previous):
            blocks, previous = views
            if horizon >= _MIN_CARRY_HORIZON:
                previous[is_unused] -= blocks[is_unused] / (horizon - 1)
            blocks[is_unused] = 0

    def join_state(self, optimizer_state: Buffer | None) -> Buffer | None:
        """Return the state for the next term's roots, whose first round needs the mean too."""
        if self.previous is None and optimizer_state is None:
            return None
        mean = np.zeros(0) if self.previous is None else self.previous
        header = _STATE_HEADER.pack(mean.itemsize, len(mean))
        return b"".join([header, mean.data, optimizer_state or b""])


def split_state(state: Buffer | None) -> tuple[FloatVector | None, Buffer | None]:
    """Return the mean and the optimizer's state. A malformed `state` has neither."""
    view = memoryview(state or b"")
    try:
        item_bytes, size = _STATE_HEADER.unpack_from(view)
        mean = np.frombuffer(view, f"<f{item_bytes}", size, _STATE_HEADER.size)
    except (struct.error, TypeError, ValueError, OverflowError):
        return None, None
    return mean.copy() if size else None, view[_STATE_HEADER.size + mean.nbytes :] or None
