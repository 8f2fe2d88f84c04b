"""Generated rows with a rare label. A loss against the true probabilities has no label noise."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.optimize import brentq
from scipy.special import expit

WORKER_COUNT = 3
HOLDOUT_ROW_COUNT = 300_000


class DataSet(NamedTuple):
    """3% of the merchants have `risky_offset`, and all have a normal offset of `deviation`."""

    row_count: int
    positive_rate: float
    merchant_count: int
    risky_offset: float = 0.0
    deviation: float = 0.0
    negative_weight: int = 1


DATA_SETS = {
    "0.1%-risky": DataSet(1_200_000, 0.001, 1500, risky_offset=4),
    "0.1%-no-effect": DataSet(1_200_000, 0.001, 1500),
    "0.3%-normal": DataSet(600_000, 0.003, 3000, deviation=1),
    "0.3%-rare-keys": DataSet(480_000, 0.003, 40_000, risky_offset=3.5),
    "0.1%-sampled": DataSet(2_400_000, 0.001, 2000, risky_offset=4, negative_weight=50),
    "5%-rare-keys": DataSet(300_000, 0.05, 30_000, deviation=1),
}


def write_data_set(data_set: DataSet, directory: Path, seed: int) -> np.ndarray:
    """Write `shards/` and `holdout.parquet`, and return the holdout's true probabilities."""
    generator = np.random.default_rng(seed)
    row_count, key_count = data_set.row_count + HOLDOUT_ROW_COUNT, data_set.merchant_count
    offsets = generator.normal(0, data_set.deviation, key_count)
    offsets += data_set.risky_offset * (generator.random(key_count) < 0.03)
    merchants = (generator.random(row_count) ** 2 * key_count).astype(int)
    numeric = generator.normal(size=(4, row_count))
    logits = offsets[merchants] + 0.8 * numeric[0] - 0.4 * numeric[1] + 0.3 * np.abs(numeric[2])
    bias = brentq(lambda b: expit(logits + b).mean() - data_set.positive_rate, -30, 10, xtol=1e-3)
    probabilities = expit(logits + bias)
    labels = generator.random(row_count) < probabilities
    columns = {f"feature_{index}": values for index, values in enumerate(numeric)}
    columns["merchant"] = pa.array([f"m{key}" for key in range(key_count)]).take(merchants)
    table = pa.table(columns | {"label": labels.astype(np.int8)})
    is_kept = labels | (generator.random(row_count) * data_set.negative_weight < 1)
    if data_set.negative_weight > 1:
        weights = np.where(labels, 1.0, data_set.negative_weight)
        table = table.append_column("weight", pa.array(weights))
    pq.write_table(table[:HOLDOUT_ROW_COUNT], directory / "holdout.parquet")
    (directory / "shards").mkdir()
    rows = HOLDOUT_ROW_COUNT + np.flatnonzero(is_kept[HOLDOUT_ROW_COUNT:])
    for index, part in enumerate(np.array_split(rows, WORKER_COUNT)):
        pq.write_table(table.take(part), directory / "shards" / f"{index}.parquet")
    return probabilities[:HOLDOUT_ROW_COUNT]
