"""Times `status` and `audit` with the operator's kit, on six sites that are 50 ms apart.

    python -m benchmarks.performance.queries [--workers 900] [--sources DIRECTORY ...]

The last site drops every connection from outside. The commands run in the first site: without a
fault, and then after 5% of the workers have failed. A third of those are killed, a third are
suspended, and a third lose their machine. `--sources` alternates between the commands of several
source directories. This needs root, or `unshare --user --map-root-user`.
"""

import argparse
import gc
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

import gradmesh
from benchmarks.local_runs import COMMAND
from benchmarks.peers.network import Link, Network, get_site_address
from benchmarks.peers.processes import kill_process, start_process

SITE_COUNT = 6
FIRST_PORT = 7400
WARMUP_ROUND_COUNT = 3


def write_job(directory, sites, liveness_timeout_seconds):
    job_path = gradmesh.generate_dataset(
        directory, worker_count=len(sites), row_count=2000 * len(sites)
    )
    tables = '[model]\nkind = "mlp"\nhidden_sizes = [48]\n[training]\nrounds = 100_000\n'
    if liveness_timeout_seconds:
        tables += f"[network]\nliveness_timeout_seconds = {liveness_timeout_seconds}\n"
    for site in range(SITE_COUNT):
        ports = FIRST_PORT + np.flatnonzero(sites == site)
        addresses = [f"{get_site_address(site)}:{port}" for port in ports]
        dials = sorted(map(str, {*range(SITE_COUNT - 1), site}))
        tables += f'[[sites]]\nname = "{site}"\nworkers = {len(ports)}\n'
        tables += f"addresses = {addresses}\ndials = {dials}\n"
    job_path.write_text(job_path.read_text() + tables)
    return job_path


def drop_connections(network, site, first_index, last_index):
    """Drop what the listening ports of those workers send to other sites."""
    network.enter_site(site)
    ports = f"{FIRST_PORT + first_index}-{FIRST_PORT + last_index}"
    subprocess.run(["ip", "rule", "add", "sport", ports, "blackhole"], check=True)
    network.enter_site(0)


def run_worker(network, site, directory, index, shard_path):
    # The links and the commands must not wait for a core, as they would not on other machines.
    os.nice(19)
    network.enter_site(site)
    gradmesh.run_worker(
        directory / f"kits/worker-{index}", shard_path, directory / f"state-{index}"
    )


def wait_for_rounds(kits_directory, worker_count):
    """Return once `worker_count` workers train, and the job has advanced since."""
    first_round = None
    while True:
        time.sleep(1)
        try:
            workers = gradmesh.get_job_status(kits_directory).workers
        except gradmesh.GradmeshError:
            continue
        if sum(worker.state == "training" for worker in workers) == worker_count:
            round_number = max(worker.round or 0 for worker in workers)
            first_round = round_number if first_round is None else first_round
            if round_number >= first_round + WARMUP_ROUND_COUNT:
                return


def time_command(command, kits_directory, source):
    environment = os.environ | ({"PYTHONPATH": source} if source else {})
    start_time, start_usage = time.monotonic(), os.times()
    arguments = [*COMMAND, command, kits_directory, "--json"]
    result = json.loads(subprocess.run(arguments, stdout=subprocess.PIPE, env=environment).stdout)
    cpu_seconds = sum(os.times()[2:4]) - sum(start_usage[2:4])
    summary = result.get("verdict") or "{training} training, {rounds} rounds".format_map(
        Counter(worker["state"] for worker in result["workers"])
        + Counter(rounds=sum(worker["round"] is not None for worker in result["workers"]))
    )
    return time.monotonic() - start_time, cpu_seconds, summary


def print_times(title, kits_directory, options):
    for command in ("status", "audit"):
        rows = [
            [time_command(command, kits_directory, source) for source in options.sources]
            for _ in range(options.repeats)
        ]
        for source, results in zip(options.sources, zip(*rows, strict=True), strict=True):
            seconds, cpu_seconds, summaries = zip(*results, strict=True)
            print(
                f"{title}, {command} {source}: {' '.join(f'{value:.2f}' for value in seconds)} s, "
                f"{np.median(cpu_seconds):.2f} s of CPU; {'; '.join(sorted(set(summaries)))}",
                flush=True,
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=900)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--sources", nargs="+", default=[""])
    parser.add_argument("--loss-rate", type=float, default=0.0)
    parser.add_argument("--liveness-timeout-seconds", type=float, help="for too few cores")
    options = parser.parse_args()
    sites = np.arange(options.workers) * SITE_COUNT // options.workers
    network = Network(SITE_COUNT, Link(0.025, 1e9, options.loss_rate))
    drop_connections(network, SITE_COUNT - 1, 0, options.workers)
    with tempfile.TemporaryDirectory() as name:
        directory, kits_directory = Path(name), Path(name, "kits")
        job_path = write_job(directory, sites, options.liveness_timeout_seconds)
        shards = gradmesh.provision_job(job_path, kits_directory).shards
        gc.freeze()
        process_ids = [
            start_process(run_worker, network, site, directory, index, shards[index].path)
            for index, site in enumerate(sites)
        ]
        process_ids += [start_process(network.forward_packets, site) for site in range(SITE_COUNT)]
        try:
            wait_for_rounds(kits_directory, options.workers)
            print_times("no fault", kits_directory, options)
            failed_indexes = random.Random(0).sample(range(options.workers), options.workers // 20)
            for rank, index in enumerate(failed_indexes):
                os.kill(process_ids[index], signal.SIGSTOP if rank % 3 else signal.SIGKILL)
                if rank % 3 == 1:
                    drop_connections(network, sites[index], index, index)
            wait_for_rounds(kits_directory, options.workers - len(failed_indexes))
            print_times("5% failed", kits_directory, options)
        finally:
            for process_id in process_ids:
                kill_process(process_id)


if __name__ == "__main__":
    main()
