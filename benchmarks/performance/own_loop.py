"""The time of a round of a PyTorch loop on this machine, with `MeshOptimizer` or with DDP.

python -m benchmarks.performance.own_loop {small,sparse} {mesh,ddp} [--workers 3] [--rounds 200]
"""

import argparse
import multiprocessing
import socket
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
from torch import distributed, nn
from torch.utils.data import DataLoader

from gradmesh.provisioning.provision import provision_job
from gradmesh.pytorch import MeshOptimizer

BATCH_SIZE, KEY_COUNT, WIDTH = 256, 4, 16
TABLE_ROW_COUNTS = {"small": 100, "sparse": 160_000}


def create_program(name):
    torch.manual_seed(0)
    table = nn.Embedding(TABLE_ROW_COUNTS[name], WIDTH, sparse=name == "sparse")
    head = nn.Sequential(nn.Linear(KEY_COUNT * WIDTH, 64), nn.ReLU(), nn.Linear(64, 1))
    table_optimizer = (torch.optim.SparseAdam if table.sparse else torch.optim.Adam)([table.weight])
    module = nn.Sequential(table, nn.Flatten(), head)
    return module, [table_optimizer, torch.optim.Adam(head.parameters())]


def run_worker(arguments, directory, index):
    torch.set_num_threads(1)
    module, optimizers = create_program(arguments.model)
    torch.manual_seed(index)
    shape = arguments.rounds, BATCH_SIZE, KEY_COUNT
    batches = DataLoader(torch.randint(TABLE_ROW_COUNTS[arguments.model], shape), None)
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
        wall, process, thread = map(statistics.median, 1000 * np.diff(times, axis=0).T)
        print(f"{wall:.2f} ms a round; CPU: {process:.2f} ms, of which the loop has {thread:.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=TABLE_ROW_COUNTS)
    parser.add_argument("system", choices=["mesh", "ddp"])
    parser.add_argument("--workers", type=int, default=3)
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


if __name__ == "__main__":
    main()
