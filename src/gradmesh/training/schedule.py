"""The learning rate as a pure function of the round."""

import math

from gradmesh.training.config import OptimizerName, TrainingConfig

_DEFAULT_LEARNING_RATES: dict[OptimizerName, float] = {
    "sgd": 1.0,
    "momentum": 1.0,
    "adam": 0.05,
    "adamw": 0.05,
    "soap": 0.35,
}


def compute_learning_rate(config: TrainingConfig, schedule_round: int) -> float:
    """Return the learning rate of `schedule_round`. A decaying one is 0 from `config.rounds` on."""
    return get_peak_learning_rate(config) * compute_schedule_factor(config, schedule_round)


def get_peak_learning_rate(config: TrainingConfig) -> float:
    return config.learning_rate or _DEFAULT_LEARNING_RATES[config.optimizer]


def compute_schedule_factor(config: TrainingConfig, schedule_round: int) -> float:
    """Return the learning rate of `schedule_round` as a fraction of the peak."""
    if config.schedule == "constant":
        return 1.0
    warmup = min(1.0, (schedule_round + 1) / (config.warmup_fraction * config.rounds + 1))
    remaining = max(0.0, 1 - schedule_round / config.rounds)
    decays = {
        "quadratic": remaining**2,
        "quartic": remaining**4,
        "linear": remaining,
        "cosine": math.sin(remaining * math.pi / 2) ** 2,
    }
    return warmup * decays[config.schedule]
