"""PyTorch DDP and local SGD over gloo. After a failure all workers restart from a checkpoint."""

import os
from collections.abc import Sequence

import numpy as np
import torch
import torch.distributed as dist
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel

from benchmarks.peers.learner import ShardLearner
from benchmarks.peers.trial import Trial, Worker

RESTARTS_ALL_WORKERS = True
_MAX_GATHERED_VALUES = 50_000
# Over slow links the hops of a ring cost more than the root's bandwidth, up to this size.
_MAX_GATHERED_WAN_VALUES = 500_000
_CHECKPOINT_COUNT = {"small": 20, "large": 5}


def run_worker(worker: Worker) -> None:
    trial, settings = worker.trial, worker.trial.settings
    learner = ShardLearner(worker)
    first_round = _load_checkpoint(learner)
    address = f"tcp://{trial.hosts[0]}:{trial.base_port + worker.attempt}"
    dist.init_process_group("gloo", address, world_size=trial.worker_count, rank=worker.index)
    module = None
    if trial.system.startswith("ddp"):
        # All workers already have the same parameters and buffers, so no broadcast is needed. An
        # explicit `bucket_cap_mb` puts all dense gradients in one bucket.
        module = DistributedDataParallel(
            learner.module,
            gradient_as_bucket_view=True,
            init_sync=False,
            broadcast_buffers=False,
            bucket_cap_mb=25,
        )
        module.register_comm_hook(trial, _average_bucket)
    worker.wait_for_start()
    checkpoint_rounds = max(
        1, settings.round_count // _CHECKPOINT_COUNT[trial.dataset.workload_name]
    )
    for round_index in range(first_round, settings.round_count):
        for offset in range(settings.period):
            learner.run_step(round_index * settings.period + offset, module)
        if trial.system == "local-sgd-rows":
            _average_nonzero_rows(learner.module, trial)
        elif module is None:
            # Averaging in place saves the two copies that PeriodicModelAverager makes.
            _average_tensor(torch.from_numpy(learner.get_vector()), trial).wait()
        is_final = round_index + 1 == settings.round_count
        learner.record_model(is_final=is_final)
        if trial.has_faults and worker.index == 0 and (round_index + 1) % checkpoint_rounds == 0:
            _save_checkpoint(learner, round_index + 1)
    dist.barrier()


def _average_tensor(tensor: torch.Tensor, trial: Trial) -> Future[torch.Tensor]:
    """Average in place. gloo's ring takes 2 * (workers - 1) hops, so a small tensor takes two."""
    count = dist.get_world_size()
    is_wan = trial.scenario == "wan"
    if tensor.is_sparse and is_wan:
        return _create_future(_sum_rows(tensor.div_(count)))
    if tensor.numel() > (_MAX_GATHERED_WAN_VALUES if is_wan else _MAX_GATHERED_VALUES):
        work = dist.all_reduce(tensor.div_(count), async_op=True)
        return work.get_future().then(lambda future: future.value()[0])
    return gather_mean(tensor)


@torch.no_grad()
def _average_nonzero_rows(module: torch.nn.Module, trial: Trial) -> None:
    """Leave out the table rows that are zero on every worker, which PyTorch's averager does not."""
    table = module.embedding.weight.detach()
    dense = [p for p in module.parameters() if p is not module.embedding.weight]
    flags = (torch.linalg.vector_norm(table, dim=1) > 0).numpy()
    bitmaps = _exchange_parts([torch.from_numpy(np.packbits(flags))] * dist.get_world_size())
    indexes = np.flatnonzero(np.unpackbits(np.bitwise_or.reduce(bitmaps.numpy())))
    rows = table.index_select(0, torch.from_numpy(indexes))
    tensors, count = [rows, *dense], dist.get_world_size()
    sizes = [tensor.numel() for tensor in tensors]
    values = torch.cat([*(tensor.view(-1) for tensor in tensors), torch.zeros(-sum(sizes) % count)])
    # A reduce-scatter and an all-gather take one hop each, and a ring takes 2 * (count - 1).
    dtype = torch.float16 if trial.scenario == "wan" else torch.float32
    mean = _exchange_parts(values.to(dtype).chunk(count)).float().mean(dim=0)
    values = _exchange_parts([mean.to(dtype)] * count).view(-1)
    for tensor, part in zip(tensors, values[: sum(sizes)].split(sizes), strict=True):
        tensor.copy_(part.view_as(tensor))
    table.index_copy_(0, torch.from_numpy(indexes), rows)


def _exchange_parts(parts: Sequence[torch.Tensor]) -> torch.Tensor:
    """Send each worker its part, and return a row from each. All parts have one shape."""
    sent = torch.stack(parts)
    received = torch.empty_like(sent)
    dist.all_to_all_single(received, sent)
    return received


def gather_mean(tensor: torch.Tensor) -> Future[torch.Tensor]:
    count, is_root = dist.get_world_size(), dist.get_rank() == 0
    parts = [torch.empty_like(tensor) for _ in range(count)] if is_root else None
    dist.gather(tensor, parts, dst=0)
    dist.scatter(tensor, [torch.stack(parts).mean(dim=0)] * count if is_root else None, src=0)
    return _create_future(tensor)


def _sum_rows(gradient: torch.Tensor) -> torch.Tensor:
    """Sum a sparse gradient in one hop. gloo takes three passes around its ring."""
    rows, rank = gradient.coalesce(), dist.get_rank()
    # A row is its index plus 1, which float32 holds exactly, and its values.
    own = torch.cat([rows.indices().T + 1.0, rows.values()], dim=1)
    # A receive buffer may be longer than its message.
    parts = [
        own if peer == rank else torch.zeros(gradient._nnz(), own.shape[1])
        for peer in range(dist.get_world_size())
    ]
    peers = [peer for peer in range(len(parts)) if peer != rank]
    for work in [dist.irecv(parts[p], p) for p in peers] + [dist.isend(own, p) for p in peers]:
        work.wait()
    merged = torch.cat([part[: int(part[:, 0].count_nonzero())] for part in parts])
    indexes = merged[None, :, 0].long() - 1
    return torch.sparse_coo_tensor(indexes, merged[:, 1:], gradient.shape, check_invariants=False)


def _create_future(tensor: torch.Tensor) -> Future[torch.Tensor]:
    future = Future()
    future.set_result(tensor)
    return future


def _average_bucket(trial: Trial, bucket: dist.GradBucket) -> Future[torch.Tensor]:
    """PyTorch's own fp16 hook fails on a sparse gradient, which is sent uncompressed here."""
    buffer = bucket.buffer()
    if buffer.is_sparse or trial.system != "ddp-fp16":
        return _average_tensor(buffer, trial)
    return _average_tensor(buffer.half(), trial).then(lambda future: buffer.copy_(future.value()))


def _save_checkpoint(learner: ShardLearner, round_count: int) -> None:
    directory = learner.worker.trial.directory
    states = [item.state_dict() for item in (learner.module, *learner.optimizers)]
    torch.save((round_count, states), directory / "partial.pt")
    os.replace(directory / "partial.pt", directory / "checkpoint.pt")


def _load_checkpoint(learner: ShardLearner) -> int:
    path = learner.worker.trial.directory / "checkpoint.pt"
    if not path.exists():
        return 0
    round_count, states = torch.load(path, weights_only=True, mmap=True)
    for item, state in zip((learner.module, *learner.optimizers), states, strict=True):
        item.load_state_dict(state)
    return min(round_count, learner.worker.trial.settings.round_count - 1)
