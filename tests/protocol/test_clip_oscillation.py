"""The clip in a simulated job whose model oscillates, and whose sites differ in positive rate."""

import pytest
from threadpoolctl import threadpool_limits

pytest.importorskip("torch")

import torch

from benchmarks.peers.models import SparseModel
from benchmarks.peers.shards import write_shard
from benchmarks.peers.systems.mesh_factory import FactoryModule
from benchmarks.peers.systems.mesh_job import write_job_file
from benchmarks.peers.task import INPUT_NAMES, Task
from gradmesh.simulation.job_simulation import simulate_job

TASK = Task(scale=0.002, worker_count=24, site_count=6, min_shard_row_count=30_000, seed=1)


def create_model():
    torch.manual_seed(TASK.seed)
    return SparseModel(TASK)


def test_the_site_with_the_highest_positive_rate_is_not_named_as_clipped(tmp_path, monkeypatch):
    monkeypatch.setattr(FactoryModule, "create_model", create_model, raising=False)
    for index in range(TASK.worker_count):
        write_shard(TASK, index, tmp_path / f"shard-{index:02}.parquet")
    tables = {
        "data": {"shards": "shard-*", "numeric": INPUT_NAMES, "standardize": False},
        "model": {"factory": f"{FactoryModule.__module__}:FactoryModule"},
        "training": {"batch_size": 2048, "local_steps": 1, "rounds": 24},
        "tracking": {"overlap": True},
        "network": {"reroute_rounds": 3},
        "sites": [{"name": f"site{i}", "workers": TASK.site_size} for i in range(TASK.site_count)],
    }
    write_job_file(tmp_path / "job.toml", tables)
    with threadpool_limits(1):
        audit = simulate_job(tmp_path / "job.toml").audit
    assert audit.clipped_workers == ()
