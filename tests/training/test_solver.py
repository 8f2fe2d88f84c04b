import msgspec
import numpy as np
import pytest

from gradmesh.training.config import TrainingConfig
from gradmesh.training.schedule import compute_learning_rate
from tests.training.problems import QuadraticProblem

parametrize_optimizers = pytest.mark.parametrize("optimizer", ["sgd", "momentum", "adam", "adamw"])
TARGET = np.array([1.0, -0.5, 0.25])


def create_problem_solver(problem=None, objective_weight=1.0, **settings):
    problem = problem or QuadraticProblem(lambda _: TARGET)
    return create_solver(problem, problem, TrainingConfig(**settings), objective_weight)


def run_round(solver, model, correction=0.0, schedule_round=100, step_index=0):
    correction = np.full_like(model, correction)
    return solver.run_steps(StepTask(model.copy(), correction, schedule_round, step_index, True))


@parametrize_optimizers
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_solver_converges_where_weighted_gradient_cancels_correction(optimizer, dtype):
    solver = create_problem_solver(objective_weight=2.0, optimizer=optimizer, weight_decay=0)
    model = np.zeros(3, dtype)
    for schedule_round in range(TrainingConfig().rounds):
        result = run_round(solver, model, 0.5, schedule_round)
        model = result.model
    assert model.dtype == result.gradient.dtype == dtype
    np.testing.assert_allclose(model, TARGET - 0.25, atol=1e-4)
    np.testing.assert_allclose(result.gradient, -0.5, atol=2e-4)


def test_result_is_the_mean_over_consecutive_minibatches():
    solver = create_problem_solver(QuadraticProblem(lambda index: np.full(3, index)), local_steps=2)
    result = run_round(solver, np.zeros(3), schedule_round=10**6, step_index=3)
    assert result.step_count == 2
    assert result.loss == pytest.approx(1.5 * (9 + 16) / 2)
    np.testing.assert_array_equal(result.gradient, -3.5)
    np.testing.assert_array_equal(result.model, 0)


def test_empty_shard_has_zero_gradient_and_follows_the_correction():
    solver = create_problem_solver(
        QuadraticProblem(lambda _: TARGET, row_count=0),
        optimizer="sgd",
        learning_rate=0.1,
        schedule="constant",
        local_steps=3,
    )
    result = run_round(solver, np.ones(3), correction=2.0)
    np.testing.assert_array_equal(result.gradient, 0)
    np.testing.assert_allclose(result.model, 0.4)


def test_adamw_matches_its_equations():
    settings = {"learning_rate": 0.1, "momentum": 0.8, "beta2": 0.9, "epsilon": 0.01}
    solver = create_problem_solver(
        optimizer="adamw", schedule="constant", local_steps=5, weight_decay=0.3, **settings
    )
    expected, first, second = np.full(3, 2.0), 0, 0
    for step in range(1, 6):
        direction = expected - TARGET + 0.7
        first = 0.8 * first + 0.2 * direction
        second = 0.9 * second + 0.1 * (direction**2 + 0.7**2)
        update = first / (1 - 0.8**step) / (np.sqrt(second / (1 - 0.9**step)) + 0.01)
        expected = expected - 0.1 * (update + 0.3 * expected * [1, 1, 0])
    np.testing.assert_allclose(run_round(solver, np.full(3, 2.0), 0.7).model, expected)


@parametrize_optimizers
@pytest.mark.parametrize("invalid_value", [np.nan, np.inf, 1e30])
def test_non_finite_round_leaves_the_solver_state_unchanged(optimizer, invalid_value):
    problem = QuadraticProblem(lambda index: TARGET if index < 100 else np.full(3, invalid_value))
    solver = create_problem_solver(problem, optimizer=optimizer)
    before = run_round(solver, np.zeros(3, np.float32))
    after = run_round(solver, before.model, step_index=100)
    assert not np.isfinite(after.loss)
    assert after.solver_state == before.solver_state
    np.testing.assert_array_equal(after.model, before.model)


def test_decaying_parameters_become_zero_without_becoming_subnormal():
    problem = QuadraticProblem(lambda _: np.zeros(3))
    solver = create_problem_solver(problem, optimizer="sgd", learning_rate=0.1, schedule="constant")
    model = np.ones(3, np.float32)
    with np.errstate(under="raise"):
        for _ in range(500):
            model = run_round(solver, model).model
    np.testing.assert_array_equal(model, 0)


@parametrize_optimizers
def test_restored_solver_continues_bit_for_bit(optimizer):
    original, restored = (create_problem_solver(optimizer=optimizer) for _ in range(2))
    checkpoint = run_round(original, np.zeros(3, np.float32))
    restored.restore_state(checkpoint.solver_state)
    expected = run_round(original, checkpoint.model, correction=0.3).model
    np.testing.assert_array_equal(run_round(restored, checkpoint.model, 0.3).model, expected)


@pytest.mark.parametrize(
    ("schedule", "expected"),
    [
        ("quadratic", [2 / 11, 1.125, 0.5, 0, 0]),
        ("quartic", [2 / 11, 0.6328125, 0.125, 0, 0]),
        ("linear", [2 / 11, 1.5, 1, 0, 0]),
        ("cosine", [2 / 11, 1 + 0.5**0.5, 1, 0, 0]),
        ("constant", [2] * 5),
    ],
)
def test_schedule_warms_up_and_decays_to_zero(schedule, expected):
    config = TrainingConfig(rounds=100, learning_rate=2, warmup_fraction=0.1, schedule=schedule)
    actual = [compute_learning_rate(config, index) for index in (0, 25, 50, 100, 150)]
    assert actual == pytest.approx(expected)


@pytest.mark.parametrize(
    "table",
    [{"rounds": 0}, {"learning_rate": float("nan")}, {"momentum": 1}, {"optimizer": "x"}, {"x": 1}],
)
def test_invalid_training_table_is_refused_by_key(table):
    with pytest.raises(msgspec.ValidationError, match=next(iter(table))):
        msgspec.convert(table, TrainingConfig)
