"""Measure statistics, encoding and sampling on one core: python benchmarks/data_throughput.py.

Each measurement runs in a new process, so that it has its own peak memory. Files are in the
page cache. With --streaming, an MLP trains on ever larger directories of links to one file, with a
second core for prefetching; the last is over ten times the process's peak memory.
"""

import argparse
import multiprocessing
import resource
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from gradmesh.data.config import DataConfig
from gradmesh.data.reader import iterate_batches
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.shards import list_files
from gradmesh.data.statistics import compute_statistics, merge_statistics
from gradmesh.data.synthetic import generate_dataset
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_trainer

CONFIG = DataConfig(shards="*")
BATCH_SIZE = 256
STEP_COUNT = 10_000
TRAINING_BATCH_SIZE = 512
LINK_COUNTS = (2, 8, 32)


def write_shards(directory, row_count):
    """Write the same rows in each layout, and return the paths and their encoding."""
    generate_dataset(directory, worker_count=1, row_count=row_count, holdout_row_count=200_000)
    table = pq.read_table(directory / "shards")
    names = ("holdout.parquet", "row-groups.parquet", "one-row-group.parquet", "text.csv")
    paths = [directory / name for name in names]
    pq.write_table(table, paths[1], row_group_size=16_384)
    pq.write_table(table, paths[2], row_group_size=row_count)
    arrow_csv.write_csv(table, paths[3])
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
    cache_directory = path.parent / "cache"
    shutil.rmtree(cache_directory, ignore_errors=True)
    results = {}
    for name in ("first start, s", "restart, s"):
        sampler = None
        start = time.perf_counter()
        sampler = ShardSampler(path, encoding, BATCH_SIZE, 0, cache_directory)
        sampler.read_batch(0)
        results[name] = time.perf_counter() - start
    durations = np.empty(STEP_COUNT)
    for step in range(STEP_COUNT):
        start = time.perf_counter()
        sampler.read_batch(step)
        durations[step] = time.perf_counter() - start
    return results | {
        "mean batch, us": durations.mean() * 1e6,
        "slowest batch, ms": durations.max() * 1e3,
        "peak memory, MiB": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
    }


def measure_training(path, encoding, step_count, hidden_sizes):
    trainer = create_trainer(ModelConfig(kind="mlp", hidden_sizes=tuple(hidden_sizes)), encoding)
    parameters = trainer.create_parameters(0)
    start = time.perf_counter()
    sampler = ShardSampler(path, encoding, TRAINING_BATCH_SIZE, 0)
    sampler.read_batch(0)
    training_start, waits = time.perf_counter(), np.empty(step_count)
    for step in range(step_count):
        step_start = time.perf_counter()
        batch = sampler.read_batch(step)
        waits[step] = time.perf_counter() - step_start
        parameters -= 0.01 * trainer.compute_gradient(parameters, batch)[1]
    seconds = time.perf_counter() - training_start
    sampler.close()
    return {
        "start, s": training_start - start,
        "steps/s": step_count / seconds,
        "time in read_batch, %": 100 * waits.sum() / seconds,
        "slowest batch, ms": waits.max() * 1e3,
        "peak memory, MiB": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
    }


def link_shard(file, link_count):
    directory = file.parent / f"{link_count}-files"
    directory.mkdir()
    for index in range(link_count):
        (directory / f"{index}.parquet").hardlink_to(file)
    return directory


def run_in_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=4_000_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--streaming", action="store_true")
    parser.add_argument("--step-count", type=int, default=8000, help="for --streaming")
    parser.add_argument("--hidden-sizes", type=int, nargs="+", default=[128, 64])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        paths, encoding = run_in_process(write_shards, Path(directory), arguments.row_count)
        measures = (measure_streaming, measure_sampling)
        if arguments.streaming:
            paths = [paths[0], *(link_shard(paths[1], count) for count in LINK_COUNTS)]
            options = {"step_count": arguments.step_count, "hidden_sizes": arguments.hidden_sizes}
            measures = (partial(measure_training, **options),)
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
