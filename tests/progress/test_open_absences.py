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
from tests.progress.test_ledger import create_churn
from tests.protocol.cluster import apply_fault, create_simulator, run_to_position
from tests.steering.test_ledger import RATE, create_continuous_log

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


def test_an_absence_before_a_much_lower_rate_is_repaired_or_named_without_a_restore():
    log = JobLog(4)
    log.append_rounds(800)
    log.append_rounds(15, [1], has_expired_rows=True)
    log.append_amendment("set", overrides={RATE: 0.01})
    assert log.finish_job().missing_workers or compute_max_deviation(log, 1) < 0.02
    assert log.plan.round < 2000


def test_a_continuous_job_leaves_an_unnamed_worker_no_surplus_at_any_memory():
    log = create_continuous_log()
    log.append_rounds(200, rate=1.0)
    log.append_rounds(100, [1], rate=1.0)
    while log.summarize_weights().missing_workers:
        log.append_rounds(20, rate=1.0)
    assert compute_max_deviation(log, 1) < 0.02


def test_a_job_of_400_rounds_keeps_its_goodput_under_churn():
    round_count = 0
    for seed in range(5):
        log, absences = JobLog(30, 400, rate_factors=()), create_churn(30, 400, seed)
        while log.plan.needs_gradients:
            log.append_round(absences[log.plan.round])
        round_count += log.plan.round
    assert 5 * 400 / round_count >= 0.95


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


def test_a_rate_that_is_set_while_the_last_steps_are_repeated_applies_to_a_step():
    log = JobLog(4, 200)
    log.append_rounds(100)
    log.append_rounds(100, [1])
    log.append_rounds(10)
    log.append_amendment("set", overrides={"training.learning_rate": 0.5})
    log.finish_job()
    assert any(update.overrides for update in log.updates if isinstance(update, StepUpdate))
