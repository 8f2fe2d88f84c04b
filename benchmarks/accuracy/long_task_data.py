"""A generated fraud task that is too large to overfit: a job reads each row once.

The true logit is a sum of random waves over numeric columns and latent vectors of keys. Keys are
Zipf-distributed, each site has its own frequent keys and means, and fraud rates differ tenfold.
"""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

KEY_COUNTS = {"merchant": 3000, "device": 1500, "city": 400, "category": 50}
NUMERIC_COUNT = 12
LATENT_SIZE = 3
WAVE_COUNT = 20
SITE_COUNT = 6
HOLDOUT_ROW_COUNT = 288_000


class Population:
    def __init__(self, worker_count: int, seed: int) -> None:
        self._generator = generator = np.random.default_rng(seed)
        input_size = NUMERIC_COUNT + LATENT_SIZE * len(KEY_COUNTS)
        self._latents = {
            name: generator.normal(size=(count, LATENT_SIZE)) for name, count in KEY_COUNTS.items()
        }
        self._frequencies = generator.normal(0, input_size**-0.5, (input_size, WAVE_COUNT))
        self._phases = generator.uniform(0, 2 * np.pi, WAVE_COUNT)
        self._site_means = generator.normal(0, 0.5, (SITE_COUNT, NUMERIC_COUNT))
        self._intercepts = np.log(generator.permutation(np.geomspace(0.003, 0.03, worker_count)))

    def draw_rows(self, worker_index: int, row_count: int) -> tuple[pa.Table, np.ndarray]:
        """Return rows of one worker, and the true probability of each."""
        generator, site = self._generator, worker_index % SITE_COUNT
        inputs = [generator.normal(self._site_means[site], 1, (row_count, NUMERIC_COUNT))]
        columns = {f"value_{i}": values.astype(np.float32) for i, values in enumerate(inputs[0].T)}
        for name, count in KEY_COUNTS.items():
            ranks = (count ** generator.random(row_count)).astype(int)
            keys = (
                ranks + generator.integers(2, size=row_count) * site * count // SITE_COUNT
            ) % count
            columns[name] = np.char.add("k", keys.astype(str))
            inputs.append(self._latents[name][keys])
        waves = np.cos(np.hstack(inputs) @ self._frequencies + self._phases)
        probabilities = 1 / (1 + np.exp(-self._intercepts[worker_index] - 0.7 * waves.sum(axis=1)))
        columns["label"] = generator.binomial(1, probabilities)
        return pa.table(columns), probabilities


def write_long_task(directory: Path, worker_count: int, row_count: int, seed: int) -> None:
    """Write `shards/`, `holdout.parquet`, and the holdout's true `probabilities.npy`."""
    population, indexes = Population(worker_count, seed), range(worker_count)
    (directory / "shards").mkdir(parents=True)
    for index in indexes:
        table, _ = population.draw_rows(index, row_count)
        pq.write_table(table, directory / "shards" / f"{index}.parquet")
    parts = [population.draw_rows(index, HOLDOUT_ROW_COUNT // worker_count) for index in indexes]
    pq.write_table(pa.concat_tables(table for table, _ in parts), directory / "holdout.parquet")
    np.save(directory / "probabilities.npy", np.concatenate([values for _, values in parts]))
