"""`gradmesh worker` with the benchmark's module from a factory, and the default optimizer."""

import json
from collections.abc import Callable
from datetime import datetime
from functools import partial
from importlib.metadata import version
from pathlib import Path

from safetensors import safe_open
from torch import Tensor, nn

import gradmesh
from benchmarks.peers.processes import map_in_processes
from benchmarks.peers.shards import write_shard
from benchmarks.peers.systems import mesh_job
from benchmarks.peers.systems.mesh_job import run_service
from benchmarks.peers.task import INPUT_NAMES, Task
from benchmarks.peers.trial import Directories, Trial, Worker
from benchmarks.peers.workloads import BATCH_SIZE
from gradmesh.pytorch import load_module

__all__ = ["prepare_trial", "run_service", "train_model"]

_FACTORY = f"{__name__}:FactoryModule"
# The keys are row indexes already, and must reach the module unchanged.
_DATA_TABLE = {"shards": "unused", "numeric": INPUT_NAMES, "standardize": False}


class FactoryModule(nn.Module):
    """A factory receives no arguments of the caller, so each process sets `create_model`."""

    create_model: Callable[[], nn.Module]

    def __init__(self, config: object, encoding: object) -> None:
        super().__init__()
        self.model = FactoryModule.create_model()

    def forward(self, numeric: Tensor, categorical: Tensor) -> Tensor:
        return self.model(numeric)


def prepare_trial(trial: Trial, directories: Directories) -> None:
    FactoryModule.create_model = trial.workload.create_model
    mesh_job.write_job_file(directories.state / "data.toml", {"data": _DATA_TABLE})
    indexes = range(trial.task.worker_count)
    paths = map_in_processes(partial(_write_statistics, trial.task, directories), indexes)
    minibatch_size = trial.settings.minibatch_size
    step_count = trial.settings.batch_count * BATCH_SIZE // minibatch_size
    training = {"batch_size": minibatch_size, "local_steps": step_count}
    tables = {"data": _DATA_TABLE, "model": {"factory": _FACTORY}, "training": training}
    if trial.settings.sampling_variance is not None:
        training["sampling_variance"] = trial.settings.sampling_variance
    if (count := trial.settings.lookahead_count) is not None:
        training["lookahead_steps"] = count * BATCH_SIZE // minibatch_size
    if trial.settings.has_overlap:
        tables["tracking"] = {"overlap": True}
    mesh_job.provision_job(trial, directories, tables, paths[0].parent)


def train_model(worker: Worker) -> nn.Module:
    FactoryModule.create_model = worker.create_model
    # Another processor can round a probability differently, which changes the shard's digest.
    path = gradmesh.run_worker(
        mesh_job.copy_kit(worker),
        worker.shard_path,
        mesh_job.get_state_directory(worker),
        thread_count=worker.trial.thread_count,
        accept_new_data=True,
    )
    # The worker can linger after this event.
    event = mesh_job.find_events(worker, "finished")[0]
    worker.record_finish(datetime.fromisoformat(event["time"]).timestamp())
    with safe_open(path, "numpy") as file:
        lists = (json.loads(file.metadata()[f"{kind}_workers"]) for kind in ("missing", "clipped"))
        mesh_job.record_errors(worker, {index for items in lists for index in items})
    FactoryModule.create_model = worker.trial.workload.create_model
    return load_module(path, _FACTORY).model


def _write_statistics(task: Task, directories: Directories, worker_index: int) -> Path:
    """Summarize a shard once. A shard that only another machine needs is not kept."""
    shard_path = directories.get_shard_path(task, worker_index)
    path = shard_path.parent / f"statistics-{version('gradmesh')}" / f"{worker_index}.json"
    if not path.exists():
        is_temporary = not shard_path.exists()
        write_shard(task, worker_index, shard_path)
        gradmesh.write_statistics(directories.state / "data.toml", shard_path, path)
        if is_temporary:
            shard_path.unlink()
    return path
