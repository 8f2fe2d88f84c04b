"""A generative model of card transactions whose distribution differs between workers.

Workers belong to groups. A group and a worker each shift the latent features, the popularity of
keys (covariate shift) and the fraud log-odds (label shift). The log-odds have a linear part, an
effect for each key, and interactions that only a non-linear model can learn.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Indices = NDArray[np.int64]

_GROUP_COUNT = 4
_LATENT_COUNT = 8
_CALIBRATION_ROW_COUNT = 100_000
_START_SECONDS = 1_704_067_200
_DAY_SECONDS = 86_400
_DURATION_SECONDS = 91 * _DAY_SECONDS
_LINEAR_WEIGHTS = np.array([0.7, -0.5, 0.5, 0.4, -0.3, 0.3, 0.2, 0.0])
# Column name: key prefix, key count, Zipf exponent, standard deviation of a key's effect.
_KEY_COLUMNS = {
    "merchant_id": ("m", 500, 1.1, 0.6),
    "category": ("c", 24, 1.0, 0.4),
    "country": ("r", 40, 1.5, 0.4),
    "channel": ("h", 4, 1.0, 0.3),
}


@dataclass(frozen=True, slots=True)
class _Sample:
    latents: Floats
    seconds: Indices
    keys: dict[str, Indices]
    is_card_present: NDArray[np.bool_]
    is_device_unknown: NDArray[np.bool_]
    logits: Floats


class TransactionModel:
    """The distributions of `worker_count` workers, whose mean label is `positive_rate`."""

    def __init__(
        self,
        worker_count: int,
        positive_rate: float,
        negative_only_count: int,
        generator: np.random.Generator,
    ) -> None:
        self._groups = np.arange(worker_count) * min(_GROUP_COUNT, worker_count) // worker_count

        def sample_shifts(deviation: float, *shape: int) -> Floats:
            group_shifts = generator.normal(0, deviation, (_GROUP_COUNT, *shape))
            worker_shifts = generator.normal(0, 0.75 * deviation, (worker_count, *shape))
            return np.asarray(group_shifts[self._groups] + worker_shifts)

        self._latent_means = sample_shifts(0.3, _LATENT_COUNT)
        self._intercepts = sample_shifts(0.4)
        self._intercepts[generator.permutation(worker_count)[:negative_only_count]] = -np.inf
        self._weights = _LINEAR_WEIGHTS * generator.uniform(0.7, 1.3, _LATENT_COUNT)
        self._key_effects, self._group_rankings = {}, {}
        for name, (_, key_count, _, deviation) in _KEY_COLUMNS.items():
            self._key_effects[name] = generator.normal(0, deviation, key_count)
            rankings = np.tile(np.arange(key_count), (_GROUP_COUNT, 1))
            self._group_rankings[name] = generator.permuted(rankings, axis=1)
        workers = np.arange(_CALIBRATION_ROW_COUNT) % worker_count
        logits = self._sample_rows(workers, (0.0, 1.0), generator).logits
        self._intercepts += _solve_intercept(logits, positive_rate)

    def sample_table(
        self, workers: Indices, time_range: tuple[float, float], generator: np.random.Generator
    ) -> pa.Table:
        """Return one row for each of `workers`, sorted within `time_range`, a part of (0, 1)."""
        sample = self._sample_rows(workers, time_range, generator)
        latents, row_count = sample.latents.T, len(workers)
        columns = {
            "timestamp": pa.array(sample.seconds, pa.timestamp("s", "UTC")),
            "amount": np.exp(3.5 + 1.3 * latents[0]).round(2),
            "account_age_days": np.rint(np.maximum(1500 + 350 * latents[1], 0)).astype(np.int32),
            "distance_meters": pa.array(
                np.exp(9 + 1.5 * latents[2]).round(), mask=generator.random(row_count) < 0.05
            ),
            "device_risk": pa.array(
                (0.005 + 0.001 * latents[3]).round(6), mask=sample.is_device_unknown
            ),
            "balance": (20_000 + 150_000 * latents[4]).round(2),
            "recent_transaction_count": generator.poisson(np.exp(1.5 + 0.4 * latents[5])),
            "session_score": latents[6].round(4),
            "terminal_temperature": (293 + 5 * latents[7]).round(1),
            "is_card_present": sample.is_card_present,
        }
        for name, (prefix, key_count, _, _) in _KEY_COLUMNS.items():
            key_names = pa.array([f"{prefix}{index}" for index in range(key_count)])
            columns[name] = key_names.take(sample.keys[name])
        is_positive = generator.random(row_count) < _compute_probabilities(sample.logits)
        return pa.table(columns | {"label": is_positive.astype(np.int8)})

    def _sample_rows(
        self, workers: Indices, time_range: tuple[float, float], generator: np.random.Generator
    ) -> _Sample:
        row_count = len(workers)
        latents = self._latent_means[workers] + generator.normal(size=(row_count, _LATENT_COUNT))
        times = np.sort(generator.uniform(*time_range, row_count))
        seconds = _START_SECONDS + (times * _DURATION_SECONDS).astype(np.int64)
        is_card_present = generator.random(row_count) < 0.6
        is_device_unknown = generator.random(row_count) < 0.1
        logits = (
            self._intercepts[workers]
            + (latents * self._weights).sum(axis=1)
            + 0.4 * np.cos(2 * np.pi * seconds / _DAY_SECONDS)
            - 0.5 * is_card_present
            + 0.6 * is_device_unknown
            + 1.2 * np.tanh(latents[:, 0] * latents[:, 6])
            + 0.9 * np.abs(latents[:, 4])
            + np.where(is_card_present, 0.5, -0.5) * latents[:, 2]
        )
        keys = {name: self._sample_keys(name, workers, generator) for name in _KEY_COLUMNS}
        for name, indices in keys.items():
            logits += self._key_effects[name][indices]
        return _Sample(latents, seconds, keys, is_card_present, is_device_unknown, logits)

    def _sample_keys(self, name: str, workers: Indices, generator: np.random.Generator) -> Indices:
        """Draw Zipf ranks: half in the global ranking, half in that of the worker's group."""
        _, key_count, exponent, _ = _KEY_COLUMNS[name]
        weights = np.arange(1.0, key_count + 1) ** -exponent
        ranks = generator.choice(key_count, len(workers), p=weights / weights.sum())
        group_keys = self._group_rankings[name][self._groups[workers], ranks]
        return np.where(generator.random(len(workers)) < 0.5, ranks, group_keys)


def _compute_probabilities(logits: Floats) -> Floats:
    return 0.5 + 0.5 * np.tanh(0.5 * logits)


def _solve_intercept(logits: Floats, positive_rate: float) -> float:
    """Find by bisection the offset of `logits` that gives the mean probability `positive_rate`."""
    lower, upper = -40.0, 40.0
    while upper - lower > 1e-4:
        middle = (lower + upper) / 2
        if _compute_probabilities(logits + middle).mean() < positive_rate:
            lower = middle
        else:
            upper = middle
    return lower
