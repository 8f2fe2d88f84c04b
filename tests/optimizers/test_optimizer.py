import numpy as np
import pytest

from gradmesh.errors import DivergenceError
from gradmesh.kernels.update_rules import StepSettings
from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.soap import Soap
from gradmesh.protocol import LearnerState, Step
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config, draw_gradient, encode_state, run_steps

SHAPES = [(), (0, 4), (5,), (1, 7), (130, 3), (4, 2, 3), (9000, 2)]
LAYOUT = ParameterLayout(TensorSpec(f"tensor{index}", shape) for index, shape in enumerate(SHAPES))


def create_optimizer(config, layout=LAYOUT, table_names=(), dtype=np.float32):
    return Optimizer(layout, config, np.zeros(layout.parameter_count, dtype), table_names)


@pytest.mark.parametrize("name", ["sgd", "momentum", "adam", "adamw", "soap"])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_optimizer_minimizes_a_quadratic_on_any_layout(name, dtype):
    optimizer = create_optimizer(create_config(optimizer=name, rounds=200), dtype=dtype)
    expected = np.random.default_rng(0).uniform(-0.5, 0.5, LAYOUT.parameter_count).astype(dtype)
    model = run_steps(optimizer, range(200), lambda model, _: model - expected)[-1]
    assert model.dtype == dtype
    assert np.linalg.norm(model - expected) < 0.01 * np.linalg.norm(expected)


def test_sgd_with_a_constant_schedule_is_the_textbook_step():
    config = create_config(optimizer="sgd", schedule="constant", learning_rate=0.25, rounds=99)
    (model,) = run_steps(create_optimizer(config), [50], draw_gradient)
    assert (model == -draw_gradient(model, 50) / 4).all()


def test_adamw_matches_pytorch():
    torch = pytest.importorskip("torch")
    config = create_config(optimizer="adamw", schedule="constant", rounds=10, weight_decay=0.3)
    expected = torch.zeros(LAYOUT.parameter_count)
    reference = torch.optim.AdamW([expected], config.learning_rate, (0.9, 0.99), 1e-7, 0.3)
    for position in range(10):
        expected.grad = torch.from_numpy(draw_gradient(expected, position))
        reference.step()
    optimizer = create_optimizer(config)
    model = run_steps(optimizer, range(10), draw_gradient)[-1]
    np.testing.assert_allclose(model, expected.numpy(), atol=1e-5)


def test_soap_solves_a_rotated_ill_conditioned_problem_faster_than_adam():
    generator, layout = np.random.default_rng(0), ParameterLayout([TensorSpec("matrix", (16, 16))])
    inputs = np.geomspace(1, 0.01, 16)[:, None] * np.linalg.qr(generator.normal(size=(16, 16))).Q
    expected, errors = generator.normal(0, 0.3, (16, 16)), {}

    def compute_gradient(model, position):
        return (inputs.T @ inputs @ (model.reshape(16, 16) - expected)).ravel()

    for name in ("adam", "soap"):
        config = create_config(optimizer=name, rounds=100, learning_rate=0.05)
        optimizer = create_optimizer(config, layout, dtype=np.float64)
        model = run_steps(optimizer, range(100), compute_gradient)[-1]
        errors[name] = np.linalg.norm(model - expected.ravel())
    assert errors["soap"] < errors["adam"] / 10


@pytest.mark.parametrize("worker_count", [2, 7, 100])
@pytest.mark.parametrize("rounds", [20, 64, 2000])
def test_defaults_pass_the_weight_test(worker_count, rounds):
    layout = ParameterLayout([TensorSpec("weights", (worker_count,))])
    optimizer = create_optimizer(create_config(rounds=rounds), layout)
    model = run_steps(optimizer, range(rounds), lambda model, _: model - 1 / worker_count)[-1]
    np.testing.assert_allclose(model * worker_count, 1, atol=0.005)


