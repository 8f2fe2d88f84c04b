"""Train centrally with every combination of the given settings, and print one JSON line for each.

python -m benchmarks.peers.tune reduced dense_rate=0.003,0.01 table_rate=0.1,0.3 --processes 4
"""

import argparse
import json
import multiprocessing
import time
from dataclasses import replace
from functools import partial
from itertools import product

import torch
from threadpoolctl import threadpool_limits

from benchmarks.peers.central import train_centrally
from benchmarks.peers.task import TUNING_SEED
from benchmarks.peers.workloads import load_workloads


def evaluate_settings(arguments: argparse.Namespace, overrides: dict[str, str]) -> str:
    threadpool_limits(1, "blas")
    torch.set_num_threads(arguments.threads)
    workload = load_workloads()[arguments.workload]
    workload = replace(workload, task=replace(workload.task, seed=arguments.seed))
    settings = workload.get_settings(arguments.system, overrides)
    start_time = time.monotonic()
    options = arguments.table_fraction, arguments.autocast, arguments.system == "gradmesh"
    loss = train_centrally(workload, settings, *options)
    seconds = round(time.monotonic() - start_time)
    return json.dumps(overrides | {"loss": round(loss, 6), "seconds": seconds})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    names = [name for name, item in load_workloads().items() if item.gradient_seconds is None]
    parser.add_argument("workload", choices=names)
    parser.add_argument("grid", nargs="*", metavar="SETTING=VALUE,...")
    parser.add_argument(
        "--system", default="central", help="supplies the optimizer and its settings"
    )
    parser.add_argument("--seed", type=int, default=TUNING_SEED)
    parser.add_argument("--table-fraction", type=float, default=1.0)
    parser.add_argument("--autocast", action="store_true", help="multiply matrices in bfloat16")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_intermixed_args()
    grid = dict(item.split("=") for item in arguments.grid)
    combinations = product(*(values.split(",") for values in grid.values()))
    overrides = [dict(zip(grid, values, strict=True)) for values in combinations]
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        for line in pool.imap_unordered(partial(evaluate_settings, arguments), overrides):
            print(line, flush=True)


if __name__ == "__main__":
    main()
