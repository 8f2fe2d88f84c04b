"""PyTorch DDP and local SGD over gloo. After a failure all workers restart from a checkpoint."""

import os

import torch
import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from torch.nn.parallel import DistributedDataParallel

from benchmarks.peers.learner import ShardLearner
from benchmarks.peers.trial import Worker

RESTARTS_ALL_WORKERS = True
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
        if trial.system == "ddp-fp16":
            module.register_comm_hook(None, fp16_compress_hook)
    worker.wait_for_start()
    checkpoint_rounds = max(
        1, settings.round_count // _CHECKPOINT_COUNT[trial.dataset.workload_name]
    )
    for round_index in range(first_round, settings.round_count):
        for offset in range(settings.period):
            learner.run_step(round_index * settings.period + offset, module)
        if module is None:
            # One all-reduce in place saves the two copies that PeriodicModelAverager makes.
            dist.all_reduce(torch.from_numpy(learner.get_vector()).div_(trial.worker_count))
        is_final = round_index + 1 == settings.round_count
        learner.record_model(is_final=is_final)
        if trial.has_faults and worker.index == 0 and (round_index + 1) % checkpoint_rounds == 0:
            _save_checkpoint(learner, round_index + 1)
    dist.barrier()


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
