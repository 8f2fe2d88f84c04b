"""Finds the stored rows that equal a minibatch's rows, up to a conversion to float32."""

import numpy as np
from numpy.typing import NDArray

from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding

# The conversion of the raw value and both encodings each err by up to 2**-24.
_RELATIVE_TOLERANCE = 2.0**-22


class RowIndex:
    """Sorts `rows` by a random projection, in which nearly equal rows are adjacent.

    Args:
        encoding: That of the rows. None means that their values are not standardized.
    """

    def __init__(self, rows: Batch, encoding: FeatureEncoding | None) -> None:
        self._rows = rows
        self._offsets = np.zeros(rows.numeric.shape[1])
        column = 0
        for feature in encoding.numeric_features if encoding else ():
            # Centering makes a value smaller, but not its rounding error.
            magnitude = abs(feature.center) if feature.asinh_scale is None else 1.0
            self._offsets[column] = magnitude / feature.scale
            column += 1 + feature.has_null_indicator
        generator = np.random.default_rng(0)
        magnitudes = np.abs(rows.numeric).max(axis=0) + self._offsets
        magnitudes[magnitudes == 0] = 1
        self._numeric_weights = generator.random(len(magnitudes)) / magnitudes
        self._key_weights = generator.random(rows.categorical.shape[1])
        self._radius = _RELATIVE_TOLERANCE * (1 + self._numeric_weights @ magnitudes)
        projections = self._project_rows(rows)
        self._order = projections.argsort()
        self._projections = projections[self._order]

    def find_matches(self, batch: Batch) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return the index in `batch` and that in `rows` of each pair of equal rows."""
        projections, rows = self._project_rows(batch), self._rows
        starts = self._projections.searchsorted(projections - self._radius)
        counts = self._projections.searchsorted(projections + self._radius) - starts
        indexes = np.arange(len(counts)).repeat(counts)
        stored = self._order[(starts + counts - counts.cumsum())[indexes] + np.arange(len(indexes))]
        expected = rows.numeric[stored]
        tolerances = _RELATIVE_TOLERANCE * (np.abs(expected) + self._offsets)
        is_equal = (np.abs(batch.numeric[indexes] - expected) <= tolerances).all(axis=1)
        is_equal &= (batch.categorical[indexes] == rows.categorical[stored]).all(axis=1)
        is_equal &= batch.labels[indexes] == rows.labels[stored]
        return indexes[is_equal], stored[is_equal]

    def _project_rows(self, rows: Batch) -> NDArray[np.float64]:
        keys = rows.categorical @ self._key_weights
        return np.asarray(rows.numeric @ self._numeric_weights + keys + rows.labels)
