import numpy as np
import pytest

from gradmesh.optimizers import create_root_optimizer
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import resolve_training_defaults
from gradmesh.training.layout import ParameterLayout, TensorSpec

SHAPES = [(), (0, 4), (5,), (1, 7), (130, 3), (4, 2, 3), (9000, 2)]
LAYOUT = ParameterLayout(TensorSpec(f"tensor{index}", shape) for index, shape in enumerate(SHAPES))
SUMMARY_BYTES = 4 + 8 * len(SHAPES)


def create_config(**settings):
    return resolve_training_defaults(TrainingConfig(**settings), settings)


@pytest.mark.parametrize("name", ["sgd", "momentum", "adam", "adamw", "soap"])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_optimizer_minimizes_a_quadratic_on_any_layout(name, dtype):
    optimizer = create_root_optimizer(LAYOUT, create_config(optimizer=name, rounds=200))
    expected = np.random.default_rng(0).uniform(-0.5, 0.5, LAYOUT.parameter_count).astype(dtype)
    model = np.zeros_like(expected)
    for position in range(200):
        model.flags.writeable = False
        model = model - optimizer.compute_step(model, model - expected, position)
    assert model.dtype == dtype
    assert np.linalg.norm(model - expected) < 0.01 * np.linalg.norm(expected)


def run_steps(optimizer, model, positions, compute_gradient):
    models = []
    for position in positions:
        model = model - optimizer.compute_step(model, compute_gradient(model, position), position)
        models.append(model)
    return models


def draw_gradient(model, position):
    return np.random.default_rng(position).standard_normal(len(model), np.float32)


def create_zeros(layout=LAYOUT):
    return np.zeros(layout.parameter_count, np.float32)


def test_sgd_with_a_constant_schedule_is_the_textbook_step():
    config = create_config(optimizer="sgd", schedule="constant", learning_rate=0.25, rounds=99)
    optimizer, gradient = create_root_optimizer(LAYOUT, config), draw_gradient(create_zeros(), 0)
    assert (optimizer.compute_step(create_zeros(), gradient.copy(), 50) == gradient / 4).all()
    assert optimizer.export_state() is None


def test_adamw_matches_pytorch():
    torch = pytest.importorskip("torch")
    config = create_config(optimizer="adamw", schedule="constant", rounds=10, weight_decay=0.3)
    expected = torch.zeros(LAYOUT.parameter_count)
    reference = torch.optim.AdamW([expected], config.learning_rate, (0.9, 0.99), 1e-7, 0.3)
    for position in range(10):
        expected.grad = torch.from_numpy(draw_gradient(expected, position))
        reference.step()
    optimizer = create_root_optimizer(LAYOUT, config)
    model = run_steps(optimizer, create_zeros(), range(10), draw_gradient)[-1]
    np.testing.assert_allclose(model, expected.numpy(), atol=1e-5)


def test_soap_solves_a_rotated_ill_conditioned_problem_faster_than_adam():
    generator, layout = np.random.default_rng(0), ParameterLayout([TensorSpec("matrix", (16, 16))])
    inputs = np.geomspace(1, 0.01, 16)[:, None] * np.linalg.qr(generator.normal(size=(16, 16))).Q
    expected, errors = generator.normal(0, 0.3, (16, 16)), {}

    def compute_gradient(model, position):
        return (inputs.T @ inputs @ (model.reshape(16, 16) - expected)).ravel()

    for name in ("adam", "soap"):
        config = create_config(optimizer=name, rounds=100, learning_rate=0.05)
        optimizer = create_root_optimizer(layout, config)
        model = run_steps(optimizer, np.zeros(256), range(100), compute_gradient)[-1]
        errors[name] = np.linalg.norm(model - expected.ravel())
    assert errors["soap"] < errors["adam"] / 10


