"""A training loop on `MeshOptimizer`, with the peers' optimizers, schedule and batches."""

import time
from functools import partial

from torch import nn
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import DataLoader

from benchmarks.peers.learner import compute_rate_factor
from benchmarks.peers.models import compute_loss
from benchmarks.peers.systems import mesh_job
from benchmarks.peers.systems.mesh_job import run_service
from benchmarks.peers.systems.peer import ShardLearner
from benchmarks.peers.trial import Directories, Trial, Worker
from gradmesh.pytorch import MeshOptimizer

__all__ = ["prepare_trial", "run_service", "train_model"]


def prepare_trial(trial: Trial, directories: Directories) -> None:
    training = {"local_steps": trial.settings.batch_count}
    tables = {"model": {"kind": "external"}, "training": training}
    mesh_job.provision_job(trial, directories, tables)


def train_model(worker: Worker) -> nn.Module:
    learner = ShardLearner(worker)
    compute_factor = partial(compute_rate_factor, learner.settings)
    schedulers = [LambdaLR(item, partial(compute_factor, item)) for item in learner.optimizers]
    paths = mesh_job.copy_kit(worker), mesh_job.get_state_directory(worker)
    with MeshOptimizer(learner.model, learner.optimizers, *paths, schedulers) as optimizer:
        for batch in optimizer.iterate_batches(DataLoader(learner.batches, batch_size=None)):
            optimizer.zero_grad()
            loss = compute_loss(learner.model, batch)
            loss.backward()
            optimizer.step(loss)
        worker.record_finish(time.time())
        missing_workers = set(optimizer.missing_workers)
    mesh_job.record_errors(worker, missing_workers)
    return learner.model
