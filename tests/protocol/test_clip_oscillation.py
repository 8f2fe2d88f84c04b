"""The clip in simulated jobs whose model oscillates or overfits, and whose sites differ."""

import pytest
from threadpoolctl import threadpool_limits

pytest.importorskip("torch")

import pyarrow.parquet as pq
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


@pytest.fixture
def list_clipped_workers(tmp_path, monkeypatch):
    monkeypatch.setattr(FactoryModule, "create_model", create_model, raising=False)

    def simulate(batch_size, rounds, has_overlap=False, row_divisor=1):
        for index in range(TASK.worker_count):
            write_shard(TASK, index, path := tmp_path / f"shard-{index:02}.parquet")
            rows = pq.read_table(path)
            pq.write_table(rows[: len(rows) // row_divisor], path)
        sites = [{"name": f"site{i}", "workers": TASK.site_size} for i in range(TASK.site_count)]
        tables = {
            "data": {"shards": "shard-*", "numeric": INPUT_NAMES, "standardize": False},
            "model": {"factory": f"{FactoryModule.__module__}:FactoryModule"},
            "training": {"batch_size": batch_size, "local_steps": 1, "rounds": rounds},
            "tracking": {"overlap": has_overlap},
            "network": {"reroute_rounds": 3},
            "sites": sites,
        }
        write_job_file(tmp_path / "job.toml", tables)
        with threadpool_limits(1):
            return simulate_job(tmp_path / "job.toml").audit.clipped_workers

    return simulate


def test_the_site_with_the_highest_positive_rate_is_not_named_as_clipped(list_clipped_workers):
    assert list_clipped_workers(2048, 24, has_overlap=True) == ()


def test_a_shard_that_the_model_overfits_is_not_named_as_clipped(list_clipped_workers):
    assert list_clipped_workers(1536, 60, row_divisor=10) == ()
