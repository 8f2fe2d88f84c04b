"""What the comparisons share: a run of `gradmesh train`, the loss, and PyTorch's Adam."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from threadpoolctl import threadpool_limits

from gradmesh.data.batch import Batch
from gradmesh.data.reader import read_all
from gradmesh.job import load_job
from gradmesh.provisioning.preflight import check_job
from gradmesh.training.model_file import load_model


class Task(NamedTuple):
    manifest: object
    shards: list[Batch]
    holdout: Batch


class ReferenceAdam:
    """PyTorch's Adam on a trainer's flat parameters, which it changes in place."""

    def __init__(self, parameters, **options):
        self._tensor = torch.from_numpy(parameters)
        self._optimizer = torch.optim.Adam([self._tensor], fused=True, **options)
        torch.set_flush_denormal(True)
        torch.set_num_threads(1)
        threadpool_limits(1)

    def apply_step(self, gradient, learning_rate):
        self._tensor.grad = torch.from_numpy(gradient)
        self._optimizer.param_groups[0]["lr"] = learning_rate
        self._optimizer.step()


def load_task(job_path: Path) -> Task:
    plan = check_job(job_path)
    manifest = plan.manifest
    shards = [read_all(Path(shard.path), manifest.encoding) for shard in plan.shards]
    holdout = read_all(job_path.parent / manifest.job.data.holdout, manifest.encoding)
    return Task(manifest, shards, holdout)


def select_rows(batch: Batch, rows) -> Batch:
    return Batch(batch.numeric[rows], batch.categorical[rows], batch.labels[rows])


def compute_log_loss(scores, probabilities) -> float:
    scores = np.clip(np.asarray(scores, float), 1e-9, 1 - 1e-9)
    return -float(np.mean(probabilities * np.log(scores) + (1 - probabilities) * np.log1p(-scores)))


def write_job(directory: Path, model: str, training: str = "") -> Path:
    path = directory / "job.toml"
    path.write_text(
        f'[data]\nshards = "shards/*"\nholdout = "holdout.parquet"\n[model]\n{model}\n'
        f"[training]\n{training}\n"
    )
    return path


def run_training(job_path: Path, holdout: Batch) -> tuple[np.ndarray, float]:
    """Run `gradmesh train`. Return its model's scores for `holdout`, and its seconds."""
    with tempfile.TemporaryDirectory() as directory:
        command = ["gradmesh", "train", str(job_path), "--output-directory", f"{directory}/run"]
        start_time = time.perf_counter()
        result = subprocess.run([sys.executable, "-m", *command], capture_output=True, text=True)
        seconds = time.perf_counter() - start_time
        if result.returncode:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        factory = load_job(job_path).model.factory
        model = load_model(Path(directory, "run", "model.safetensors"), factory)
        return model.trainer.predict(model.parameters, holdout), seconds
