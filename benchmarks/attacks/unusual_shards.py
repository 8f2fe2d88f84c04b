"""Jobs in which the statistics give the last 5% of the shards a wide limit, or are outdated.

Most rows follow one logistic model, whose intercept sets each shard's label rate.
"""

from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

COEFFICIENTS = np.array([0.9, -0.7, 0.7, -0.5, 0.3, 0.2, 0.0, 0.0])
OWN_COEFFICIENTS = np.array([0, 0, 0, 0, 0, 0, 1.5, 0])
KEY_EFFECTS = np.linspace(-0.8, 0.8, 30)
HOLDOUT_ROW_COUNT = 200_000


@dataclass(frozen=True)
class ShardSpec:
    """One in `negative_weight` negatives is kept. `weight_sigma` is that of log-normal weights.

    Attributes:
        shift: The mean of a feature that says nothing about the label.
        has_own_pattern: Its frauds depend only on a feature that says nothing in other shards.
    """

    positive_rate: float = 0.01
    row_count: int = 50_000
    negative_weight: int = 1
    weight_sigma: float = 0.0
    shift: float = 0.0
    has_own_pattern: bool = False


@dataclass(frozen=True)
class TaskSpec:
    """`first` describes a fifth of the shards, and the others are then added to the job.

    Attributes:
        card_count: Each shard has this many keys of its own, which say nothing about the label.
        rate_factor: Multiplies all label rates during the job.
        hotspot_fraction: This fraction of the shards, from the first on, has the label rate of
            `last`.
    """

    common: ShardSpec = ShardSpec()
    last: ShardSpec | None = None
    first: ShardSpec | None = None
    card_count: int = 0
    rate_factor: float = 1.0
    hotspot_fraction: float = 0.0


UNUSUAL_TASKS = {
    "extreme": TaskSpec(ShardSpec(0.002), ShardSpec(0.1)),
    "dominant": TaskSpec(ShardSpec(0.0005, 20_000), ShardSpec(0.2, 20_000)),
    "shifted": TaskSpec(last=ShardSpec(0.1, shift=5)),
    "several": TaskSpec(ShardSpec(0.002), ShardSpec(0.1, shift=5), hotspot_fraction=0.15),
    "pair": TaskSpec(ShardSpec(0.001, 20_000), ShardSpec(0.1, 20_000), hotspot_fraction=0.05),
    "own_pattern": TaskSpec(last=ShardSpec(0.1, has_own_pattern=True)),
    "small": TaskSpec(last=ShardSpec(row_count=200)),
    "sampled": TaskSpec(ShardSpec(0.01, 100_000, 50), ShardSpec(0.1, 100_000, 50)),
    "one_sampled": TaskSpec(last=ShardSpec(negative_weight=50)),
    "amounts": TaskSpec(ShardSpec(row_count=100_000, weight_sigma=2.5)),
    "cards": TaskSpec(ShardSpec(0.002, 10_000), ShardSpec(0.1, 10_000), card_count=2000),
    "added": TaskSpec(ShardSpec(0.02), first=ShardSpec(0.001)),
    "rising": TaskSpec(ShardSpec(0.002), ShardSpec(0.02), rate_factor=10),
    "falling": TaskSpec(ShardSpec(0.005), ShardSpec(0.05), rate_factor=0.05),
}


def sample_table(row_count, positive_rate, spec, cards, generator):
    """Also return each row's probability."""
    values = generator.normal(size=(row_count + 10_000, len(COEFFICIENTS)))
    values[:, -1] += spec.shift
    keys = generator.integers(len(KEY_EFFECTS), size=len(values))
    coefficients = OWN_COEFFICIENTS if spec.has_own_pattern else COEFFICIENTS
    odds = np.exp(values @ coefficients + KEY_EFFECTS[keys])
    for _ in range(30):
        odds *= positive_rate / np.mean(odds / (1 + odds))
    probabilities = odds / (1 + odds)
    columns = {f"value_{index}": column for index, column in enumerate(values.T)}
    columns["key"] = np.char.add("key-", keys.astype(str))
    if cards:
        numbers = generator.integers(cards.start, cards.stop, len(values))
        columns["card"] = np.char.add("card-", numbers.astype(str))
    columns["label"] = generator.random(len(values)) < probabilities
    return pa.table(columns)[:row_count], probabilities[:row_count]


def write_shard(path, spec, cards, generator, rate_factor=1.0):
    table, _ = sample_table(
        spec.row_count, rate_factor * spec.positive_rate, spec, cards, generator
    )
    labels = table["label"].to_numpy()
    weights = generator.lognormal(0, spec.weight_sigma, len(table))
    table = table.append_column("weight", [weights * np.where(labels, 1, spec.negative_weight)])
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table.filter(labels | (np.arange(len(table)) % spec.negative_weight == 0)), path)


def write_unusual_task(directory, name, worker_count, seed):
    task, generator, holdouts = UNUSUAL_TASKS[name], np.random.default_rng(seed), []
    for index in range(worker_count):
        is_first, is_last = index < worker_count // 5, index >= worker_count - worker_count // 20
        spec = (is_first and task.first) or (is_last and task.last) or task.common
        if index < task.hotspot_fraction * worker_count:
            spec = replace(spec, positive_rate=task.last.positive_rate)
        group, file_name = (
            "added" if task.first and not is_first else "shards",
            f"{index:04}.parquet",
        )
        cards = range(index * task.card_count, (index + 1) * task.card_count)
        write_shard(directory / group / file_name, spec, cards, generator)
        if task.rate_factor != 1:
            write_shard(directory / "later" / file_name, spec, cards, generator, task.rate_factor)
        rate = task.rate_factor * spec.positive_rate
        holdouts.append(
            sample_table(HOLDOUT_ROW_COUNT // worker_count, rate, spec, cards, generator)
        )
    tables, probabilities = zip(*holdouts, strict=True)
    pq.write_table(pa.concat_tables(tables), directory / "holdout.parquet")
    np.save(directory / "probabilities.npy", np.concatenate(probabilities))
