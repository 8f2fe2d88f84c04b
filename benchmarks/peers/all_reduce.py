"""The time of DDP's dense all-reduce over gloo, with each worker behind an emulated link.

python -m benchmarks.all_reduce    # needs root, for the network namespaces
"""

import argparse
import statistics
import time

import torch
import torch.distributed as dist

from benchmarks.peers.network import Link, Network, get_site_address
from benchmarks.peers.processes import call_in_processes, kill_process, start_process

REPEAT_COUNT = 3


def time_all_reduce(network, index, arguments):
    """Return the median seconds for float32 and for float16."""
    network.enter_site(index)
    address = f"tcp://{get_site_address(0)}:7400"
    dist.init_process_group("gloo", address, world_size=arguments.workers, rank=index)
    medians = []
    for dtype in (torch.float32, torch.float16):
        values, durations = torch.ones(arguments.parameters, dtype=dtype), []
        for _ in range(REPEAT_COUNT):
            dist.barrier()
            start = time.monotonic()
            dist.all_reduce(values)
            durations.append(time.monotonic() - start)
        assert (values == arguments.workers**REPEAT_COUNT).all()
        medians.append(statistics.median(durations))
    return medians


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--parameters", type=int, default=40_000_000)
    parser.add_argument("--link-mbit", type=float, default=1000)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    network = Network(arguments.workers, Link(0.0, arguments.link_mbit * 1e6))
    indexes = range(arguments.workers)
    forwarders = [start_process(network.forward_packets, index) for index in indexes]
    try:
        results = call_in_processes(lambda i: time_all_reduce(network, i, arguments), indexes)
    finally:
        for forwarder in forwarders:
            kill_process(forwarder)
    print("all-reduce: {:.2f} s in float32, {:.2f} s in float16".format(*results[0]))


if __name__ == "__main__":
    main()
