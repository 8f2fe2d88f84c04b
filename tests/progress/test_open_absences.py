"""Absences that the job does not repair yet. docs/known-issues.md describes each."""

import numpy as np
import pytest

from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Step
from gradmesh.protocol.progress.ledger import StepUpdate
from gradmesh.simulation.faults import Stall
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config
from tests.progress.logs import JobLog
from tests.progress.test_deviations import compute_max_deviation
from tests.protocol.cluster import apply_fault, create_simulator, run_to_position

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_under_steady_churn_an_unnamed_worker_has_its_fault_free_loss():
    """Worker `i` has the loss `1 + (x - centers[i])**2`. Worker 0 returns at 97%."""
    centers, model, log = np.r_[15, [1, -1] * 15], np.zeros(1, np.float32), JobLog(31)
    layout = ParameterLayout([TensorSpec("weights", (1,))])
    optimizer = Optimizer(layout, create_config(rounds=1000, optimizer="adam"), model)
    while (plan := log.plan).needs_gradients:
        absent = [0] * (850 <= plan.round < 970) + [21 + plan.round // 10 % 10]
        if isinstance(log.append_round(absent), StepUpdate):
            factors = np.array([plan.weight_factors.get(index, 1.0) for index in range(31)])
            factors[absent] = 0
            gradient = model - np.float32(np.average(centers, weights=factors))
            optimizer.apply_step(Step(gradient, plan.position, 0))
    ratios = (1 + (model - centers) ** 2) / (1 + (centers.mean() - centers) ** 2)
    assert np.delete(ratios, log.summarize_weights().missing_workers).max() < 1.02


def test_an_unnamed_worker_has_its_weight_at_a_long_memory_without_a_restore():
    log = JobLog(20, 800)
    log.append_rounds(570)
    log.append_rounds(18, [5], has_expired_rows=True)
    assert log.finish_job().missing_workers or compute_max_deviation(log, 5) <= 0.02


def test_a_short_job_repairs_an_absence_without_a_restore():
    log = JobLog(6, 30)
    log.append_rounds(15, [1])
    log.append_amendment("remove", 5)
    assert not log.finish_job().missing_workers


def test_a_connected_worker_with_one_very_long_step_is_not_named():
    simulator = create_simulator("flat", 100)
    run_to_position(simulator, 80)
    apply_fault(simulator, Stall(workers=(1,), operation="gradients"), 100)
    simulator.run_until_finished()
    assert not simulator.audit().missing_workers
