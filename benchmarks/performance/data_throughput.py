"""Measure statistics, encoding and sampling on one core.

Each measurement runs in a new process, so that it has its own peak memory. Files are in the
page cache.
"""

import argparse
import multiprocessing
import resource
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from gradmesh.data.config import DataConfig
from gradmesh.data.merged_statistics import merge_statistics
from gradmesh.data.reader import iterate_batches
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.shards import list_files
from gradmesh.data.statistics import compute_statistics
from gradmesh.data.synthetic import generate_dataset

CONFIG = DataConfig(shards="*")
BATCH_SIZE = 256
STEP_COUNT = 10_000


def write_shards(directory, row_count):
    """Write the same rows in each layout, and return the paths and their encoding."""
    generate_dataset(directory, worker_count=1, row_count=row_count, holdout_row_count=200_000)
    table = pq.read_table(directory / "shards")
    names = ("holdout.parquet", "row-groups.parquet", "one-row-group.parquet", "text.csv")
    paths = [directory / name for name in (*names, "text.csv.gz")]
    pq.write_table(pq.read_table(paths[0]), paths[0], row_group_size=16_384)
    pq.write_table(table, paths[1], row_group_size=16_384)
    pq.write_table(table, paths[2], row_group_size=row_count)
    for path in paths[3:]:
        with pa.output_stream(path) as stream:
            arrow_csv.write_csv(table, stream)
    return paths, merge_statistics([compute_statistics(paths[0], CONFIG)], CONFIG)


def measure_streaming(path, encoding):
    start = time.perf_counter()
    row_count = compute_statistics(path, CONFIG).row_count
    middle = time.perf_counter()
    assert sum(len(batch.labels) for batch in iterate_batches(path, encoding)) == row_count
    return {
        "statistics, million rows/s": row_count / (middle - start) / 1e6,
        "encoding, million rows/s": row_count / (time.perf_counter() - middle) / 1e6,
    }


def measure_sampling(path, encoding):
    sampler = ShardSampler(path, encoding, BATCH_SIZE, 0)
    sampler.read_batch(0)
    durations = np.empty(STEP_COUNT)
    for step in range(STEP_COUNT):
        start = time.perf_counter()
        sampler.read_batch(step)
        durations[step] = time.perf_counter() - start
    return {
        "mean batch, us": durations.mean() * 1e6,
        "slowest batch, ms": durations.max() * 1e3,
        "peak memory, MiB": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
    }


def run_in_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=4_000_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        paths, encoding = run_in_process(write_shards, Path(directory), arguments.row_count)
        measures = (measure_streaming, measure_sampling)
        for path in paths:
            size = sum(file.stat().st_size for file in list_files(path))
            print(f"{path.name} ({size / 2**20:.0f} MiB): median (range)")
            for measure in measures:
                runs = [
                    run_in_process(measure, path, encoding) for _ in range(arguments.repeat_count)
                ]
                for name in runs[0]:
                    values = [run[name] for run in runs]
                    median = statistics.median(values)
                    print(f"  {name:28}{median:8.3g} ({min(values):.3g} to {max(values):.3g})")


if __name__ == "__main__":
    run_benchmark()
