"""The [training] defaults of the tree engine. journal/root-optimizer.md has the measurements."""

import math
from collections.abc import Collection

import msgspec

from gradmesh.training.config import TrainingConfig
from gradmesh.training.schedule import get_peak_learning_rate

_SOAP_RATE_AT_ONE_ROUND = 3.0


def resolve_tree_defaults(config: TrainingConfig, given_keys: Collection[str]) -> TrainingConfig:
    """Return `config` with a value for each key that is not among the job file's `given_keys`."""
    optimizer = config.optimizer if "optimizer" in given_keys else "soap"
    soap_rate = _SOAP_RATE_AT_ONE_ROUND / math.sqrt(max(config.rounds, 20))
    early_stopping = (
        config.early_stopping if "early_stopping" in given_keys else "rounds" not in given_keys
    )
    defaults = {
        "optimizer": optimizer,
        "learning_rate": soap_rate if optimizer == "soap" else get_peak_learning_rate(config),
        "schedule": "linear",
        "beta2": 0.99,
        "epsilon": 1e-7,
        "local_steps": config.min_local_steps,
        "early_stopping": early_stopping,
        "validation_fraction": 0.05 if early_stopping else 0.0,
    }
    missing = {key: value for key, value in defaults.items() if key not in given_keys}
    return msgspec.structs.replace(config, **missing)
