"""The [training] defaults.

root-optimizer.md, early-stopping.md and rare-positives.md in journal/ have the measurements.
"""

import math
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from gradmesh.optimizers.schedule import (
    DEFAULT_SOAP_MOMENTUM,
    compute_default_soap_rate,
    get_peak_learning_rate,
)
from gradmesh.protocol import MAX_ROUNDS
from gradmesh.training.config import TrainingConfig

# A round and a job should have this many rows of the rarer label, within the two limits below.
_RARE_LABEL_ROWS_PER_ROUND = 16
_RARE_LABEL_ROWS_PER_JOB = 16_000
_MAX_EPOCH_COUNT = 4
_MAX_LOCAL_STEPS = 64
_MAX_LOOKAHEAD_RATIO = 3
# The floor is the second moment that this many rows give within its horizon, if each has the
# largest standardized input, as a rare flag does.
_FLOOR_ROW_COUNT = 25
_MAX_INPUT = 10
# A job should validate on this many rows of the rarer label, within the limit below.
_RARE_LABEL_VALIDATION_ROW_COUNT = 20
_MAX_VALIDATION_FRACTION = 0.1
# SOAP takes about 0.1 s of three cores for this many values.
_MAX_ROTATED_VALUES = 3_000_000
_SAMPLING_VARIANCE = 0.1
# A gradient that is one step old needs smaller and smoother steps.
_OVERLAP_RATE_FACTOR, _OVERLAP_MOMENTUM = 0.65, 0.85


def resolve_training_defaults(
    config: TrainingConfig, given_keys: Collection[str], has_overlap: bool = False
) -> TrainingConfig:
    """Return `config` with a value for each key that is not among the job file's `given_keys`."""

    def set_defaults(**defaults: object) -> TrainingConfig:
        return replace(config, **{key: defaults[key] for key in defaults.keys() - given_keys})

    config = set_defaults(
        local_steps=config.min_local_steps,
        early_stopping="rounds" not in given_keys and not config.is_continuous,
        rounds=MAX_ROUNDS if config.is_continuous else config.rounds,
        # A long job has a low rate. Its rare keys need the lower floor of a longer average.
        beta2=min(max(0.99, 1 - 10 / config.horizon_rounds), 0.999),
    )
    max_rate = get_peak_learning_rate(config)
    fraction = 0.05 if config.early_stopping or config.is_continuous else 0.0
    config = set_defaults(learning_rate=max_rate, validation_fraction=fraction)
    if config.optimizer != "soap":
        return config
    return set_defaults(
        learning_rate=compute_default_soap_rate(config)
        * (_OVERLAP_RATE_FACTOR if has_overlap else 1),
        width_scaling="learning_rate" not in given_keys,
        momentum=_OVERLAP_MOMENTUM if has_overlap else DEFAULT_SOAP_MOMENTUM,
        sampling_variance=_SAMPLING_VARIANCE,
        max_rotated_values=_MAX_ROTATED_VALUES,
    )


def resolve_local_steps(
    config: TrainingConfig,
    given_keys: Collection[str],
    positive_rate: float,
    row_counts: Sequence[int],
    weighting: str,
) -> TrainingConfig:
    """Raise the default `local_steps` if one label is rare and the shards have rows to spare."""
    if "local_steps" in given_keys or "batch_size" in given_keys:
        return config
    step_row_count = config.batch_size * _count_effective_workers(row_counts, weighting)
    rare_row_count = max(
        _RARE_LABEL_ROWS_PER_ROUND, _RARE_LABEL_ROWS_PER_JOB / config.horizon_rounds
    )
    local_steps = min(
        rare_row_count / (min(positive_rate, 1 - positive_rate) * step_row_count),
        _MAX_EPOCH_COUNT * max(row_counts) / (config.horizon_rounds * config.batch_size),
        _MAX_LOCAL_STEPS,
    )
    return replace(config, local_steps=max(config.min_local_steps, math.ceil(local_steps)))


def resolve_lookahead_steps(
    config: TrainingConfig, given_keys: Collection[str], row_counts: Sequence[int]
) -> TrainingConfig:
    """Let the lookahead read only rows that every shard has to spare, since tables overfit."""
    if "lookahead_steps" in given_keys or config.optimizer != "soap":
        return config
    step_count = min(filter(None, row_counts), default=0) // (config.rounds * config.batch_size)
    local_steps = config.min_local_steps
    spare_count = min(step_count - local_steps, _MAX_LOOKAHEAD_RATIO * local_steps)
    return replace(config, lookahead_steps=max(0, spare_count))


def resolve_validation_fraction(
    config: TrainingConfig, given_keys: Collection[str], positive_rate: float, row_count: int
) -> TrainingConfig:
    """Raise the default `validation_fraction` if the job has few rows of one label."""
    if "validation_fraction" in given_keys or not config.validation_fraction:
        return config
    rare_row_count = min(positive_rate, 1 - positive_rate) * row_count
    fraction = min(_RARE_LABEL_VALIDATION_ROW_COUNT / rare_row_count, _MAX_VALIDATION_FRACTION)
    return replace(config, validation_fraction=max(config.validation_fraction, round(fraction, 2)))


def resolve_gradient_floor(
    config: TrainingConfig, row_counts: Sequence[int], weighting: str
) -> TrainingConfig:
    """Each worker calls this, so that it also applies to a manifest without the key."""
    if config.optimizer != "soap" or config.gradient_floor is not None:
        return config
    worker_count = _count_effective_workers(row_counts, weighting)
    round_row_count = worker_count * config.min_local_steps * config.batch_size
    mean_square = _FLOOR_ROW_COUNT * _MAX_INPUT**2 * (1 - config.beta2)
    return replace(config, gradient_floor=math.sqrt(mean_square) / round_row_count)


def _count_effective_workers(row_counts: Sequence[int], weighting: str) -> float:
    """Return the number of equally weighted workers whose mean gradient has the same variance."""
    weights = [count if weighting == "rows" else min(count, 1) for count in row_counts]
    return sum(weights) ** 2 / sum(weight * weight for weight in weights)
