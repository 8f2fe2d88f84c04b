"""The default of `model.l2`. journal/early-stopping.md has the measurements."""

from msgspec.structs import replace

from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.learner import LearnerProvider
from gradmesh.training.trainer import Trainer

# The reciprocal variance of a Gaussian prior on each weight.
_PRIOR_PRECISION = 8.0


def resolve_l2(
    model: ModelConfig,
    training: TrainingConfig,
    trainer: Trainer,
    encoding: FeatureEncoding,
    worker_count: int,
) -> ModelConfig:
    """Set a penalty that grows with the epochs, unless validation limits the overfitting.

    A custom `Trainer` chooses its own. So does a PyTorch module, except with early stopping.
    """
    has_default = training.early_stopping and isinstance(trainer, LearnerProvider)
    if model.l2 is not None or (model.factory and not has_default):
        return model
    row_count, epoch_count = encoding.effective_row_count, 1.0
    if not training.early_stopping:
        round_row_count = worker_count * training.min_local_steps * training.batch_size
        epoch_count = max(1.0, training.horizon_rounds * round_row_count / row_count)
    built_in = replace(model, kind="mlp") if model.factory else model
    max_l2 = built_in.compute_l2(encoding.positive_rate, row_count)
    return replace(model, l2=min(max_l2, _PRIOR_PRECISION * epoch_count**0.5 / row_count))
