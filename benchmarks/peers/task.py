"""The reference task: synthetic transactions whose fraud probability depends on millions of keys.

A block of rows is a function of the task, the worker index and the block index, so each machine
generates its own shard. A key is stored as the index of its table row, so that every system trains
the same function of the same inputs.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

TUNING_SEED = 0
NUMERIC_COUNT = 8
BLOCK_ROW_COUNT = 32_768
HOLDOUT_ROW_COUNT = 196_608
_MAX_SHARD_RATIO = 4.0
_HIDDEN_SIZE = 24
_MEAN_LOGIT = -4.8
# A prime above every field's key count, so multiplication by it permutes the field's rows.
_KEY_MULTIPLIER = 15_485_863
_DISTRIBUTION_STREAM, _SHARD_STREAM, _HOLDOUT_STREAM = range(3)


class Field(NamedTuple):
    """A key column. Its keys and its rows are split into private, site and global scopes."""

    name: str
    key_count: int
    zipf_exponent: float
    private_fraction: float
    site_fraction: float
    effect_deviation: float


FIELDS = (
    Field("card", 768_000, 0.7, 0.8, 0.15, 0.8),
    Field("device", 512_000, 0.75, 0.6, 0.3, 0.7),
    Field("network", 384_000, 0.85, 0.0, 0.8, 0.6),
    Field("merchant", 320_000, 1.05, 0.0, 0.5, 0.7),
    Field("terminal", 256_000, 0.9, 0.0, 0.9, 0.5),
    Field("district", 96_000, 0.9, 0.0, 0.9, 0.3),
    Field("domain", 32_000, 1.3, 0.0, 0.2, 0.3),
    Field("issuer", 24_000, 1.1, 0.0, 0.5, 0.3),
    Field("browser", 6_400, 1.2, 0.0, 0.0, 0.2),
    Field("category", 1_600, 1.1, 0.0, 0.0, 0.3),
)
# The names are sorted, so a system that orders columns by name keeps their order.
INPUT_NAMES = (
    *(f"key{index}_{field.name}" for index, field in enumerate(FIELDS)),
    *(f"value{index}" for index in range(NUMERIC_COUNT)),
)


class Rows(NamedTuple):
    """`inputs` has the columns of INPUT_NAMES in float32, which holds a row index exactly."""

    inputs: np.ndarray
    labels: np.ndarray


@dataclass(frozen=True)
class Task:
    """`scale` multiplies the key counts and, approximately, the MLP's parameter count.

    TUNING_SEED has its own distribution and holdout. All other seeds share a second distribution
    and holdout, and therefore one target loss, and differ in their shards and initial models.
    """

    scale: float
    worker_count: int
    site_count: int
    min_shard_row_count: int
    seed: int = TUNING_SEED

    def __post_init__(self) -> None:
        if self.site_count < 1 or self.worker_count < 1 or self.worker_count % self.site_count:
            raise ValueError(
                f"worker_count={self.worker_count} must be a positive multiple of "
                f"site_count={self.site_count}"
            )
        if self.scale <= 0 or self.table_row_count > 2**24:
            raise ValueError(f"scale={self.scale} must give between 1 and 2**24 table rows")

    @property
    def key_counts(self) -> list[int]:
        return [math.ceil(field.key_count * self.scale) for field in FIELDS]

    @property
    def table_row_count(self) -> int:
        return sum(self.key_counts)

    @property
    def site_size(self) -> int:
        return self.worker_count // self.site_count

    def get_site(self, worker_index: int) -> int:
        return worker_index // self.site_size

    def get_site_workers(self, site: int) -> range:
        return range(site * self.site_size, (site + 1) * self.site_size)


class Distribution:
    """The true logit: a worker's offset, an effect for each key, and a random two-layer network."""

    def __init__(self, task: Task) -> None:
        self._task = task
        self._seed = int(task.seed != TUNING_SEED)
        generator = np.random.default_rng((_DISTRIBUTION_STREAM, self._seed))

        def draw_normal(*shape: int) -> np.ndarray:
            return generator.standard_normal(shape, dtype=np.float32)

        input_count = len(INPUT_NAMES)
        self._input_weights = draw_normal(input_count, 2 * _HIDDEN_SIZE) / input_count**0.5
        self._output_weights = draw_normal(_HIDDEN_SIZE)
        self._output_weights *= 2.5 / np.linalg.norm(self._output_weights)
        self._site_means = 0.3 * draw_normal(task.site_count, NUMERIC_COUNT)
        site_offsets = np.linspace(-0.9, 0.9, task.site_count).repeat(task.site_size)
        self._offsets = _MEAN_LOGIT + site_offsets + 0.3 * draw_normal(task.worker_count)
        ratios = np.geomspace(1, _MAX_SHARD_RATIO, task.worker_count)
        self._shard_row_counts = task.min_shard_row_count * generator.permutation(ratios)
        self._key_effects = draw_normal(task.table_row_count)
        self._effect_deviations = np.float32([field.effect_deviation for field in FIELDS])

    def generate_shard(self, worker_index: int) -> Iterator[Rows]:
        """Yield the blocks of a worker's shard, with labels of 0 or 1."""
        for block_index in range(math.ceil(self._shard_row_counts[worker_index] / BLOCK_ROW_COUNT)):
            seed = (_SHARD_STREAM, self._task.seed, worker_index, block_index)
            generator = np.random.default_rng(seed)
            inputs, probabilities = self._draw_rows(generator, worker_index, BLOCK_ROW_COUNT)
            yield Rows(inputs, np.float32(generator.random(BLOCK_ROW_COUNT) < probabilities))

    def generate_holdout(self) -> Iterator[Rows]:
        """Yield equally many rows of each worker. A label is the true probability."""
        row_count = HOLDOUT_ROW_COUNT // self._task.worker_count
        for worker_index in range(self._task.worker_count):
            generator = np.random.default_rng((_HOLDOUT_STREAM, self._seed, worker_index))
            yield self._draw_rows(generator, worker_index, row_count)

    def _draw_rows(self, generator: np.random.Generator, worker_index: int, row_count: int) -> Rows:
        keys = np.empty((row_count, len(FIELDS)), dtype=np.int64)
        first_row = 0
        for column, key_count in enumerate(self._task.key_counts):
            ranks = self._draw_keys(generator, FIELDS[column], key_count, worker_index, row_count)
            keys[:, column] = first_row + ranks * _KEY_MULTIPLIER % key_count
            first_row += key_count
        numeric = generator.standard_normal((row_count, NUMERIC_COUNT), dtype=np.float32)
        numeric += self._site_means[self._task.get_site(worker_index)]
        effects = self._key_effects[keys]
        hidden = np.tanh(np.hstack([effects, numeric]) @ self._input_weights)
        logits = (hidden[:, :_HIDDEN_SIZE] * hidden[:, _HIDDEN_SIZE:]) @ self._output_weights
        logits += effects @ self._effect_deviations + self._offsets[worker_index]
        return Rows(np.hstack([np.float32(keys), numeric]), 1 / (1 + np.exp(-logits)))

    def _draw_keys(
        self,
        generator: np.random.Generator,
        field: Field,
        key_count: int,
        worker_index: int,
        row_count: int,
    ) -> np.ndarray:
        """Select a scope for each row, and a key of that scope's range by a power law."""
        task = self._task
        local_fraction = field.private_fraction + field.site_fraction
        boundaries = np.array([0, field.private_fraction, local_fraction, 1])
        sizes = key_count * np.diff(boundaries) / (task.worker_count, task.site_count, 1)
        starts = key_count * boundaries[:3] + sizes * (worker_index, task.get_site(worker_index), 0)
        scope_draws, rank_draws = generator.random((2, row_count))
        scopes = (scope_draws >= boundaries[1]).astype(np.intp) + (scope_draws >= boundaries[2])
        # The inverse of the distribution function of rank ** -zipf_exponent on [1, size + 1).
        power = 1 - field.zipf_exponent
        ranks = (1 + rank_draws * ((np.floor(sizes) + 1) ** power - 1)[scopes]) ** (1 / power)
        return starts.astype(np.int64)[scopes] + ranks.astype(np.int64) - 1
