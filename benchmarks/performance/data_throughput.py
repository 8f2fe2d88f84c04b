"""Measure statistics, encoding and sampling on one core.

Each measurement runs in a new process, so that it has its own peak memory. Files are in the
page cache. With --streaming, a worker trains on ever larger directories of links to one file,
with a second core for prefetching; the last is over ten times the process's peak memory.
With --start, only the time to the first batch is measured, on directories of up to 10 GB.
"""

import argparse
import multiprocessing
import resource
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from gradmesh.data.config import DataConfig
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.reader import iterate_batches
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.shards import list_files
from gradmesh.data.statistics import compute_statistics, merge_statistics
from gradmesh.data.synthetic import generate_dataset
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.provision import write_kits
from gradmesh.worker.job_worker import run_worker

CONFIG = DataConfig(shards="*")
BATCH_SIZE = 256
STEP_COUNT = 10_000
LATE_STEP = 20_000
# The layout's index in the result of `write_shards`, and the numbers of links to its file.
STREAMED_SHARDS = {0: (1,), 1: (2, 32), 3: (16,)}
STARTED_SHARDS = {0: (64, 1024), 2: (1,), 3: (1,), 4: (1,)}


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


def measure_start(path, encoding):
    """Time the first batch of a directory shard: with no state, and after a restart."""
    results = {}
    with tempfile.TemporaryDirectory(dir=path.parent) as name:
        state, create = Path(name), partial(ShardSampler, path, encoding, BATCH_SIZE, 0)
        for case, step in (("first start, s", 0), ("restart, s", LATE_STEP)):
            start = time.perf_counter()
            with closing(GrowingShard(path, encoding, create, state, state / "c", print)) as shard:
                shard.read_batch(step)
                results[case] = time.perf_counter() - start
    return results


def measure_worker(path, encoding, round_count):
    """Run a real worker, alone in its job, with the default MLP and a synced commit each round."""
    read_batch, start_times, waits = GrowingShard.read_batch, [], []

    def time_batch(sampler, step_index):
        start_times.append(time.perf_counter())
        batch = read_batch(sampler, step_index)
        waits.append(time.perf_counter() - start_times[-1])
        return batch

    with tempfile.TemporaryDirectory(dir=path.parent) as name:
        directory = Path(name)
        (directory / "job.toml").write_text(
            '[data]\nshards = "../holdout.parquet"\n[model]\nkind = "mlp"\n'
            f"[training]\nrounds = {round_count}\n"
        )
        manifest = check_job(directory / "job.toml").manifest
        assert manifest.encoding == encoding
        write_kits(manifest, directory)
        GrowingShard.read_batch, start = time_batch, time.perf_counter()
        result = run_worker(load_kit(directory / "worker-0"), path, directory / "state")
    assert result.progress.is_finished
    step_count = result.progress.step_index
    seconds, waits = start_times[-1] - start_times[-step_count], waits[-step_count:]
    return {
        "start, s": start_times[-step_count] - start,
        "steps/s": step_count / seconds,
        "time in read_batch, %": 100 * sum(waits) / seconds,
        "slowest batch, ms": max(waits) * 1e3,
        "peak memory, MiB": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
    }


def link_shard(file, link_count):
    directory = file.parent / f"{link_count} x {file.name}"
    directory.mkdir()
    for index in range(link_count):
        (directory / f"{index}{file.suffix}").hardlink_to(file)
    return directory


def link_shards(paths, link_counts):
    return [
        link_shard(paths[index], count) for index in link_counts for count in link_counts[index]
    ]


def run_in_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=4_000_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--streaming", action="store_true")
    parser.add_argument("--start", action="store_true")
    parser.add_argument("--round-count", type=int, default=2000, help="for --streaming")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        paths, encoding = run_in_process(write_shards, Path(directory), arguments.row_count)
        measures = (measure_streaming, measure_sampling)
        if arguments.streaming:
            paths = link_shards(paths, STREAMED_SHARDS)
            measures = (partial(measure_worker, round_count=arguments.round_count),)
        elif arguments.start:
            paths, measures = link_shards(paths, STARTED_SHARDS), (measure_start,)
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
