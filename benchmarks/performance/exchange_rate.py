"""Rounds a second of real worker processes that exchange a small model and compute nothing.

With --ddp, it also times DistributedDataParallel over gloo on the same model, without TLS or a log.
"""

import argparse
import tempfile
import time
from pathlib import Path

from benchmarks.performance.instrumented_run import (
    create_job,
    describe_vector_model,
    run_job,
    sum_increase,
)

DDP_ROUNDS = 500


def run_ddp_worker(index, arguments, directory):
    """Time backward passes with the ring all-reduce, and with a gather and a scatter."""
    import torch
    import torch.distributed as dist

    def gather_mean(tensor):
        count, is_root = arguments.workers, index == 0
        parts = [torch.empty_like(tensor) for _ in range(count)] if is_root else None
        dist.gather(tensor, parts, dst=0)
        means = [torch.stack(parts).mean(dim=0)] * count if is_root else None
        dist.scatter(tensor, means, src=0)
        future = torch.futures.Future()
        future.set_result(tensor)
        return future

    torch.set_num_threads(1)
    address = f"file://{directory}/store"
    dist.init_process_group("gloo", address, world_size=arguments.workers, rank=index)
    rates = []
    for has_hook in (False, True):
        layer = torch.nn.Linear(arguments.parameters, 1, bias=False)
        module = torch.nn.parallel.DistributedDataParallel(layer, gradient_as_bucket_view=True)
        if has_hook:
            module.register_comm_hook(None, lambda _, bucket: gather_mean(bucket.buffer()))
        inputs, times = torch.ones(arguments.parameters), []
        for _ in range(DDP_ROUNDS):
            module(inputs).backward()
            times.append(time.monotonic())
        del times[: DDP_ROUNDS // 10]
        rates.append((len(times) - 1) / (times[-1] - times[0]))
    if index == 0:
        Path(directory, "rates").write_text(" ".join(map(str, rates)))
    dist.destroy_process_group()


def measure_ddp_rates(arguments):
    import torch.multiprocessing

    with tempfile.TemporaryDirectory() as directory:
        torch.multiprocessing.spawn(run_ddp_worker, (arguments, directory), arguments.workers)
        return [float(rate) for rate in Path(directory, "rates").read_text().split()]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=5000)
    parser.add_argument("--parameters", type=int, default=10_000)
    parser.add_argument("--ddp", action="store_true", help="compare with PyTorch DDP")
    arguments = parser.parse_args()
    tables = f"[training]\nrounds = {arguments.rounds}\n"
    with tempfile.TemporaryDirectory() as directory:
        job_path = create_job(
            directory, arguments.workers, tables + describe_vector_model(arguments.parameters)
        )
        _, samples, _ = run_job(job_path, period=arguments.rounds // 20)
    samples = [rows[1:] for rows in samples]
    round_count = sum_increase(samples, "round_count")
    print(f"CPU: {sum_increase(samples, 'cpu_seconds') / round_count * 1e6:.0f} us a round")
    rate = round_count / sum_increase(samples, "time")
    print(f"{rate:.0f} rounds/s for each worker")
    if arguments.ddp:
        for name, ddp_rate in zip(("ring", "gather"), measure_ddp_rates(arguments), strict=True):
            print(f"DDP, {name}: {ddp_rate:.0f} rounds a second, ratio {rate / ddp_rate:.2f}")


if __name__ == "__main__":
    main()
