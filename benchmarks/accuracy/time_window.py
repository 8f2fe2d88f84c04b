"""Recall on a new fraud pattern, with and without `data.window`, on real worker processes.

Four workers have 90 daily files each. One kind of fraud occurs throughout, and another only on the
last 7 days. Recall is at 1% false positives, on the rows of the next day.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import gradmesh

WORKER_COUNT, DAY_COUNT, NEW_DAY_COUNT, DAY_ROW_COUNT = 4, 90, 7, 3000
WINDOWS = None, "30d", "7d"


def create_day(generator, day, row_count):
    """Return the rows, and each one's kind: 0 if legitimate, 1 for old and 2 for new fraud."""
    x = generator.standard_normal((8, row_count))
    is_old = generator.logistic(size=row_count) < 1.5 * x[0] + x[1] * x[2] - 6
    is_new = generator.logistic(size=row_count) < 1.5 * (x[3] - x[4]) - 6.5
    kinds = np.where(is_old, 1, 2 * is_new * (day >= DAY_COUNT - NEW_DAY_COUNT))
    times = (
        np.datetime64("2024-01-01", "s") + 86_400 * day + generator.integers(86_400, size=row_count)
    )
    columns = {f"x{index}": values for index, values in enumerate(x)}
    return pa.table(columns | {"time": times, "label": kinds > 0}), kinds


def measure_recalls(directory, seed):
    generator = np.random.default_rng(seed)
    for index in range(WORKER_COUNT):
        (shard := directory / f"shards/{index}").mkdir(parents=True)
        for day in range(DAY_COUNT):
            pq.write_table(create_day(generator, day, DAY_ROW_COUNT)[0], shard / f"{day}.parquet")
    table, kinds = create_day(generator, DAY_COUNT, 300_000)
    pq.write_table(table, directory / "next.parquet")
    for window in WINDOWS:
        (directory / "job.toml").write_text(
            '[model]\nkind = "mlp"\n[data]\nshards = "shards/*"\ntime_column = "time"\n'
            + (f'window = "{window}"' if window else "")
        )
        started_at, run = time.monotonic(), directory / f"run-{window}"
        gradmesh.train_job(directory / "job.toml", run)
        seconds = time.monotonic() - started_at
        gradmesh.predict_file(
            run / "model.safetensors", directory / "next.parquet", run / "s.parquet"
        )
        scores = pq.read_table(run / "s.parquet")["score"].to_numpy()
        is_flagged = scores > np.quantile(scores[kinds == 0], 0.99)
        yield is_flagged[kinds == 2].mean(), is_flagged[kinds == 1].mean(), seconds


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=3)
    results = []
    for seed in range(parser.parse_args().seed_count):
        with tempfile.TemporaryDirectory() as directory:
            results.append(list(measure_recalls(Path(directory), seed)))
    for window, runs in zip(WINDOWS, zip(*results, strict=True), strict=True):
        names, cells = ("new fraud", "old fraud", "seconds"), []
        for name, values in zip(names, zip(*runs, strict=True), strict=True):
            cells.append(
                f"{name} {statistics.mean(values):.3f} ({min(values):.3f} to {max(values):.3f})"
            )
        print(f"window {window}:", ", ".join(cells))


if __name__ == "__main__":
    run_benchmark()
