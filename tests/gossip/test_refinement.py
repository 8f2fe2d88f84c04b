"""Jobs of few rounds with many local steps."""

import dataclasses
import random
from collections import defaultdict

import numpy as np
import pytest

from gradmesh.gossip.refinement import count_refinement_rounds
from gradmesh.gossip.state import create_state
from gradmesh.gossip.steps import StepResult
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.gossip.tracking import update_gradient
from gradmesh.protocol import ProtocolSettings, TrackingConfig
from gradmesh.simulation.faults import Kill, MessageFaults, Pause, PowerLoss, Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.training.config import TrainingConfig
from gradmesh.training.solver import create_solver
from tests.gossip.cluster import WEIGHT_TOLERANCE, Cluster, create_scenario, measure_weight_error
from tests.training.problems import QuadraticProblem

# At the peak rate, a round ends within 1% of the worker's own optimum.
CONFIG = TrainingConfig(rounds=30, local_steps=48, optimizer="sgd", learning_rate=0.1)
REFINEMENT_ROUNDS = count_refinement_rounds(CONFIG.rounds, CONFIG.local_steps)
SETTINGS = ProtocolSettings(
    rounds=CONFIG.rounds + REFINEMENT_ROUNDS, refinement_rounds=REFINEMENT_ROUNDS
)
TIMING = Timing(step_seconds=0.004)


def create_weight_solver(index, config=CONFIG, worker_count=5):
    problem = QuadraticProblem(lambda _: np.eye(worker_count)[index])
    return create_solver(problem, problem, config)


def run_job(*faults, create_solver=create_weight_solver, timing=TIMING, **options):
    scenario = create_scenario(*faults, settings=SETTINGS, timing=timing, **options)
    cluster = Cluster(dataclasses.replace(scenario, create_solver=create_solver))
    cluster.run()
    return cluster


@pytest.mark.parametrize(
    "faults",
    [
        (),
        (Slow(workers=(1,)),),
        (Kill(workers=(1,), start=0.3, end=0.9),),
        (PowerLoss(workers=(0, 1, 2, 3, 4), start=0.95, end=0.95),),
    ],
)
def test_long_rounds_pass_the_weight_test(faults):
    cluster = run_job(*faults, messages=MessageFaults(loss_rate=0.02, duplicate_rate=0.01))
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    assert {status.round for status in cluster.get_statuses().values()} == {CONFIG.rounds}
    cluster.assert_promises()


def test_restart_during_the_refinement_does_not_push_a_gradient_of_the_long_rounds():
    config, rng, kills = TrainingConfig(rounds=40, local_steps=50), random.Random(1), []
    for _ in range(12):
        start, index = rng.uniform(0.5, 4), rng.randrange(8)
        kills.append(Kill(workers=(index,), start=start, end=start + rng.choice((0, 0.2, 0.5))))
    scenario = create_scenario(
        *kills,
        settings=ProtocolSettings(rounds=160, refinement_rounds=120),
        topology=create_topology([4, 4], {0: [0, 1], 1: [1]}),
        timing=Timing(step_seconds=0.001),
    )
    cluster = Cluster(
        dataclasses.replace(scenario, create_solver=lambda i: create_weight_solver(i, config, 8))
    )
    cluster.run()
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


def test_refinement_waits_for_an_exchange_that_outlasts_many_rounds():
    timing = Timing(round_seconds=0.005, step_seconds=0.001, local_latency_seconds=0.15)
    assert measure_weight_error(run_job(timing=timing)) < WEIGHT_TOLERANCE


def test_refinement_ends_although_a_peer_never_answers_a_pull():
    cluster = run_job(Pause(workers=(4,), start=1.0))
    assert cluster.get_final_models().keys() == {0, 1, 2, 3}


@dataclasses.dataclass
class LinearSolver:
    """Descends a loss whose gradient is 1 everywhere, and records its tasks."""

    tasks: list
    step_count: int = CONFIG.local_steps

    def run_steps(self, task):
        self.tasks.append(task)
        gradient = np.ones_like(task.model)
        model = task.model - (gradient + task.correction)
        return StepResult(model, gradient, 0.0, task.count_steps(self.step_count))


@pytest.mark.parametrize(
    ("faults", "loss_rate"), [((Slow(workers=(1,), start=0.9, end=1.0),), 0.0), ((), 0.02)]
)
def test_a_slow_last_round_or_a_lost_pull_costs_few_refinement_rounds(faults, loss_rate):
    tasks = defaultdict(list)
    run_job(
        *faults,
        create_solver=lambda index: LinearSolver(tasks[index], step_count=5000),
        timing=Timing(step_seconds=0.0001),
        messages=MessageFaults(loss_rate=loss_rate),
    )
    counts = [sum(task.is_refinement for task in tasks[index]) for index in range(5)]
    np.testing.assert_allclose(counts, REFINEMENT_ROUNDS, rtol=0.2)


@pytest.fixture(scope="module")
def tasks_by_worker():
    tasks = defaultdict(list)
    run_job(create_solver=lambda index: LinearSolver(tasks[index]))
    return tasks


def test_refinement_stays_within_the_rounds_of_the_schedule(tasks_by_worker):
    for tasks in tasks_by_worker.values():
        rounds = [task.schedule_round for task in tasks if task.is_refinement]
        assert rounds == sorted(rounds)
        assert rounds[0] < CONFIG.rounds / 2
        assert rounds[-1] == CONFIG.rounds - 1


def test_shares_in_flight_do_not_shorten_the_steps_of_long_rounds(tasks_by_worker):
    directions = [
        1 + task.correction
        for tasks in tasks_by_worker.values()
        for task in tasks
        if not task.is_refinement and task.schedule_round >= 10
    ]
    assert 0.95 < np.mean(directions) < 1.5


@pytest.mark.parametrize(
    ("smoothing", "step_count", "expected"),
    [(0.9, 1, 0.1), (0.9, 2, 0.1), (0.9, 4, 0.19), (0.9, 400, 0.5), (0.2, 400, 0.8)],
)
def test_gradient_of_a_longer_round_has_more_weight(smoothing, step_count, expected):
    state = create_state("job", 0, np.zeros(1))
    result = StepResult(np.zeros(1), np.ones(1), 0.0, step_count)
    assert update_gradient(state, result, TrackingConfig(smoothing=smoothing))
    assert state.smoothed_gradient[0] == pytest.approx(expected)
