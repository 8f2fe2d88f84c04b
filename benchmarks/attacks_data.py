"""The data sets of the attack benchmark: generated transactions with chosen fraud rates."""

import functools
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from gradmesh.data.batch import Batch
from gradmesh.data.config import DataConfig
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.reader import read_all
from gradmesh.data.shards import find_shards
from gradmesh.data.statistics import compute_statistics, merge_frequencies, merge_statistics
from gradmesh.data.synthetic import generate_dataset
from gradmesh.data.transactions import TransactionModel
from gradmesh.protocol import InfluenceConfig
from gradmesh.provisioning.allowances import Allowance, compute_allowances

HOLDOUT_ROW_COUNT = 100_000
SOURCE_POSITIVE_RATE = 0.2
# Each trial seed has its own data. The defence was tuned on data seed 41, which is trial seed 11.
DATA_SEED_OFFSET = 30
# The fraud rate at each quantile of the workers. Features and key effects differ between workers
# in every data set.
FRAUD_RATES = {
    "tenfold": lambda quantiles: 0.008 * 10**quantiles,
    "hotspots": lambda quantiles: np.where(quantiles > 0.95, 0.15, 0.015),
    "tiny": lambda quantiles: 0.008 * 10**quantiles,
    "extreme": lambda quantiles: np.where(quantiles > 0.95, 0.3, 0.005),
    "site_rules": lambda quantiles: np.full(len(quantiles), 0.1),
}
# The name of the data that `gradmesh generate` writes.
GENERATED = "generated"
RULE_COLUMNS = ("account_age_days", "balance", "session_score", "terminal_temperature")


@dataclass(frozen=True)
class Dataset:
    shard_paths: list[Path]
    encoding: FeatureEncoding
    holdout: Batch
    allowances: list[Allowance]
    bucket_frequencies: dict[int, float]


def compute_shard_sizes(name, worker_count):
    """The largest shard is 10 times the smallest. In "tiny", the smallest third has 10 to 100."""
    mean_size = max(200_000 // worker_count, 1000)
    sizes = np.geomspace(mean_size / 4, 2.5 * mean_size, worker_count)
    if name == "tiny":
        sizes[: worker_count // 3] = np.geomspace(10, 100, worker_count // 3)
    return sizes.astype(int)


def sample_rows(model, index, row_count, fraud_rate, generator):
    """Choosing the labels first shifts the worker's log-odds and keeps its features given them."""
    pool = model.sample_table(np.full(4 * row_count + 500, index), (0.0, 1.0), generator)
    labels = pool["label"].to_numpy()
    positive_count = generator.binomial(row_count, fraud_rate)
    rows = [
        np.resize(generator.permutation(np.flatnonzero(labels == label)), count)
        for label, count in ((1, positive_count), (0, row_count - positive_count))
    ]
    return pool.take(generator.permutation(np.concatenate(rows)))


def rotate_features(table, generator):
    """Shift the positive rows and rotate `RULE_COLUMNS`, to give a worker its own label rule."""
    values = np.column_stack([table[name].to_numpy() for name in RULE_COLUMNS]).astype(float)
    values = (values - values.mean(axis=0)) / values.std(axis=0)
    rotation = np.linalg.qr(generator.normal(size=(len(RULE_COLUMNS),) * 2)).Q
    labels = table["label"].to_numpy()
    values = (values + np.outer(labels, generator.normal(0, 0.75, len(RULE_COLUMNS)))) @ rotation
    for name, column in zip(RULE_COLUMNS, values.T, strict=True):
        table = table.set_column(table.column_names.index(name), name, pa.array(column))
    return table


def write_dataset(root, name, worker_count, seed):
    """The holdout is the equal-weight mixture of all workers, attackers included."""
    directory = root / f"{name}-{worker_count}-{seed}"
    if (directory / "job.toml").exists():
        return
    if name == GENERATED:
        generate_dataset(directory, worker_count=worker_count, seed=DATA_SEED_OFFSET + seed)
        return
    (directory / "shards").mkdir(parents=True, exist_ok=True)
    generator = np.random.default_rng(DATA_SEED_OFFSET + seed)
    model = TransactionModel(worker_count, SOURCE_POSITIVE_RATE, 0, generator)
    rates = generator.permutation(FRAUD_RATES[name](np.linspace(0, 1, worker_count)))
    sizes = generator.permutation(compute_shard_sizes(name, worker_count))
    holdout_size, holdout_parts = HOLDOUT_ROW_COUNT // worker_count, []
    for index, (size, rate) in enumerate(zip(sizes, rates, strict=True)):
        table = sample_rows(model, index, size + holdout_size, rate, generator)
        if name == "site_rules":
            table = rotate_features(table, generator)
        pq.write_table(table[holdout_size:], directory / "shards" / f"{index:04}.parquet")
        holdout_parts.append(table[:holdout_size])
    pq.write_table(pa.concat_tables(holdout_parts), directory / "holdout.parquet")
    (directory / "job.toml").write_text(
        '[data]\nshards = "shards/*"\nholdout = "holdout.parquet"\n'
    )


@functools.cache
def load_dataset(root, name, worker_count, seed):
    directory, config = root / f"{name}-{worker_count}-{seed}", DataConfig(shards="shards/*")
    paths = find_shards(config, directory)
    shards = [compute_statistics(path, config) for path in paths]
    encoding = merge_statistics(shards, config)
    allowances = compute_allowances(shards, [1.0] * worker_count, InfluenceConfig().limit)
    holdout = read_all(directory / "holdout.parquet", encoding)
    frequencies = merge_frequencies(shards, config, encoding)
    return Dataset(paths, encoding, holdout, allowances, frequencies)