@pytest.mark.parametrize("worker_count", [2, 7, 100])
@pytest.mark.parametrize(("rounds", "lost_position"), [(20, 0), (64, 48), (2000, 1997)])
def test_defaults_pass_the_weight_test(worker_count, rounds, lost_position):
    layout = ParameterLayout([TensorSpec("weights", (worker_count,))])
    optimizer = create_root_optimizer(layout, create_config(rounds=rounds))
    model = create_zeros(layout)
    for position in range(rounds):
        if position == lost_position:
            optimizer.load_state(None)
        model = model - optimizer.compute_step(model, model - 1 / worker_count, position)
    np.testing.assert_allclose(model * worker_count, 1, atol=0.005)


@pytest.mark.parametrize("name", ["sgd", "momentum", "adam", "soap"])
def test_next_leader_continues_from_the_exported_state(name):
    first, second = (create_root_optimizer(LAYOUT, create_config(optimizer=name)) for _ in range(2))
    run_steps(first, create_zeros(), range(19), draw_gradient)
    second.load_state(memoryview(first.export_state()))
    expected, actual = (run_steps(o, create_zeros(), [19], draw_gradient) for o in (first, second))
    assert np.linalg.norm(actual[0] - expected[0]) < 0.03 * np.linalg.norm(expected[0])


@pytest.mark.parametrize(
    "damage", [lambda s: b"", lambda s: s[:-2], lambda s: s + b"00", lambda s: s[:-2] + b"\xff\xff"]
)
def test_malformed_state_is_discarded(damage):
    used, fresh = (create_root_optimizer(LAYOUT, create_config(rounds=99)) for _ in range(2))
    run_steps(used, create_zeros(), range(5), draw_gradient)
    used.load_state(damage(used.export_state()))
    fresh.load_summary(used.export_summary())
    actual, expected = (run_steps(o, create_zeros(), [5], draw_gradient) for o in (used, fresh))
    np.testing.assert_array_equal(actual, expected)


def test_validated_model_is_the_mean_of_the_models_since_the_last_validation():
    models = {}
    for early_stopping in (False, True):
        config = create_config(optimizer="adam", early_stopping=early_stopping)
        optimizer = create_root_optimizer(LAYOUT, config)
        models[early_stopping] = run_steps(optimizer, create_zeros(), range(20), draw_gradient)
    np.testing.assert_array_equal(models[True][:-1], models[False][:-1])
    np.testing.assert_allclose(models[True][-1], np.mean(models[False], axis=0), atol=1e-6)


def test_a_state_of_the_previous_window_adds_none_of_its_steps_to_the_mean():
    optimizer = create_root_optimizer(LAYOUT, create_config(optimizer="sgd", early_stopping=True))
    run_steps(optimizer, create_zeros(), range(16), draw_gradient)
    optimizer.load_state(optimizer.export_state())
    models = run_steps(optimizer, create_zeros(), range(25, 40), lambda model, _: model * 0)
    assert not models[-1].any()


def test_discarding_the_momentum_keeps_the_second_moments():
    config = create_config(optimizer="adam", schedule="constant", learning_rate=1.0, rounds=999)
    optimizer = create_root_optimizer(LAYOUT, config)
    run_steps(optimizer, create_zeros(), range(100), lambda model, _: np.ones_like(model))
    optimizer.discard_momentum()
    step = optimizer.compute_step(create_zeros(), create_zeros() - 0.01, 100)
    np.testing.assert_allclose(step, -0.01 * (1 - config.momentum), rtol=0.02)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [({}, [0.1, 0.05, 0.025]), ({"learning_rate": 0.1}, [0.1, 0.1, 0.1])],
)
def test_only_the_default_rate_is_scaled_by_the_width(settings, expected):
    shapes = {"unit_table": (99, 99), "zero_table": (99, 99), "bias": (3,), "matrix": (16, 40)}
    layout = ParameterLayout(TensorSpec(*item) for item in shapes.items())
    model, config = create_zeros(layout), create_config(rounds=900, schedule="constant", **settings)
    layout.split_vector(model)["unit_table"][:] = 1
    optimizer = create_root_optimizer(layout, config, ["unit_table", "zero_table"])
    *steps, _ = layout.split_vector(optimizer.compute_step(model, np.ones_like(model), 0)).values()
    np.testing.assert_allclose([step.mean() for step in steps], expected, rtol=1e-4)


