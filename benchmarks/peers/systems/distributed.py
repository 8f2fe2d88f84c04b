"""PyTorch DDP and local SGD over gloo. After a failure all workers restart from a checkpoint."""

import os

import torch
import torch.distributed as dist
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel

from benchmarks.peers.learner import ShardLearner
from benchmarks.peers.trial import Worker

RESTARTS_ALL_WORKERS = True
_MAX_GATHERED_VALUES = 50_000
_CHECKPOINT_COUNT = {"small": 20, "large": 5}


def run_worker(worker: Worker) -> None:
    trial, settings = worker.trial, worker.trial.settings
    learner = ShardLearner(worker)
    first_round = _load_checkpoint(learner)
    address = f"tcp://{trial.hosts[0]}:{trial.base_port + worker.attempt}"
    dist.init_process_group("gloo", address, world_size=trial.worker_count, rank=worker.index)
    module = None
    if trial.system != "local-sgd":
        # All workers already have the same parameters, so no broadcast is needed.
        module = DistributedDataParallel(
            learner.module, gradient_as_bucket_view=True, init_sync=False
        )
        module.register_comm_hook(trial.system == "ddp-fp16", _average_bucket)
    worker.wait_for_start()
    checkpoint_rounds = max(
        1, settings.round_count // _CHECKPOINT_COUNT[trial.dataset.workload_name]
    )
    for round_index in range(first_round, settings.round_count):
        for offset in range(settings.period):
            learner.run_step(round_index * settings.period + offset, module)
        if module is None:
            # Averaging in place saves the two copies that PeriodicModelAverager makes.
            _average_tensor(torch.from_numpy(learner.get_vector())).wait()
        is_final = round_index + 1 == settings.round_count
        learner.record_model(is_final=is_final)
        if trial.has_faults and worker.index == 0 and (round_index + 1) % checkpoint_rounds == 0:
            _save_checkpoint(learner, round_index + 1)
    dist.barrier()


def _average_tensor(tensor: torch.Tensor) -> Future[torch.Tensor]:
    """Average in place. gloo's ring takes 2 * (workers - 1) hops, so a small tensor takes two."""
    count, is_root = dist.get_world_size(), dist.get_rank() == 0
    if tensor.numel() > _MAX_GATHERED_VALUES:
        work = dist.all_reduce(tensor.div_(count), async_op=True)
        return work.get_future().then(lambda future: future.value()[0])
    parts = [torch.empty_like(tensor) for _ in range(count)] if is_root else None
    dist.gather(tensor, parts, dst=0)
    dist.scatter(tensor, [torch.stack(parts).mean(dim=0)] * count if is_root else None, src=0)
    future = Future()
    future.set_result(tensor)
    return future


def _average_bucket(is_compressed: bool, bucket: dist.GradBucket) -> Future[torch.Tensor]:
    """PyTorch's own fp16 hook fails on a sparse gradient, which is sent uncompressed here."""
    buffer = bucket.buffer()
    if buffer.is_sparse or not is_compressed:
        return _average_tensor(buffer)
    return _average_tensor(buffer.half()).then(lambda future: buffer.copy_(future.value()))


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
