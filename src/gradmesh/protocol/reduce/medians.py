"""The weighted median, on which every radius and every scale of the clip rests."""

import math
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

# Exceeds the squared length of any share, in fixed-point units.
MAX_MEDIAN = 1e60

Doubles = NDArray[np.float64]
_Median = Annotated[float, Meta(ge=0, le=MAX_MEDIAN)]


class WorkerMedians(Struct, frozen=True, array_like=True):
    """Describes the push of a typical worker of weight 1, in one sum or in the whole job.

    Attributes:
        energies: Its squared length in each band of the clip's norm.
        unexplained_fraction: The fraction of its norm that its label rate does not explain,
            divided by the smallest `gradient_scale` in its group.
        growth: The magnitude of its product with the model.
        loss: Its training loss, or `MAX_MEDIAN` if that is unknown.
    """

    energies: tuple[_Median, ...]
    unexplained_fraction: _Median
    growth: _Median
    loss: _Median

    def compute_length(self) -> float:
        """Return the Euclidean length to which the radius of a typical worker is proportional."""
        return self.unexplained_fraction * math.sqrt(math.fsum(self.energies))


def compute_medians(values: Doubles, votes: Doubles) -> Doubles:
    """Return the lower weighted median of each row. `votes` has one row, or one for each."""
    order, rows = values.argsort(kind="stable"), np.arange(len(values))
    sums = (votes[order] if votes.ndim == 1 else votes[rows[:, None], order]).cumsum(axis=1)
    medians: Doubles = values[rows, order[rows, (2 * sums >= sums[:, -1:]).argmax(axis=1)]]
    return medians
