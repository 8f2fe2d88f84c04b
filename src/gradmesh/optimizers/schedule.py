"""The learning rate as a pure function of the round.

It calls neither `pow` nor `sin`, whose last bits depend on the C library and the processor.
"""

import math

from gradmesh.optimizers.config import OptimizerName, TrainingConfig

_DEFAULT_LEARNING_RATES: dict[OptimizerName, float] = {
    "sgd": 1.0,
    "momentum": 1.0,
    "adam": 0.05,
    "adamw": 0.05,
    "soap": 0.35,
}
_SOAP_RATE_AT_ONE_ROUND = 3.0
# Averaging the models between two validations halves the distance that they move.
_AVERAGING_RATE_FACTOR = 2
DEFAULT_SOAP_MOMENTUM = 0.7
_MAX_SAMPLE_COUNT = 128


def compute_default_soap_rate(config: TrainingConfig) -> float:
    factor = _AVERAGING_RATE_FACTOR if config.early_stopping else 1
    rate = factor * _SOAP_RATE_AT_ONE_ROUND / math.sqrt(config.horizon_rounds)
    return min(_DEFAULT_LEARNING_RATES["soap"], rate)


def compute_learning_rate(config: TrainingConfig, schedule_round: int) -> float:
    """Return the learning rate of `schedule_round`. A decaying one is 0 from `config.rounds` on."""
    return get_peak_learning_rate(config) * compute_schedule_factor(config, schedule_round)


def get_peak_learning_rate(config: TrainingConfig) -> float:
    return config.learning_rate or _DEFAULT_LEARNING_RATES[config.optimizer]


def compute_schedule_factor(config: TrainingConfig, schedule_round: int) -> float:
    """Return the learning rate of `schedule_round` as a fraction of the peak."""
    warmup_rounds = config.warmup_fraction * config.horizon_rounds * (config.schedule != "constant")
    warmup = min(1.0, (schedule_round + 1) / (warmup_rounds + 1))
    return warmup * compute_decay_factor(config, schedule_round)


def compute_decay_factor(config: TrainingConfig, schedule_round: int) -> float:
    """As `compute_schedule_factor`, without the warm-up."""
    remaining = max(0.0, 1 - schedule_round / config.rounds)
    if config.is_continuous:
        remaining = min(1.0, max(0, config.rounds - schedule_round) / config.decay_rounds)
    square, sine = remaining * remaining, _compute_sine(remaining * math.pi / 2)
    decays = {
        "quadratic": square,
        "quartic": square * square,
        "linear": remaining,
        "constant": remaining if config.is_continuous else 1.0,
        "cosine": sine * sine,
    }
    return decays[config.schedule]


def compute_penalty_factor(config: TrainingConfig, schedule_round: int) -> float:
    """Return the penalty of `schedule_round` as a fraction of `model.l2`."""
    fraction = min(1.0, (schedule_round + 1) / (config.l2_warmup_rounds + 1))
    return fraction * fraction


def sample_schedule_factors(config: TrainingConfig) -> tuple[float, ...]:
    """Return `ProtocolSettings.rate_factors`: the factor in the middle of each part."""
    count = min(config.rounds, _MAX_SAMPLE_COUNT)
    rounds = ((2 * index + 1) * config.rounds // (2 * count) for index in range(count))
    return tuple(compute_schedule_factor(config, schedule_round) for schedule_round in rounds)


def _compute_sine(angle: float) -> float:
    """Sum the Taylor series, for an `angle` from 0 to pi / 2."""
    result = 1.0
    for order in range(22, 0, -2):
        result = 1 - result * angle * angle / (order * (order + 1))
    return min(1.0, angle * result)
