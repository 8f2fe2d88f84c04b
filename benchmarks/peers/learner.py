"""The PyTorch training step of the peers, and central training, which sets the target."""

import time
from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch.optim import Optimizer

from benchmarks.peers.trial import Settings, Worker
from benchmarks.peers.workloads import Dataset
from gradmesh.data.batch import Batch, concatenate_batches
from gradmesh.data.sampler import ShardSampler
from gradmesh.optimizers.schedule import compute_schedule_factor
from gradmesh.training.config import TrainingConfig
from gradmesh.training.pytorch.flat_module import FlatModule


class Learner:
    """The model and its optimizers: fused Adam, and SparseAdam for a sparse table."""

    def __init__(self, dataset: Dataset, settings: Settings, shards: list[Path]) -> None:
        torch.set_num_threads(settings.threads)
        torch.set_flush_denormal(True)
        self.settings = settings
        self._schedule = TrainingConfig(
            rounds=settings.steps,
            schedule=settings.schedule,
            warmup_fraction=settings.warmup_fraction,
        )
        self.module = dataset.trainer.create_module(dataset.trainer.create_parameters(0)).train()
        self.flat_module = FlatModule(self.module)
        self._samplers = [
            ShardSampler(shard, dataset.encoding, settings.batch_size, dataset.shards.index(shard))
            for shard in shards
        ]
        self._read_batch(0)
        tables = [m.weight for m in self.module.modules() if isinstance(m, nn.Embedding)]
        dense = [p for p in self.module.parameters() if p not in set(tables)]
        l2 = dataset.workload.model.l2 or 0.0
        groups = [
            {"params": [p for p in dense if p.dim() > 1], "weight_decay": l2},
            {"params": [p for p in dense if p.dim() == 1]},
        ]
        options = {"lr": settings.learning_rate, "eps": settings.epsilon}
        options["betas"] = (settings.momentum, settings.beta2)
        self.optimizers: list[Optimizer] = [torch.optim.Adam(groups, fused=True, **options)]
        if tables:
            self.optimizers.append(torch.optim.SparseAdam(tables, **options))

    def compute_gradients(self, step_index: int, module: nn.Module | None = None) -> None:
        batch = self._read_batch(step_index)
        self.module.zero_grad()
        inputs = torch.tensor(batch.numeric), torch.tensor(batch.categorical, dtype=torch.int64)
        logits = (module or self.module)(*inputs)[:, 0]
        labels = torch.tensor(batch.labels)
        nn.functional.binary_cross_entropy_with_logits(logits, labels).backward()

    def set_learning_rate(self, position: int) -> None:
        factor = compute_schedule_factor(self._schedule, position)
        for optimizer in self.optimizers:
            is_table = isinstance(optimizer, torch.optim.SparseAdam)
            rate = self.settings.learning_rate * (
                self.settings.table_rate_factor if is_table else 1
            )
            for group in optimizer.param_groups:
                group["lr"] = rate * factor

    def run_step(self, step_index: int, module: nn.Module | None = None) -> None:
        self.compute_gradients(step_index, module)
        self.set_learning_rate(step_index)
        for optimizer in self.optimizers:
            optimizer.step()

    def _read_batch(self, step_index: int) -> Batch:
        batches = [sampler.read_batch(step_index) for sampler in self._samplers]
        return batches[0] if len(batches) == 1 else concatenate_batches(batches)


class ShardLearner(Learner):
    """The learner of one worker process."""

    def __init__(self, worker: Worker) -> None:
        dataset = worker.trial.dataset
        super().__init__(dataset, worker.trial.settings, [dataset.shards[worker.index]])
        self.worker = worker
        self._vector = self.flat_module.create_vector()
        self.flat_module.bind_vector(self._vector)

    def run_step(self, step_index: int, module: nn.Module | None = None) -> None:
        start = time.thread_time()
        super().run_step(step_index, module)
        self.worker.apply_slowdown(time.thread_time() - start)

    def get_vector(self) -> np.ndarray:
        """Return the parameters, without a copy."""
        return self.flat_module.store_vector(self._vector)

    def record_model(self, *, is_final: bool) -> None:
        if is_final or self.worker.is_snapshot_due:
            self.worker.save_snapshot(self.get_vector())


def compute_central_loss(dataset: Dataset, settings: Settings) -> float:
    """Train one model on a minibatch from every shard in each step. Return its held-out loss."""
    learner = Learner(dataset, settings, dataset.shards)
    for step_index in range(settings.steps):
        learner.run_step(step_index)
    return dataset.compute_holdout_loss(learner.flat_module.create_vector())