@pytest.mark.parametrize("name", ["sgd", "momentum", "adam", "adamw", "soap"])
@pytest.mark.parametrize("step_count", [0, 19])
def test_a_loaded_state_gives_the_same_bits(name, step_count):
    first, second = (create_optimizer(create_config(optimizer=name)) for _ in range(2))
    run_steps(first, range(step_count), draw_gradient)
    run_steps(second, range(100, 105), draw_gradient)
    state = first.save_state()
    run_steps(first, range(step_count, 30), draw_gradient)
    second.load_state(LearnerState(state.parameters, [b"".join(state.optimizer_parts)]))
    run_steps(second, range(step_count, 30), draw_gradient)
    assert encode_state(second) == encode_state(first)


def test_the_state_of_another_optimizer_is_refused():
    adam, soap = (create_optimizer(create_config(optimizer=name)) for name in ("adam", "soap"))
    run_steps(adam, [0], draw_gradient)
    with pytest.raises(ValueError, match=r"the optimizer state has \d+ bytes, expected"):
        soap.load_state(adam.save_state())
    assert not soap.get_parameters().any()


def test_a_non_finite_step_is_not_applied():
    optimizer = create_optimizer(create_config(optimizer="sgd", learning_rate=1e6, rounds=1))
    with pytest.raises(DivergenceError, match="step in round 0 is non-finite"):
        run_steps(optimizer, [0], lambda model, _: model + 1e35)
    assert not optimizer.get_parameters().any()


def test_validated_model_is_the_mean_of_the_models_since_the_last_validation():
    models = {}
    for early_stopping in (False, True):
        config = create_config(optimizer="adam", early_stopping=early_stopping)
        optimizer = create_optimizer(config)
        models[early_stopping] = run_steps(optimizer, range(20), draw_gradient)
    np.testing.assert_array_equal(models[True][:-1], models[False][:-1])
    np.testing.assert_allclose(models[True][-1], np.mean(models[False], axis=0), atol=1e-6)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [({}, [0.1, 0.05, 0.025]), ({"learning_rate": 0.1}, [0.1, 0.1, 0.1])],
)
def test_only_the_default_rate_is_scaled_by_the_width(settings, expected):
    shapes = {"unit_table": (99, 99), "zero_table": (99, 99), "bias": (3,), "matrix": (16, 40)}
    layout = ParameterLayout(TensorSpec(*item) for item in shapes.items())
    model = np.zeros(layout.parameter_count, np.float32)
    config = create_config(rounds=900, schedule="constant", **settings)
    layout.split_vector(model)["unit_table"][:] = 1
    optimizer = Optimizer(layout, config, model, ["unit_table", "zero_table"])
    initial = model.copy()
    optimizer.apply_step(Step(np.ones_like(model), 0, 0))
    *steps, _ = layout.split_vector(initial - model).values()
    np.testing.assert_allclose([step.mean() for step in steps], expected, rtol=1e-4)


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

    optimizer = create_optimizer(create_config(rounds=rounds), layout, ["table"], np.float64)
    model = run_steps(optimizer, range(rounds), compute_gradient)[-1]
    assert np.abs(compute_gradient(model, rounds) / (l2 * model))[:5].max() < 0.01


@pytest.mark.parametrize("shape", [(128, 4), (4, 128)])
def test_one_sided_rotation_minimizes_a_quadratic(shape):
    expected = np.random.default_rng(0).standard_normal(shape, np.float32)
    rule, model = Soap(shape, max_aspect_ratio=5), np.zeros_like(expected)
    rule.initialize_state(state := np.zeros(rule.state_size, np.float32))
    for count in range(1, 200):
        settings = StepSettings(0.3 * (1 - count / 200), 0.0, 0.9, 1e-7)
        rule.compute_step(values := model - expected, state, settings)
        model -= values
    assert rule.state_size < 3 * model.size
    np.testing.assert_allclose(model, expected, atol=0.01)


def test_matrices_beyond_the_limit_have_only_adams_state():
    layout = ParameterLayout([TensorSpec("large", (30, 30)), TensorSpec("small", (10, 10))])
    optimizer = create_optimizer(create_config(rounds=200, max_rotated_values=999), layout)
    expected = np.random.default_rng(0).standard_normal(1000, np.float32) / 10
    model = run_steps(optimizer, range(200), lambda model, _: model - expected)[-1]
    np.testing.assert_allclose(model, expected, atol=1e-3)
    assert len(optimizer.encode_state()[1]) == 4 * (2 * 900 + 6 * 100)
