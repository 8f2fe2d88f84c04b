"""The time of a round of a PyTorch loop on this machine, with `MeshOptimizer` or with DDP.

python -m benchmarks.performance.own_loop {small,sparse,large,dense} {mesh,ddp} [--workers 4]
"""

import argparse
import multiprocessing
import resource
import socket
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import distributed, nn
from torch.utils.data import DataLoader

from gradmesh.client.export import export_model
from gradmesh.provisioning.provision import provision_job
from gradmesh.pytorch import MeshOptimizer

WIDTH = 16


class Size(NamedTuple):
    row_count: int
    batch_size: int = 256
    key_count: int = 4
    hidden_sizes: tuple[int, ...] = (64,)


SIZES = {
    "small": Size(100),
    "sparse": Size(160_000),
    "large": Size(2_400_000, 4096, 10, (1024, 1024, 256)),
    "dense": Size(100, 64, 4, (4096, 4096, 4096, 1536)),
}


def create_program(name):
    torch.manual_seed(0)
    size = SIZES[name]
    table = nn.Embedding(size.row_count, WIDTH, sparse=size.row_count > 100)
    widths = pairwise([size.key_count * WIDTH, *size.hidden_sizes, 1])
    head = nn.Sequential(*(item for pair in widths for item in (nn.Linear(*pair), nn.ReLU())))[:-1]
    table_optimizer = (torch.optim.SparseAdam if table.sparse else torch.optim.Adam)([table.weight])
    module = nn.Sequential(table, nn.Flatten(), head)
    return module, [table_optimizer, torch.optim.Adam(head.parameters())]


def run_worker(arguments, directory, index):
    torch.set_num_threads(1)
    module, optimizers = create_program(arguments.model)
    torch.manual_seed(index)
    row_count, *shape, _ = SIZES[arguments.model]
    batches = DataLoader(torch.randint(row_count, (arguments.rounds, *shape)), None)
    if arguments.system == "ddp":
        address = f"file://{directory}/store"
        distributed.init_process_group("gloo", address, rank=index, world_size=arguments.workers)
        module = nn.parallel.DistributedDataParallel(module)
    else:
        paths = directory / f"kits/worker-{index}", directory / f"state-{index}"
        optimizers = [MeshOptimizer(module, optimizers, *paths)]
        batches = optimizers[0].iterate_batches(batches)
    times = []
    for keys in batches:
        times.append([time.perf_counter(), time.process_time(), time.thread_time()])
        module.zero_grad()
        (module(keys) - keys[:, :1] % 2).square().mean().backward()
        for optimizer in optimizers:
            optimizer.step()
    if index == 0:
        durations = 1000 * np.diff(times, axis=0)
        (median, *_), (mean, process, thread) = np.median(durations, 0), durations.mean(0)
        print(
            f"a round: median {median:.1f} ms, mean {mean:.1f} ms, with {process:.1f} ms of CPU, "
            f"of which the loop has {thread:.1f}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=SIZES)
    parser.add_argument("system", choices=["mesh", "ddp"])
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=200)
    arguments = parser.parse_args()
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(arguments.workers)]
    addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    for listener in listeners:
        listener.close()
    with tempfile.TemporaryDirectory() as name:
        (job_path := Path(name, "job.toml")).write_text(
            f'[model]\nkind = "external"\n[training]\nrounds = {arguments.rounds}\n'
            "local_steps = 1\n"
            f'[[sites]]\nname = "local"\nworkers = {arguments.workers}\naddresses = {addresses}\n'
        )
        provision_job(job_path, Path(name, "kits"))
        processes = [
            multiprocessing.Process(target=run_worker, args=(arguments, Path(name), index))
            for index in range(arguments.workers)
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        if arguments.system == "mesh":
            started_at = time.perf_counter()
            export_model(Path(name, "state-0"), Path(name, "model.safetensors"))
            print(f"export: {time.perf_counter() - started_at:.2f} s")
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024} MiB")


if __name__ == "__main__":
    main()