def test_one_rounding_unit_after_zeros_moves_a_vector_by_at_most_the_rate():
    config = create_config(rounds=50, learning_rate=0.01, schedule="constant")
    optimizer = create_root_optimizer(ParameterLayout([TensorSpec("bias", (1,))]), config)
    model = np.zeros(1, np.float32)
    models = run_steps(optimizer, model, range(50), lambda _, step: model + 1e-3 * (step == 49))
    assert models[-1][0] == pytest.approx(-0.01)


@pytest.mark.parametrize("name", ["adam", "soap"])
def test_tiny_gradient_after_a_failover_causes_a_tiny_step(name):
    config = create_config(optimizer=name, rounds=20, learning_rate=0.1, schedule="constant")
    first, second = (create_root_optimizer(LAYOUT, config, ["tensor6"]) for _ in range(2))
    run_steps(first, create_zeros(), range(20), draw_gradient)
    second.load_summary(first.export_summary())
    models = run_steps(second, create_zeros(), range(4, 20), lambda x, i: x + 1e-4 * (i == 19))
    assert 0 < np.abs(models[-1]).max() < 1e-4


@pytest.mark.parametrize("summary", [b"abc", b"\xff" * SUMMARY_BYTES, b"\xbf" * SUMMARY_BYTES])
def test_malformed_summary_is_discarded(summary):
    optimizer = create_root_optimizer(LAYOUT, create_config())
    optimizer.load_summary(summary)
    assert optimizer.export_summary() == bytes(SUMMARY_BYTES)


def test_only_an_identical_state_matches():
    first, second = (create_root_optimizer(LAYOUT, create_config()) for _ in range(2))
    run_steps(first, create_zeros(), range(5), draw_gradient)
    state = bytearray(first.export_state())
    assert not second.matches_state(state)
    run_steps(second, create_zeros(), range(5), draw_gradient)
    assert second.matches_state(memoryview(state))
    state[100] ^= 1
    assert not second.matches_state(state)


@pytest.mark.parametrize("rounds", [64, 200])
def test_logistic_regression_with_60_key_columns_converges(rounds):
    generator, l2 = np.random.default_rng(0), 0.04
    features, keys = generator.normal(size=(256, 5)), generator.permutation(256 * 60)
    labels = features.sum(1) > generator.logistic(size=256)
    layout = ParameterLayout([TensorSpec("dense", (5,)), TensorSpec("table", keys.shape)])

    def compute_gradient(model, position):
        logits = features @ model[:5] + model[5:][keys].reshape(256, 60).sum(1)
        residuals = (1 / (1 + np.exp(-logits)) - labels) / 256
        return np.r_[residuals @ features, np.bincount(keys, residuals.repeat(60))] + l2 * model

    optimizer = create_root_optimizer(layout, create_config(rounds=rounds), ["table"])
    model = run_steps(optimizer, create_zeros(layout), range(rounds), compute_gradient)[-1]
    assert np.abs(compute_gradient(model, rounds) / (l2 * model))[:5].max() < 0.01


def test_repeats_of_the_last_rounds_do_not_lower_the_summary():
    optimizer = create_root_optimizer(LAYOUT, create_config(rounds=20))
    run_steps(optimizer, create_zeros(), range(4), draw_gradient)
    mean_squares = optimizer.export_summary()[4:]
    run_steps(optimizer, create_zeros(), range(4, 20), lambda model, _: 0 * model)
    assert optimizer.export_summary()[4:] == mean_squares
