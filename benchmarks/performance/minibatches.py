"""Prints the CPU time of one minibatch of the built-in models: its rows and its gradient."""

import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import typer

from gradmesh.data.sampler import ShardSampler
from gradmesh.data.synthetic import generate_dataset
from gradmesh.protocol import GradientTask
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.preflight import check_job
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.learner import create_learner
from gradmesh.worker.job_worker import limit_threads

# The model and the batch size of each case.
CASES = {
    "mlp": (ModelConfig(kind="mlp"), 512),
    "logistic": (ModelConfig(), 512),
    "mlp-64-rows": (ModelConfig(kind="mlp"), 64),
    "mlp-4096-rows": (ModelConfig(kind="mlp"), 4096),
    "mlp-50x21": (ModelConfig(kind="mlp", hidden_sizes=(50, 21), embedding_size=6), 300),
    "mlp-512x256": (ModelConfig(kind="mlp", hidden_sizes=(512, 256), embedding_size=16), 512),
}


def measure_step_seconds(
    manifest: Manifest, shard: Path, model_config: ModelConfig, batch_size: int, seconds: float
) -> float:
    encoding, training = manifest.encoding, TrainingConfig(batch_size=batch_size)
    trainer = create_trainer(model_config, encoding)
    sampler = ShardSampler(shard, encoding, batch_size, seed=0)
    learner = create_learner(trainer, sampler, 1.0, training)
    step_count, start = 0, time.thread_time()
    while (elapsed := time.thread_time() - start) < seconds:
        gradient = learner.compute_gradient(GradientTask(step_count, training.min_local_steps, 0))
        assert np.isfinite(gradient.loss)
        step_count = gradient.next_step_index
    return elapsed / step_count


def print_step_times(seconds: float = 0.3, repeat_count: int = 3, seed: int = 5) -> None:
    limit_threads(1)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        job_path = generate_dataset(directory, worker_count=2, row_count=200_000, seed=seed)
        manifest, shard = check_job(job_path).manifest, min(directory.glob("shards/*"))
        for case, arguments in CASES.items():
            times = [
                measure_step_seconds(manifest, shard, *arguments, seconds)
                for _ in range(repeat_count)
            ]
            print(f"{case}: {1e6 * statistics.median(times):.0f} us a minibatch")


if __name__ == "__main__":
    typer.run(print_step_times)
