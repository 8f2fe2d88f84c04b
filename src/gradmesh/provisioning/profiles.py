"""What the shard statistics predict about honest gradients, for the clip.

No test on gradients can tell a fraud hotspot from an attacker. The statistics can, because the
operator sees them, and the manifest fixes them before training starts. They are not verified.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.data.distribution import compute_bin_centers
from gradmesh.data.encoding import TIMESTAMP_PERIODS_SECONDS, NumericFeature
from gradmesh.data.frequencies import MIN_FREQUENCY
from gradmesh.data.key_owners import MIN_OWNED_FRACTION
from gradmesh.data.merged_statistics import compute_row_weight, merge_frequencies
from gradmesh.data.profiling import ColumnStatistics
from gradmesh.data.statistics import ShardStatistics
from gradmesh.protocol import Member, TensorProfile
from gradmesh.provisioning.manifest import Manifest
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.learner import MIN_TABLE_ROW_COUNT

# With this many positive rows, a shard's sampling noise is about as long as their mean gradient.
_NOISY_POSITIVE_COUNT = 100
# A model can tell shards apart whose mean features have a larger squared distance than this.
_RIDGE_PENALTY = 0.3
# The bucket for unseen keys counts as having the rows of one among 20 workers.
_UNSEEN_KEY_FREQUENCY = 0.05
# A bucket that two shards share equally counts three times. One with many shards has their mean
# rate. journal/private-keys-of-many-workers.md
_CONFLICT_FACTOR, _MIN_CONFLICT_SHARE = 8, 0.2
# The tensors of the built-in models whose first rows belong to the numeric inputs.
_INPUT_TENSOR_NAMES = ("numeric.weight", "layers.0.weight")
# An input with less variance, such as a rare flag, hardly affects its shard's loss.
_MIN_PRIVATE_VARIANCE = 0.1


class _Features(NamedTuple):
    """A shard's mean and mean square of each column of `Batch.numeric`, and its frequent keys.

    Attributes:
        shares: Its part of all shards' weight in each of those buckets, if that is known.
    """

    means: NDArray[np.float64]
    moments: NDArray[np.float64]
    frequencies: dict[int, float]
    shares: Mapping[int, float] = {}


def add_profiles(
    manifest: Manifest, shards: Sequence[ShardStatistics], layout: ParameterLayout
) -> Manifest:
    indexes = [index for index, shard in enumerate(shards) if shard.row_count]
    features = [_summarize_features(manifest, shards[index]) for index in indexes]
    weights = np.array([manifest.compute_objective_weight(shards[i].row_count) for i in indexes])
    moments = np.array([(f.means, f.moments) for f in features]).T @ weights / weights.sum()
    rounded = tuple((_round_value(mean), _round_value(square)) for mean, square in moments)
    manifest = replace(
        manifest, input_moments=rounded, has_private_inputs=_has_private_inputs(features, weights)
    )
    members = list(manifest.members)
    shares = _compute_bucket_shares(features, weights)
    for index, shard_features, weight in zip(indexes, features, weights.tolist(), strict=True):
        shard_features = shard_features._replace(shares=next(shares))
        members[index] = _describe_member(
            manifest, members[index], shards[index], shard_features, weight
        )
    # These are the residuals of a ridge regression of the label rates on the mean features.
    kernel = _compute_similarities(manifest, features, weights) * weights[:, None] / _RIDGE_PENALTY
    deviations = [members[index].label_deviation for index in indexes]
    residuals = np.linalg.solve(kernel + np.eye(len(indexes)), deviations)
    for index, residual in zip(indexes, residuals.tolist(), strict=True):
        members[index] = replace(members[index], residual_deviation=_round_value(residual))
    return replace(manifest, members=tuple(members), tensors=describe_tensors(manifest, layout))


def describe_added_member(
    manifest: Manifest, member: Member, shard: ShardStatistics, weight: float
) -> Member:
    """Describe a new or replaced shard, which has `weight` in the objective."""
    if not (shard.row_count and manifest.encoding.positive_rate):
        return member
    return _describe_member(manifest, member, shard, _summarize_features(manifest, shard), weight)


def describe_tensors(manifest: Manifest, layout: ParameterLayout) -> tuple[TensorProfile, ...]:
    return tuple(
        replace(_describe_tensor(manifest, tensor), is_sparse=tensor.name in layout.sparse_names)
        for tensor in layout.tensors
    )


def _describe_tensor(manifest: Manifest, tensor: TensorSpec) -> TensorProfile:
    row_count, *others = [size for size in tensor.shape if size != 1] or [1]
    profile = TensorProfile(row_count, math.prod(others), row_count >= MIN_TABLE_ROW_COUNT)
    if manifest.job.model.kind == "external":
        # The program has its own encoding.
        return profile
    if row_count == manifest.encoding.bucket_count > 0:
        profile = replace(profile, is_table=True, frequency=_compute_offset(manifest))
        frequencies = _list_key_frequencies(manifest)
    elif tensor.name in _INPUT_TENSOR_NAMES and not manifest.job.model.factory:
        moments = enumerate(manifest.input_moments)
        frequencies = {row: square for row, (_, square) in moments if not 0.4 < square < 2.5}
    else:
        return profile
    rows = tuple((row, f + _compute_offset(manifest)) for row, f in frequencies.items())
    return replace(profile, row_frequencies=rows)


def _compute_bucket_shares(
    shards: list[_Features], weights: NDArray[np.float64]
) -> Iterator[dict[int, float]]:
    totals: defaultdict[int, float] = defaultdict(float)
    for shard, weight in zip(shards, weights.tolist(), strict=True):
        for bucket, frequency in shard.frequencies.items():
            totals[bucket] += weight * frequency
    for shard, weight in zip(shards, weights.tolist(), strict=True):
        yield {bucket: weight * f / totals[bucket] for bucket, f in shard.frequencies.items()}


def _list_key_frequencies(manifest: Manifest) -> dict[int, float]:
    """All rows of one worker can get keys that no shard had at provisioning."""
    encoding, frequencies = manifest.encoding, dict(manifest.bucket_frequencies)
    offsets = encoding.list_bucket_offsets()
    for feature, offset in zip(encoding.categorical_features, offsets, strict=True):
        if feature.key_digests and feature.hashed_bucket_count == 1:
            bucket = offset + len(feature.key_digests)
            frequencies[bucket] = max(frequencies.get(bucket, 0.0), _UNSEEN_KEY_FREQUENCY)
    return frequencies


def _has_private_inputs(shards: list[_Features], weights: NDArray[np.float64]) -> bool:
    variances = np.array([shard.moments - shard.means**2 for shard in shards])
    is_owned = weights[:, None] * variances >= MIN_OWNED_FRACTION * (weights @ variances)
    return len(shards) > 1 and bool((is_owned & (variances > _MIN_PRIVATE_VARIANCE)).any())


def _round_value(value: float) -> float:
    return float(f"{value:.3g}")


def _compute_offset(manifest: Manifest) -> float:
    """Return the curvature of the regularizer, as a frequency."""
    rate, row_count = manifest.encoding.positive_rate, manifest.encoding.effective_row_count
    return max(manifest.job.model.compute_l2(rate, row_count) / (rate * (1 - rate)), MIN_FREQUENCY)


def _describe_member(
    manifest: Manifest, member: Member, shard: ShardStatistics, features: _Features, weight: float
) -> Member:
    overall, offset = manifest.bucket_frequencies, _compute_offset(manifest)

    def compute_key_energy(frequencies: Mapping[int, float]) -> float:
        return 1 + sum(f * f / (overall.get(key, 0) + offset) for key, f in frequencies.items())

    # Few shards in one bucket, as after a hash collision, pull it toward their different rates.
    contested = {
        key: features.frequencies[key] * math.sqrt(_CONFLICT_FACTOR * share * (1 - share))
        for key, share in features.shares.items()
        if _MIN_CONFLICT_SHARE <= share < 1
    }
    key_energy = compute_key_energy(features.frequencies) + compute_key_energy(contested) - 1
    job_rate = manifest.encoding.positive_rate
    means, moments = np.reshape(manifest.input_moments, (-1, 2)).T
    ratios = [
        1,
        key_energy / compute_key_energy(overall),
        (1 + features.means @ features.means) / (1 + means @ means),
        (1 + features.moments.sum()) / (1 + moments.sum()),
    ]
    row_weight = compute_row_weight([shard], job_rate)
    positive_count = max(shard.positive_rate, job_rate) * shard.row_count / row_weight
    scale = math.sqrt(max(ratios) + _NOISY_POSITIVE_COUNT / positive_count)
    # Row weights can multiply the whole gradient, unless each shard divides them by their mean.
    mean_weight = (
        shard.weight_sum / shard.row_count / manifest.mean_weight if manifest.mean_weight else 1
    )
    return replace(
        member,
        label_deviation=weight * mean_weight * (shard.positive_rate - job_rate),
        residual_deviation=0.0,
        positive_rate=shard.positive_rate,
        gradient_scale=round(max(1, mean_weight) * scale, 2),
        row_weight=_round_value(mean_weight * row_weight),
        max_row_weight=_round_value(mean_weight * max(row_weight, _compute_max_weight(shard))),
    )


def _compute_max_weight(shard: ShardStatistics) -> float:
    """Return the largest weight of a positive row relative to the mean one, or 0 if unknown."""
    if (weights := shard.label_weights) is None:
        return 0.0
    # The root is exact for one dominant row, and `max_positive_weight` is rounded.
    max_weight = min(weights.max_positive_weight, math.sqrt(weights.squared_sums[1]))
    return max_weight * shard.row_count / shard.weight_sum


def _compute_similarities(
    manifest: Manifest, shards: list[_Features], weights: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the inner products of the shards' mean features, each centered and scaled."""
    overall = manifest.bucket_frequencies
    means = np.array([[*s.means, *(s.frequencies.get(key, 0) for key in overall)] for s in shards])
    squares = (square for _, square in manifest.input_moments)
    moments = np.array([*squares, *overall.values()]) + _compute_offset(manifest)
    scaled: NDArray[np.float64] = (means - weights @ means / weights.sum()) / np.sqrt(moments)
    return scaled @ scaled.T


