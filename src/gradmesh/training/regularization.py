"""The default of `model.l2`. journal/early-stopping.md has the measurements."""

from collections.abc import Collection

from msgspec.structs import replace

from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.learner import LearnerProvider
from gradmesh.training.trainer import Trainer

# The reciprocal variance of a Gaussian prior on each weight.
_PRIOR_PRECISION = 8.0
# An endlessly trained network memorizes rare keys, unless `l2` is near the standard error of the
# mean label. This is the factor on that: journal/continuous-jobs.md compares values.
_NOISE_FACTOR = 0.6
# That penalty would keep a young job from learning rare keys, so it is reached only after this.
_WARMUP_EPOCH_COUNT = 7


def resolve_l2(
    model: ModelConfig,
    training: TrainingConfig,
    given_keys: Collection[str],
    trainer: Trainer,
    encoding: FeatureEncoding,
    worker_count: int,
) -> tuple[ModelConfig, TrainingConfig]:
    """Set a penalty that grows with the epochs, unless validation limits the overfitting.

    A custom `Trainer` chooses its own. So does a PyTorch module, except with early stopping or
    in a continuous job.
    """
    has_own_end = not (training.early_stopping or training.is_continuous)
    has_default = isinstance(trainer, LearnerProvider) and not has_own_end
    if model.l2 is not None or (model.factory and not has_default):
        return model, training
    row_count, epoch_count = encoding.effective_row_count, 1.0
    round_row_count = worker_count * training.min_local_steps * training.batch_size
    if not training.early_stopping:
        epoch_count = max(1.0, training.horizon_rounds * round_row_count / row_count)
    built_in = replace(model, kind="mlp") if model.factory else model
    max_l2 = built_in.compute_l2(encoding.positive_rate, row_count)
    l2, rate = _PRIOR_PRECISION * epoch_count**0.5 / row_count, encoding.positive_rate
    if training.is_continuous and built_in.kind == "mlp":
        l2 = max(l2, _NOISE_FACTOR * (rate * (1 - rate) / row_count) ** 0.5)
        if "l2_warmup_rounds" not in given_keys:
            round_count = round(_WARMUP_EPOCH_COUNT * row_count / round_row_count)
            training = replace(training, l2_warmup_rounds=round_count)
    return replace(model, l2=min(max_l2, l2)), training
