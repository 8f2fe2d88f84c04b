"""The loss of workers that a result does not name, with real optimizers in lockstep."""

import numpy as np
import pytest

from benchmarks.accuracy.absence_rules import RandomJob
from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Step
from gradmesh.protocol.progress.ledger import StepUpdate
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config
from tests.progress.logs import JobLog

WORKER_COUNT, ROUNDS, PENALTY = 30, 1200, 0.2


def train_private_parameters(absences):
    """Worker `i` has the loss `1 + (x_i - 1)**2`. Return the losses and the named workers."""
    model, log = np.zeros(WORKER_COUNT, np.float32), JobLog(WORKER_COUNT, ROUNDS)
    layout = ParameterLayout([TensorSpec("weights", (WORKER_COUNT,))])
    optimizer = Optimizer(layout, create_config(rounds=ROUNDS, optimizer="adam"), model)
    while (plan := log.plan).needs_gradients:
        absent = [index for index, rounds in absences.items() if plan.round in rounds]
        # No restore discards a step.
        if isinstance(log.append_round(absent, has_expired_rows=True), StepUpdate):
            factors = np.array([plan.weight_factors.get(i, 1.0) for i in range(WORKER_COUNT)])
            factors[absent] = 0
            gradient = factors / factors.mean() * (model - 1) + PENALTY * model
            optimizer.apply_step(Step(gradient.astype(np.float32), plan.position, 0))
    return 1 + np.square(model - 1), log.summarize_weights().missing_workers


SEPARATE_ABSENCES = {index: [100 * index] for index in range(3)}
OVERLAPPING_ABSENCES = {index: range(100 + index, 104) for index in range(3)}


@pytest.mark.parametrize("start", [1040, 1120])
@pytest.mark.parametrize("earlier_absences", [{}, SEPARATE_ABSENCES, OVERLAPPING_ABSENCES])
def test_a_regularized_private_parameter_recovers_from_a_late_absence(earlier_absences, start):
    absences = earlier_absences | {7: range(start, 1150)}
    losses, named = train_private_parameters(absences)
    assert np.delete(losses / train_private_parameters({})[0], named).max() < 1.02


def compute_loss_ratio(seed, trace_name):
    job = RandomJob(seed, key_factor=30)
    expected_losses, _, _ = job.train_model(job.create_trace("none", seed), "leave out")
    losses, _, named = job.train_model(job.create_trace(trace_name, seed), "built-in")
    return np.delete(losses / expected_losses, named).max()


def test_seven_faults_do_not_overfit_an_mlp_with_many_keys():
    assert compute_loss_ratio(7109, "seven faults") < 1.02


def test_churn_does_not_overfit_an_mlp_with_many_keys_and_epochs():
    assert compute_loss_ratio(7107, "churn") < 1.02
