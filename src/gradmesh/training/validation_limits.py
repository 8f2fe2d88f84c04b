"""How many rows a job validates on, and which rise of their loss is significant.

journal/early-stopping-evidence.md has the measurements.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.factory import create_example_batch
from gradmesh.training.trainer import LossProvider, Trainer

_RARE_LABEL_ROW_COUNT = 100
_MIN_SAMPLE_ROW_COUNT = 1 << 16
_MAX_SAMPLE_ROW_COUNT = 1 << 21
# A model's summed log loss beats the true model's by this with a probability below exp(-4).
_MIN_LOG_LIKELIHOOD_RATIO = 4.0
# A convex job's last model is the objective's optimum, so it takes evidence that also holds for
# the best of 100 models.
_CONVEX_LOG_LIKELIHOOD_RATIO = 8.0
# On few rows a model can overfit by more than they prove. This is a part of the label entropy.
_MAX_TOLERANCE = 0.01


class ShardSummary(NamedTuple):
    weight: float
    row_count: int
    positive_rate: float
    row_weight: float = 1.0


def count_sample_rows(shards: Sequence[ShardSummary], fraction: float) -> int:
    """A worker validates on about `fraction` of its rows, or of this many if it has more."""
    weights = [shard.weight for shard in shards]
    squares = (shard.weight * shard.weight * shard.row_weight for shard in shards)
    worker_count = math.fsum(weights) ** 2 / math.fsum(squares)
    rate = _compute_positive_rate(shards)
    rare_rate = fraction * min(rate, 1 - rate) * worker_count
    row_count = _RARE_LABEL_ROW_COUNT / rare_rate if rare_rate > 0 else 0
    return int(min(max(row_count, _MIN_SAMPLE_ROW_COUNT), _MAX_SAMPLE_ROW_COUNT))


def compute_loss_tolerance(
    shards: Sequence[ShardSummary],
    fraction: float,
    *,
    is_convex: bool,
    parameters_per_row: float = 0.0,
) -> float:
    """Return the rise of the weighted sum of validation losses that chance can explain."""
    sample_row_count = count_sample_rows(shards, fraction)
    variances = [shard.weight * shard.positive_rate * (1 - shard.positive_rate) for shard in shards]
    # The weight of one validation row, averaged by each shard's part of the label variance.
    row_weight = math.fsum(
        variance * shard.weight * shard.row_weight / row_count
        for shard, variance in zip(shards, variances, strict=True)
        if (row_count := int(fraction * min(shard.row_count, sample_row_count)))
    ) / (math.fsum(variances) or 1.0)
    tolerance = row_weight * (
        _CONVEX_LOG_LIKELIHOOD_RATIO if is_convex else _MIN_LOG_LIKELIHOOD_RATIO
    )
    rate = _compute_positive_rate(shards)
    max_tolerance = _MAX_TOLERANCE * (-rate * math.log(rate) - (1 - rate) * math.log1p(-rate))
    # A convex model overfits by about half of its parameters for each row, as in the AIC.
    if not is_convex or parameters_per_row / 2 > max_tolerance:
        tolerance = min(tolerance, max_tolerance * sum(shard.weight for shard in shards))
    # Co-signers must agree on it, and the last bit of a logarithm depends on the C library.
    return float(f"{tolerance:.3g}")


def measure_loss_scale(trainer: Trainer, encoding: FeatureEncoding) -> float:
    """Return the ratio of the trainer's validation loss to the log loss, as a class weight sets."""
    if not isinstance(trainer, LossProvider):
        return 1.0
    batch = create_example_batch(encoding)
    batch.labels[1] = 1
    parameters = trainer.create_parameters(0)
    with np.errstate(all="ignore"):
        log_loss = -np.log(np.abs(1 - batch.labels - trainer.predict(parameters, batch))).mean()
        scale = float(trainer.compute_loss(parameters, batch) / log_loss)
    return float(f"{scale:.3g}") if 0 <= scale < math.inf else 1.0


def _compute_positive_rate(shards: Sequence[ShardSummary]) -> float:
    weighted_rates = (shard.weight * shard.positive_rate for shard in shards)
    return math.fsum(weighted_rates) / math.fsum(shard.weight for shard in shards)