def _summarize_features(manifest: Manifest, shard: ShardStatistics) -> _Features:
    encoding, inputs = manifest.encoding, list[tuple[float, float]]()
    for feature in encoding.numeric_features + encoding.timestamp_features:
        column = shard.columns[feature.name]
        null_fraction = column.null_count / shard.profiled_row_count
        if isinstance(feature, NumericFeature):
            inputs.append(_summarize_column(column, feature, encoding.clip_limit or math.inf))
        else:
            inputs += [(0.0, (1 - null_fraction) / 2)] * 2 * len(TIMESTAMP_PERIODS_SECONDS)
        inputs += [(null_fraction, null_fraction)] * feature.has_null_indicator
    means, moments = np.reshape(inputs, (-1, 2)).T
    return _Features(means, moments, merge_frequencies([shard], manifest.job.data, encoding))


def _summarize_column(
    column: ColumnStatistics, feature: NumericFeature, limit: float
) -> tuple[float, float]:
    """Return the mean and the mean square of the encoded values."""
    distribution = column.distribution
    if feature.asinh_scale is None:
        values = distribution.mean + math.sqrt(distribution.variance) * np.array([-1, 1])
        counts = [distribution.weight / 2] * 2
    else:
        values = np.arcsinh(compute_bin_centers(distribution) / feature.asinh_scale)
        counts = list(distribution.histogram.values())
    encoded = ((values - feature.center) / feature.scale).clip(-limit, limit)
    encoded, counts = np.append(encoded, feature.null_value), [*counts, column.null_count]
    fractions = np.array(counts) / (sum(counts) or 1)
    return float(fractions @ encoded), float(fractions @ encoded**2)
