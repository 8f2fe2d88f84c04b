"""Times rounds on firewalled sites with narrow links, and compares their bytes with `check`.

    python -m benchmarks.performance.topologies {neutral,chain,outbound,open} [--site-workers 6]

Each site is a network namespace without any other route. This needs root, or
`unshare --user --map-root-user`.
"""

import argparse
import multiprocessing
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import gradmesh
from benchmarks.peers.network import Link, Network, get_site_address
from benchmarks.peers.processes import kill_process, start_process
from gradmesh.provisioning.traffic import Transfer, find_busiest_link
from gradmesh.worker.driver import WorkerDriver

# The sites that each site dials, and the links on the longest path between two sites.
TOPOLOGIES = {
    "open": ([[0, 1, 2, 3]] * 4, 1),
    # Site 0 has three workers without rows. The others accept connections only from inside.
    "neutral": ([[0], [0, 1], [0, 2], [0, 3]], 2),
    "chain": ([[0], [0, 1], [1, 2], [2, 3]], 3),
    # No worker of site 3 accepts a connection.
    "outbound": ([[0, 1, 2]] * 4, 1),
}
MODELS = {
    "dense": "hidden_sizes = [1024, 1024]",
    "sparse": "embedding_size = 64",
    "small": "hidden_sizes = [256, 256]",
}
# The first rounds carry calibrations of the defence more often than later ones.
WARMUP_ROUND_COUNT = 14


def write_job(directory, options, worker_counts):
    generator, sites = np.random.default_rng(0), ""
    all_dials, _ = TOPOLOGIES[options.topology]
    for site, (dials, count) in enumerate(zip(all_dials, worker_counts, strict=True)):
        port_count = count * any(site in item for item in all_dials)
        addresses = [f"{get_site_address(site)}:{7400 + rank}" for rank in range(port_count)]
        sites += f'[[sites]]\nname = "{site}"\nworkers = {count}\naddresses = {addresses}\n'
        sites += f"dials = {list(map(str, dials))}\n"
    for index in range(sum(worker_counts)):
        row_count = 0 if options.topology == "neutral" and index < worker_counts[0] else 20_000
        columns = {f"x{i}": generator.normal(size=row_count) for i in range(4)}
        for i in range(8 * (options.model == "sparse")):
            keys = generator.zipf(1.1, row_count) % 50_000
            columns[f"key{i}"] = pa.array([f"k{key}" for key in keys], pa.string())
        columns["label"] = (columns["x0"] + generator.normal(size=row_count) > 1).astype(int)
        pq.write_table(pa.table(columns), directory / f"{index}.parquet")
    (job_path := directory / "job.toml").write_text(
        f'[data]\nshards = "*.parquet"\n[model]\nkind = "mlp"\n{MODELS[options.model]}\n'
        f"[training]\nrounds = 100_000\nlocal_steps = 1\nbatch_size = {options.batch_size}\n"
        f'optimizer = "{"soap" if options.model == "sparse" else "sgd"}"\n{sites}'
    )
    return job_path


def run_worker(network, site, directory, index, round_number):
    def report_progress(driver):
        round_number.value = driver.get_status().round or 0
        report_worker_progress(driver)

    if index == 0:
        report_worker_progress = WorkerDriver._report_progress
        WorkerDriver._report_progress = report_progress
    network.enter_site(site)
    paths = f"kits/worker-{index}", f"{index}.parquet", f"state-{index}"
    gradmesh.run_worker(*(directory / path for path in paths))


def sample_rounds(network, round_number, round_count):
    """Return the time and the bytes on each link at the end of each round after the warm-up."""
    times, link_bytes = [], []
    for target in range(WARMUP_ROUND_COUNT, WARMUP_ROUND_COUNT + round_count + 1):
        while round_number.value < target:
            time.sleep(0.005)
        times.append(time.monotonic())
        link_bytes.append([list(row) for row in network.link_bytes])
    return np.array(times), np.array(link_bytes)


def compute_floor(options, plan, worker_count):
    """A site's sum crosses a link, and then the total crosses it in the other direction.

    A site without a dialable worker cannot add its vectors or pass a total on. Longer paths add
    only their delay, because a relay could forward each stripe at once.
    """

    def count_bytes(mask):
        link = find_busiest_link([[Transfer("a", "b", mask)]], plan.manifest, plan.shard_paths)
        return link.byte_count

    masks = [(1 << options.site_workers) - 1 << worker_count - options.site_workers]
    masks.append((1 << worker_count) - 1)
    factor = 1.0
    if options.topology == "outbound":
        # Its workers could spread over the links to the three other sites.
        masks[0], factor = 1 << worker_count - 1, options.site_workers / 3
    delay_seconds = max(2, TOPOLOGIES[options.topology][1]) * options.round_trip_seconds / 2
    return 8 * factor * sum(map(count_bytes, masks)) / options.bits_per_second + delay_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", choices=TOPOLOGIES)
    parser.add_argument("--model", choices=MODELS, default="dense")
    parser.add_argument("--site-workers", type=int, default=6)
    parser.add_argument("--batch-size", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--round-trip-seconds", type=float, default=0.05)
    parser.add_argument("--bits-per-second", type=float, default=16e6)
    options = parser.parse_args()
    worker_counts = [3 if options.topology == "neutral" else options.site_workers]
    worker_counts += [options.site_workers] * 3
    network = Network(4, Link(options.round_trip_seconds / 2, options.bits_per_second))
    for site in range(4):
        network.enter_site(site)
        subprocess.run(["ip", "link", "set", "site", "mtu", "9000"], check=True)
    with tempfile.TemporaryDirectory() as name:
        job_path = write_job(directory := Path(name), options, worker_counts)
        plan, layout = gradmesh.check_job(job_path)
        gradmesh.provision_job(job_path, directory / "kits")
        round_number = multiprocessing.RawValue("q", 0)
        process_ids = [start_process(network.forward_packets, site) for site in range(4)]
        for index, site in enumerate(np.repeat(range(4), worker_counts)):
            arguments = network, site, directory, index, round_number
            process_ids.append(start_process(run_worker, *arguments))
        times, link_bytes = sample_rounds(network, round_number, options.rounds)
        for process_id in process_ids:
            kill_process(process_id)
        floor_seconds = compute_floor(options, plan, sum(worker_counts))
    megabytes = (link_bytes[-1] - link_bytes[0]) / options.rounds / 1e6
    seconds = np.diff(times).mean()
    print(f"MB a round, by source and destination:\n{megabytes.round(2)}")
    print(
        f"busiest link: {megabytes.max():.2f} MB, and {layout.busiest_link.byte_count / 1e6:.2f} "
        f"predicted\na round: {seconds:.2f} s, which is {seconds / floor_seconds:.1f} times the "
        f"floor of {floor_seconds:.2f} s"
    )


if __name__ == "__main__":
    main()
