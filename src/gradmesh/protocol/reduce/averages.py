"""The moving average that a parent keeps of what it has applied of each child's pushes.

It only selects the clip factor. Noise cancels in it and a bias does not, so the radius can be much
smaller than one push. It is kept of folds, whose size does not grow with the rows of a tensor.
"""

import operator
from collections.abc import Sequence

import numpy as np

from gradmesh.kernels.folds import Doubles
from gradmesh.protocol.reduce.blocks import decode_mean, encode_vector
from gradmesh.protocol.reduce.metric import Folds
from gradmesh.protocol.wire.pushes import Average

# With 8, the scaled rows of a table leave too few bits for the other values of their block.
_BITS = 16


class AverageUpdate:
    """One round's update of the averages of all inputs.

    Attributes:
        rates: The weight of each push in its average.
        losses: The next averages of the training losses.
        decayed: The next averages if nothing of the pushes is applied.
    """

    def __init__(
        self,
        averages: Sequence[Average | None],
        pushes: Folds,
        weights: Doubles,
        losses: Doubles,
        min_rate: float,
    ) -> None:
        self._weights = weights.tolist()
        self._counts = [1 + (average.push_count if average else 0) for average in averages]
        # The first push is its own average, so a child gains nothing by changing its parent.
        self.rates = rates = np.maximum(1 / np.array(self._counts), min_rate)
        self._increments, self.losses = pushes.scale_rows(rates), rates * losses
        previous, decays = Folds(*map(np.zeros_like, pushes)), 1 - rates
        for row, average in enumerate(averages):
            if average:
                size = previous.values.shape[1]
                previous.values[row] = decode_mean(average.vector, 1, size, np.float32)
                previous.growths[row] = average.growth
                previous.min_energies[row] = average.min_energies
                self.losses[row] += decays[row] * average.loss
                # The radius of a sum falls when it loses workers.
                decays[row] *= min(1, self._weights[row] / average.weight)
        self.decayed = previous.scale_rows(decays)

    def add_pushes(self, factors: Doubles) -> Folds:
        """Return the next averages if each push is multiplied by its factor."""
        return Folds(*map(operator.add, self.decayed, self._increments.scale_rows(factors)))

    def encode_averages(self, factors: Doubles) -> list[Average]:
        values, growths, min_energies = self.add_pushes(factors)
        vectors = [encode_vector(row, _BITS) for row in values]
        columns = self.losses.tolist(), vectors, growths.tolist(), map(tuple, min_energies.tolist())
        return list(map(Average, self._counts, self._weights, *columns))
