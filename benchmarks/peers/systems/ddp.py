"""DistributedDataParallel as PyTorch ships it: a ring in float32, with sparse gradients."""

import time

import torch
import torch.distributed as dist
from torch import nn

from benchmarks.peers.models import compute_loss
from benchmarks.peers.systems.exchange import create_gloo_options
from benchmarks.peers.systems.peer import ShardLearner, join_peers, run_service, wait_for_peers
from benchmarks.peers.trial import Worker

__all__ = ["run_service", "train_model"]


def train_model(worker: Worker) -> nn.Module:
    trial, batch_count = worker.trial, worker.trial.settings.batch_count
    learner, store = ShardLearner(worker), join_peers(worker)
    # init_process_group cannot select the address on which gloo listens.
    group = dist.ProcessGroup(store, worker.index, trial.task.worker_count)
    backend_type = dist.ProcessGroup.BackendType.GLOO
    options = create_gloo_options(worker, trial.timeout_seconds)
    backend = dist.ProcessGroupGloo(store, worker.index, group.size(), options)
    group._set_default_backend(backend_type)
    group._register_backend(torch.device("cpu"), backend_type, backend)
    module = nn.parallel.DistributedDataParallel(
        learner.model, process_group=group, init_sync=False
    )
    wait_for_peers(store, worker, "connected")
    for round_index in range(trial.settings.round_count):
        *first_indexes, last_index = range(
            round_index * batch_count, (round_index + 1) * batch_count
        )
        with module.no_sync():
            for index in first_indexes:
                (compute_loss(module, learner.batches[index]) / batch_count).backward()
        (compute_loss(module, learner.batches[last_index]) / batch_count).backward()
        learner.step_optimizers(round_index)
    worker.record_finish(time.time())
    wait_for_peers(store, worker, "finish")
    return learner.model
