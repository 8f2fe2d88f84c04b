"""The default of `model.l2`: see early-stopping.md and default-penalty.md in journal/."""

import math
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_example_batch
from gradmesh.training.learner import LearnerProvider
from gradmesh.training.trainer import Trainer

# The reciprocal variance of a Gaussian prior on each weight.
_PRIOR_PRECISION = 8.0
# A rare label's keys have few positives and large effects. A logistic model then needs only this
# precision for each column of many buckets, up to this rate of the rarer label.
_RARE_LABEL_PRECISION, _RARE_LABEL_RATE, _MIN_LARGE_BUCKET_COUNT = 2.0, 0.003, 256
# An endlessly trained network memorizes rare keys, unless `l2` is near the standard error of the
# mean label. This is the factor on that: journal/continuous-jobs.md compares values.
_NOISE_FACTOR = 0.6
# Keys that outnumber the rows of the rarer label need this precision for each root of a bucket.
_BUCKET_FACTOR = 0.2
# That penalty would keep a young job from learning rare keys. So its precision rises by at least
# this times the square of the epochs, and for at most so many epochs.
_WARMUP_PRECISION, _MAX_WARMUP_EPOCH_COUNT = 3.5, 7
# A sigmoid has a quarter of the slope of a ReLU or tanh, so its layers need larger weights.
_SIGMOID_FACTOR = 1 / 8


def resolve_l2(
    model: ModelConfig,
    training: TrainingConfig,
    given_keys: Collection[str],
    trainer: Trainer,
    encoding: FeatureEncoding,
    row_counts: Sequence[int],
) -> tuple[ModelConfig, TrainingConfig]:
    """Set a penalty that grows with the epochs, unless validation limits the overfitting.

    A custom `Trainer` chooses its own. So does a PyTorch module, except with early stopping or
    in a continuous job.
    """
    has_own_end = not (training.early_stopping or training.is_continuous)
    has_default = isinstance(trainer, LearnerProvider) and not has_own_end
    if model.l2 is not None or (model.factory and not has_default):
        return model, training
    row_count, rate, epoch_count = encoding.effective_row_count, encoding.positive_rate, 1.0
    built_in = replace(model, kind="mlp") if model.factory else model
    max_l2 = built_in.compute_l2(rate, row_count)
    round_row_count = len(row_counts) * training.min_local_steps * training.batch_size
    if not training.early_stopping:
        epoch_count = max(1.0, training.horizon_rounds * round_row_count / row_count)
    precision = _PRIOR_PRECISION * epoch_count**0.5
    if built_in.kind == "logistic":
        precision = min(precision, _compute_rare_label_precision(encoding))
        return replace(model, l2=min(max_l2, precision / row_count)), training
    if training.is_continuous:
        noise = _NOISE_FACTOR * (rate * (1 - rate) * row_count) ** 0.5
        precision = max(precision, noise, _BUCKET_FACTOR * encoding.bucket_count**0.5)
    l2 = min(max_l2, precision / row_count)
    # An initial model has learned its keys, and may have had epochs of these rows.
    if training.is_continuous and "l2_warmup_rounds" not in given_keys and not model.initial:
        epoch_count = min((l2 * row_count / _WARMUP_PRECISION) ** 0.5, _MAX_WARMUP_EPOCH_COUNT)
        # Weighted rows can stand for more rows than an epoch reads.
        round_count = round(epoch_count * min(row_count, sum(row_counts)) / round_row_count)
        training = replace(training, l2_warmup_rounds=round_count)
    has_sigmoid_layer = getattr(trainer, "has_sigmoid_layer", None)
    if has_sigmoid_layer and has_sigmoid_layer(create_example_batch(encoding)):
        l2 *= _SIGMOID_FACTOR
    return replace(model, l2=l2), training


def _compute_rare_label_precision(encoding: FeatureEncoding) -> float:
    """The noise that keys without an effect can add grows with the rate and with their columns."""
    features, rate = encoding.categorical_features, encoding.positive_rate
    column_count = sum(feature.bucket_count >= _MIN_LARGE_BUCKET_COUNT for feature in features)
    rate_factor = math.sqrt(max(1, min(rate, 1 - rate) / _RARE_LABEL_RATE))
    return _RARE_LABEL_PRECISION * max(1, column_count) * rate_factor
