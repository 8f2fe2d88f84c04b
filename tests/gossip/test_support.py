"""Skipping the blocks outside the support changes no bit of a job's result."""

import dataclasses

import numpy as np
import pytest

from gradmesh import buffers
from gradmesh.gossip.state import WorkerState
from gradmesh.gossip.steps import StepResult
from gradmesh.kernels.support import Support
from gradmesh.protocol import TrackingConfig
from gradmesh.simulation.faults import DiskLoss, DiskRollback, Kill, MessageFaults, Partition
from tests.gossip.cluster import Cluster, create_scenario, create_settings

SIZE = 60_001
ROW_SIZE = 20
FAULTS = (
    Kill(workers=(1,), start=0.2, end=0.22),
    DiskRollback(workers=(4,), start=0.3, backup=0.1),
    DiskLoss(workers=(2,), start=0.5),
    Partition(workers=(3,), start=0.6, end=0.85),
)


class RowSolver:
    """Touches one more row in each round, and gives a non-finite result in some."""

    def __init__(self, index):
        self._index = index

    def run_steps(self, task):
        rng = np.random.default_rng([self._index, task.step_index])
        start = rng.integers(SIZE - ROW_SIZE + 1) if task.step_index else SIZE - ROW_SIZE
        gradient, row = task.support.create_zeros_like(task.model), slice(start, start + ROW_SIZE)
        gradient[row] = np.nan if rng.random() < 0.05 else task.model[row] - rng.normal()
        model = np.subtract(task.model, (gradient + task.correction) / 4, out=task.model)
        return StepResult(model, gradient, 1.0, 1, b"" if task.include_solver_state else None)

    def restore_state(self, solver_state):
        """It has no state."""


def run_job(share_bits):
    tracking = TrackingConfig(large_model_parameters=1, share_bits=share_bits)
    scenario = create_scenario(
        *FAULTS,
        settings=create_settings(100, tracking=tracking),
        messages=MessageFaults(loss_rate=0.05, duplicate_rate=0.05),
    )
    initial_model = np.zeros(SIZE, np.float32)
    initial_model[1000:1100] = 1
    cluster = Cluster(
        dataclasses.replace(scenario, initial_model=initial_model, create_solver=RowSolver)
    )
    cluster.run_until(0.9)
    supports = [worker.core._context.state.ledger.support for worker in cluster.workers.values()]
    cluster.run()
    return cluster, supports


def list_results(cluster):
    states = cluster.read_states().values()
    return [(state.model.tobytes(), state.ledger.balance.tobytes()) for state in states]


@pytest.fixture(autouse=True)
def pool_small_vectors(monkeypatch):
    monkeypatch.setattr(buffers, "MIN_POOLED_BYTES", SIZE)
    yield
    buffers.release_free_blocks()


@pytest.mark.parametrize("share_bits", [4, 8])
def test_a_sparse_job_with_faults_has_the_bits_of_dense_passes(monkeypatch, share_bits):
    cluster, supports = run_job(share_bits)
    assert all(0.1 < support.flags.mean() < 0.75 for support in supports)
    cluster.assert_promises()
    monkeypatch.setattr(WorkerState, "measure_support", lambda _: None)
    assert list_results(cluster) == list_results(run_job(share_bits)[0])


def test_memory_of_another_owner_is_cleared():
    vector = np.ones(SIZE, np.float32)
    buffers.allocate_like(vector).fill(1)
    first, second = Support(SIZE), Support(SIZE)
    written = first.allocate_like(vector)
    assert not written.any()
    written[:100] = 1
    assert first.include_vector(written) == 1
    del written
    assert first.allocate_like(vector).any()
    assert not second.allocate_like(vector).any()


def test_a_dense_vector_ends_the_skipping():
    support = Support(SIZE)
    assert support.include_vector(np.full(SIZE, -2, np.float32)) == 2
    assert support.flags is None
