"""A lost disk and its reset leave a converged model in place, with the default optimizer."""

import dataclasses
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from gradmesh.gossip.joining import JoinGate
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.gossip.warmup import LedgerWarmup
from gradmesh.protocol import ProtocolSettings, TrackingConfig
from gradmesh.simulation.faults import DiskLoss, DiskRollback, Pause
from gradmesh.simulation.scenario import Timing
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.solver import create_solver
from tests.gossip.cluster import WEIGHT_TOLERANCE, Cluster, create_scenario, measure_weight_error

WORKER_COUNT = 8
ROUNDS = 500
# A message and a sync each take as long as the computation of a round.
SLOW_EXCHANGE = Timing(sync_seconds=0.01, local_latency_seconds=0.01)


def create_adam_solver(index, rounds=ROUNDS):
    center = np.eye(WORKER_COUNT)[index]
    trainer = SimpleNamespace(
        layout=ParameterLayout([TensorSpec("mean", (WORKER_COUNT,))]),
        compute_gradient=lambda model, _: (1.0, model - center),
    )
    batches = SimpleNamespace(read_batch=lambda _: SimpleNamespace(labels=[0]))
    return create_solver(trainer, batches, TrainingConfig(rounds=rounds, local_steps=1))


@pytest.mark.parametrize(
    ("fault", "large_model_parameters"),
    [
        (DiskRollback(workers=(2,), start=0.4, backup=0.2), 1),
        (DiskLoss(workers=(2,), start=0.4), 2**20),
    ],
)
def test_weights_stay_equal_after_a_reset_with_a_slow_exchange(fault, large_model_parameters):
    tracking = TrackingConfig(large_model_parameters=large_model_parameters)
    scenario = create_scenario(
        fault,
        settings=ProtocolSettings(rounds=ROUNDS, tracking=tracking),
        topology=create_topology([WORKER_COUNT]),
        timing=SLOW_EXCHANGE,
        seed=1,
    )
    cluster = Cluster(dataclasses.replace(scenario, create_solver=create_adam_solver))
    cluster.run()
    assert cluster.get_resets() == [("lost_disk", 2)]
    assert measure_weight_error(cluster) < 0.01
    cluster.assert_promises()


def test_warmup_ends_without_a_live_worker_that_never_joins(monkeypatch):
    cluster = Cluster(create_scenario(DiskLoss(workers=(2,), start=0.3)))
    cluster.run_until(0.2)
    monkeypatch.setattr(JoinGate, "is_open", lambda *_: False)
    cluster.run_until(0.6)
    factors, start_round = [], LedgerWarmup.start_round

    def record_factor(warmup, now):
        factors.append(start_round(warmup, now))
        return factors[-1]

    monkeypatch.setattr(LedgerWarmup, "start_round", record_factor)
    cluster.run_until(0.9)
    assert np.mean(factors) > 0.5


def test_warmup_waits_for_workers_that_stall_at_a_late_reset():
    scenario = create_scenario(
        Pause(workers=(0, 4), start=0.66, end=0.98),
        DiskLoss(workers=(2,), start=0.62),
        settings=ProtocolSettings(rounds=ROUNDS),
        topology=create_topology([WORKER_COUNT]),
        seed=1,
    )
    cluster = Cluster(dataclasses.replace(scenario, create_solver=create_adam_solver))
    cluster.run()
    assert cluster.get_resets() == [("lost_disk", 2)]
    assert measure_weight_error(cluster) < 0.01
    cluster.assert_promises()


def test_weights_stay_equal_if_a_worker_is_paused_just_after_a_reset():
    # The reset leaves the settling rounds, and the pause is shorter than a long absence.
    scenario = create_scenario(
        Pause(workers=(5,), start=0.47, end=0.65),
        DiskLoss(workers=(2,), start=0.4125),
        settings=ProtocolSettings(rounds=800),
        topology=create_topology([WORKER_COUNT]),
        timing=Timing(sync_seconds=0.003, local_latency_seconds=0.003),
        seed=1,
    )
    create_long_solver = partial(create_adam_solver, rounds=800)
    cluster = Cluster(dataclasses.replace(scenario, create_solver=create_long_solver))
    cluster.run()
    assert cluster.get_resets() == [("lost_disk", 2)]
    assert cluster.count_events(0, "extension") == 1
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()
