"""The [training] defaults.

journal/root-optimizer.md and journal/early-stopping.md have the measurements behind them.
"""

import math
from collections.abc import Collection

from msgspec.structs import replace

from gradmesh.optimizers.schedule import get_peak_learning_rate
from gradmesh.training.config import TrainingConfig

_SOAP_RATE_AT_ONE_ROUND = 3.0
# Averaging the models between two validations halves the distance that they move.
_AVERAGING_RATE_FACTOR = 2


def resolve_training_defaults(
    config: TrainingConfig, given_keys: Collection[str]
) -> TrainingConfig:
    """Return `config` with a value for each key that is not among the job file's `given_keys`."""

    def set_defaults(**defaults: object) -> TrainingConfig:
        return replace(config, **{key: defaults[key] for key in defaults.keys() - given_keys})

    config = set_defaults(
        local_steps=config.min_local_steps,
        early_stopping="rounds" not in given_keys,
    )
    max_rate = get_peak_learning_rate(config)
    config = set_defaults(
        learning_rate=max_rate, validation_fraction=0.05 if config.early_stopping else 0.0
    )
    if config.optimizer != "soap":
        return config
    factor = _AVERAGING_RATE_FACTOR if config.early_stopping else 1
    return set_defaults(
        learning_rate=min(max_rate, factor * _SOAP_RATE_AT_ONE_ROUND / math.sqrt(config.rounds)),
        width_scaling="learning_rate" not in given_keys,
        momentum=0.7,
    )
