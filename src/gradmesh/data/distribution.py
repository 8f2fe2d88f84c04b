"""A mergeable summary of a numeric column, and the scaling that follows from it."""

from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from gradmesh.data.encoding import NumericFeature

_BINS_PER_OCTAVE = 4
# Bin 0 holds zeros and magnitudes below the range of a 32-bit float.
_MIN_EXPONENT = -127
# The kurtosis is 3 for a normal distribution, 9 for an exponential, 114 for a standard log-normal.
_HEAVY_TAIL_KURTOSIS = 15.0
# The histogram cannot resolve a column whose deviation is a smaller fraction of its mean.
_MIN_RELATIVE_DEVIATION = 0.25
_ROUNDING_ERROR = 1e-13


class Distribution(msgspec.Struct, frozen=True, omit_defaults=True):
    """The non-null values of a column.

    Attributes:
        weight: The number of values, or their total weight after a weighted merge.
        histogram: Weight by bin. A bin's sign is its values' sign, and its magnitude is linear in
            their logarithm, so that all sites have the same bins without knowing the scale.
    """

    weight: float = 0.0
    mean: float = 0.0
    variance: float = 0.0
    histogram: dict[int, float] = {}


def summarize_numbers(numbers: NDArray[np.float64]) -> Distribution:
    """Return the distribution of the `numbers` that are not NaN."""
    numbers = numbers[~np.isnan(numbers)]
    if len(numbers) == 0:
        return Distribution()
    exponents = np.log2(np.maximum(np.abs(numbers), 2.0**_MIN_EXPONENT)) - _MIN_EXPONENT
    bins = np.copysign(np.rint(exponents * _BINS_PER_OCTAVE), numbers).astype(np.int64)
    first_bin = int(bins.min())
    counts = np.bincount(bins - first_bin)
    histogram = {int(index) + first_bin: float(counts[index]) for index in np.flatnonzero(counts)}
    return Distribution(float(len(numbers)), float(numbers.mean()), float(numbers.var()), histogram)


def merge_distributions(parts: Sequence[Distribution], factors: Sequence[float]) -> Distribution:
    """Return the mixture of `parts`, with the weight of each multiplied by its factor."""
    weights = np.array([part.weight for part in parts]) * factors
    if not weights.any():
        return Distribution()
    mean, variance_of_means = _compute_moments(np.array([part.mean for part in parts]), weights)
    mean_variance = float(np.average([part.variance for part in parts], weights=weights))
    histogram: dict[int, float] = Counter()  # type: ignore[assignment]
    for part, factor in zip(parts, factors, strict=True):
        for index, weight in part.histogram.items():
            histogram[index] += weight * factor
    variance = mean_variance + variance_of_means
    # A constant stays constant if some files store it as a 32-bit float.
    if mean_variance <= (_ROUNDING_ERROR * mean) ** 2 and _differ_by_precision(parts):
        variance = mean_variance
    return Distribution(float(weights.sum()), mean, variance, dict(sorted(histogram.items())))


def compute_bin_centers(distribution: Distribution) -> NDArray[np.float64]:
    """Return the value that each bin of the histogram stands for."""
    bins = np.array(list(distribution.histogram), np.float64)
    return np.sign(bins) * 2.0 ** (np.abs(bins) / _BINS_PER_OCTAVE + _MIN_EXPONENT)


def round_to_bins(distribution: Distribution) -> Distribution:
    """Return `distribution` with the mean and the variance that its histogram implies."""
    weights = np.array(list(distribution.histogram.values()))
    mean, variance = _compute_moments(compute_bin_centers(distribution), weights)
    return msgspec.structs.replace(distribution, mean=mean, variance=variance)


def fit_scaling(feature: NumericFeature, distribution: Distribution) -> NumericFeature:
    """Return `feature` with a transform that gives `distribution` mean 0 and variance 1."""
    center, scale, asinh_scale = distribution.mean, distribution.variance**0.5, None
    if scale <= _ROUNDING_ERROR * abs(center):
        return msgspec.structs.replace(feature, center=center, scale=max(abs(center), 1.0))
    values = compute_bin_centers(distribution)
    weights = np.array(list(distribution.histogram.values()))
    if scale > _MIN_RELATIVE_DEVIATION * abs(center) and _is_heavy_tailed(values, weights):
        asinh_scale = _choose_asinh_scale(values, weights)
        center, variance = _compute_moments(np.arcsinh(values / asinh_scale), weights)
        # The center is only as exact as a bin, so a smaller scale could clip all ordinary values.
        widths = np.log(2) / _BINS_PER_OCTAVE * values / np.hypot(values, asinh_scale)
        scale = max(variance, float(np.average(widths**2, weights=weights)) / 12) ** 0.5
    return msgspec.structs.replace(feature, center=center, scale=scale, asinh_scale=asinh_scale)


def _differ_by_precision(parts: Sequence[Distribution]) -> bool:
    """Return whether the means of `parts` are one fraction, at 32 or 64 bits of precision."""
    means = np.array([part.mean for part in parts if part.weight])
    return bool((means % 1).any() and np.ptp(means.astype(np.float32)) == 0)


def _compute_moments(
    values: NDArray[np.float64], weights: NDArray[np.float64]
) -> tuple[float, float]:
    mean = float(np.average(values, weights=weights))
    return mean, float(np.average((values - mean) ** 2, weights=weights))


def _is_heavy_tailed(values: NDArray[np.float64], weights: NDArray[np.float64]) -> bool:
    mean, variance = _compute_moments(values, weights)
    fourth_moment = float(np.average((values - mean) ** 4, weights=weights))
    # A rare flag has a high kurtosis, but no transform changes the shape of two values.
    return len(values) > 2 and fourth_moment > _HEAVY_TAIL_KURTOSIS * variance**2


def _choose_asinh_scale(values: NDArray[np.float64], weights: NDArray[np.float64]) -> float:
    """Make the transform logarithmic for most amounts, but linear around a signed column's zero."""
    is_signed = min(weights[values < 0].sum(), weights[values > 0].sum()) > 0.1 * weights.sum()
    is_nonzero = values != 0
    return float(
        np.quantile(
            np.abs(values[is_nonzero]),
            0.5 if is_signed else 0.05,
            weights=weights[is_nonzero],
            method="inverted_cdf",
        )
    )
