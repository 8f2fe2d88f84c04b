"""Training defaults that depend on the model."""

import msgspec

from gradmesh.training.config import TrainingConfig
from gradmesh.training.logistic import LogisticTrainer
from gradmesh.training.schedule import get_peak_learning_rate
from gradmesh.training.trainer import Trainer

# The weights of rare keys have almost no curvature, and converge too slowly at the rate that is
# stable for an arbitrary model. journal/optimizer-defaults.md has the measurements.
_LOGISTIC_RATE_FACTOR = 2


def apply_model_defaults(config: TrainingConfig, trainer: Trainer) -> TrainingConfig:
    """Return `config` with the default learning rate of `trainer`, unless the job sets one."""
    if config.learning_rate is not None or not isinstance(trainer, LogisticTrainer):
        return config
    learning_rate = _LOGISTIC_RATE_FACTOR * get_peak_learning_rate(config)
    return msgspec.structs.replace(config, learning_rate=learning_rate)
