from functools import partial

import numpy as np
import pytest

from gradmesh.errors import InputError
from gradmesh.gossip.steps import StepTask
from gradmesh.pytorch import TorchTrainer, create_job_optimizer
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.logistic import LogisticTrainer
from gradmesh.training.solver import create_solver
from tests.pytorch import models
from tests.pytorch.models import ENCODING, Logistic
from tests.training.problems import FullBatchSource, create_batch

SOURCE = FullBatchSource(create_batch(ENCODING, 64))
CONFIG = TrainingConfig(rounds=20, local_steps=3, learning_rate=0.01)


def run_round(solver, model, schedule_round=0, correction=None, include_state=False, scale=1.0):
    correction = np.zeros_like(model) if correction is None else correction
    step_index = schedule_round * CONFIG.local_steps
    task = StepTask(model.copy(), correction, schedule_round, step_index, include_state, scale)
    return solver.run_steps(task)


@pytest.mark.parametrize(
    ("optimizer", "is_sparse", "local_steps"),
    [("sgd", False, 3), ("adam", False, 3), ("adamw", False, 3), ("adam", True, 1)],
)
def test_rounds_equal_those_of_the_numpy_solver(optimizer, is_sparse, local_steps, device):
    model_config = ModelConfig(l2=0.1)
    config = TrainingConfig(
        rounds=10, local_steps=local_steps, optimizer=optimizer, learning_rate=0.05
    )
    trainer = TorchTrainer(model_config, lambda: Logistic(is_sparse).to(device))
    reference = LogisticTrainer(model_config, ENCODING)
    solvers = [create_solver(t, SOURCE, config, 1.5) for t in (trainer, reference)]
    model = trainer.create_parameters(1)
    correction = 0.1 * trainer.create_parameters(2)
    original_correction = correction.copy()
    # As in a job, the first round has no correction.
    for index, (values, scale) in enumerate([(None, 1), (correction, 1), (correction, 0.5)]):
        actual, expected = (run_round(s, model, index, values, scale=scale) for s in solvers)
        np.testing.assert_allclose(actual.model, expected.model, atol=1e-5)
        np.testing.assert_allclose(actual.gradient, expected.gradient, atol=1e-5)
        model = actual.model
    np.testing.assert_array_equal(correction, original_correction)
    actual, expected = (t.compute_gradient(model, SOURCE.batch) for t in (trainer, reference))
    assert actual[0] == pytest.approx(expected[0], rel=1e-5)
    np.testing.assert_allclose(actual[1], expected[1], atol=1e-5)
    actual, expected = (t.predict(model, SOURCE.batch) for t in (trainer, reference))
    np.testing.assert_allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize("factor", [1, 3])
def test_sparse_table_takes_one_step_with_its_mean_gradient_and_the_correction(factor, device):
    create_optimizer = partial(create_job_optimizer, table_rate_factor=factor)
    trainer = TorchTrainer(ModelConfig(), lambda: Logistic(True).to(device), create_optimizer)
    config = TrainingConfig(local_steps=3, optimizer="sgd", learning_rate=0.5, schedule="constant")
    model, correction = trainer.create_parameters(1), trainer.create_parameters(2)
    source = FullBatchSource(create_batch(ENCODING, 1))
    result = run_round(create_solver(trainer, source, config), model, 0, correction)
    before, after, gradient, shift = (
        trainer.layout.split_vector(vector)["table.weight"]
        for vector in (model, result.model, result.gradient, correction)
    )
    assert np.count_nonzero(gradient) == ENCODING.categorical_count
    np.testing.assert_allclose(after, before - 0.5 * factor * (gradient + shift), atol=1e-6)


def test_penalized_weights_become_zero_and_never_subnormal(device):
    trainer = TorchTrainer(ModelConfig(l2=0.5), lambda: Logistic().to(device))
    config = TrainingConfig(local_steps=135, optimizer="sgd", learning_rate=1, schedule="constant")
    solver = create_solver(trainer, FullBatchSource(create_batch(ENCODING, 1)), config)
    model = run_round(solver, trainer.create_parameters(1)).model
    table = trainer.layout.split_vector(model)["table.weight"]
    assert np.count_nonzero(table) == ENCODING.categorical_count


def test_parameter_without_gradient_counts_as_zero_and_follows_the_correction(device):
    trainer = models.create_trainer(ModelConfig(), ENCODING, device)
    model = trainer.create_parameters(0)
    result = run_round(create_solver(trainer, SOURCE, CONFIG), model, 5, np.ones_like(model))
    before, after, gradient = map(
        trainer.layout.split_vector, (model, result.model, result.gradient)
    )
    assert not gradient["unused"].any()
    assert (after["unused"] < before["unused"]).all()
    assert after["frozen.weight"].tobytes() == before["frozen.weight"].tobytes()
    assert not gradient["frozen.weight"].any()


def test_floating_point_buffers_are_in_the_model_and_have_no_gradient(device):
    trainer = models.create_trainer(ModelConfig(l2=0.1), ENCODING, device)
    result = run_round(create_solver(trainer, SOURCE, CONFIG), trainer.create_parameters(0))
    tensors, gradient = map(trainer.layout.split_vector, (result.model, result.gradient))
    assert tensors["norm.running_mean"].all()
    assert tensors["input_scale"] == pytest.approx(0.875 * np.square(SOURCE.batch.numeric).mean())
    assert not gradient["norm.running_var"].any()
    assert tensors.keys().isdisjoint({"norm.num_batches_tracked", "permutation", "second.weight"})


@pytest.mark.parametrize("options", [{}, {"create_optimizer": models.create_sparse_optimizers}])
def test_restored_solver_continues_like_an_uninterrupted_one(options, device):
    trainer = models.create_trainer(ModelConfig(), ENCODING, device, **options)
    original, restored, fresh = (create_solver(trainer, SOURCE, CONFIG) for _ in range(3))
    saved = run_round(original, trainer.create_parameters(0), 4, include_state=True)
    restored.restore_state(saved.solver_state)
    expected, actual, other = (
        run_round(solver, saved.model, 5, include_state=True)
        for solver in (original, restored, fresh)
    )
    np.testing.assert_allclose(actual.model, expected.model, atol=0 if device == "cpu" else 1e-5)
    assert np.abs(other.model - expected.model).max() > 1e-3
    # The state includes BatchNorm's integer counter.
    assert device == "cuda" or actual.solver_state == expected.solver_state


def test_state_of_another_optimizer_is_refused():
    trainer = models.create_trainer(ModelConfig(), ENCODING)
    solver = create_solver(trainer, SOURCE, CONFIG)
    state = run_round(solver, trainer.create_parameters(0), include_state=True).solver_state
    with pytest.raises(InputError, match=r"AdamW.*SGD"):
        create_solver(trainer, SOURCE, TrainingConfig(optimizer="sgd")).restore_state(state)


def test_non_finite_round_leaves_the_optimizer_usable(device):
    trainer = models.create_trainer(ModelConfig(), ENCODING, device)
    solver, model = create_solver(trainer, SOURCE, CONFIG), trainer.create_parameters(0)
    assert not np.isfinite(run_round(solver, np.full_like(model, np.nan)).gradient).all()
    assert np.isfinite(run_round(solver, model).model).all()


def test_empty_shard_contributes_no_gradient():
    trainer = models.create_trainer(ModelConfig(), ENCODING)
    solver = create_solver(trainer, FullBatchSource(create_batch(ENCODING, 0)), CONFIG)
    result = run_round(solver, trainer.create_parameters(0))
    assert (result.loss, result.gradient.any()) == (0, False)


def test_output_of_the_wrong_shape_is_refused():
    class TwoLogits(Logistic):
        def forward(self, numeric, categorical):
            return super().forward(numeric, categorical).repeat(1, 2)

    trainer = TorchTrainer(ModelConfig(), TwoLogits)
    with pytest.raises(InputError, match=r"returned shape \(64, 2\)"):
        trainer.predict(trainer.create_parameters(0), SOURCE.batch)


@pytest.mark.parametrize("label_shift", [0.06, -0.06])
def test_label_shift_equals_that_of_the_numpy_solver(label_shift, device):
    model_config = ModelConfig(l2=0.1)
    config = TrainingConfig(rounds=10, local_steps=1, optimizer="sgd", learning_rate=0.05)
    trainer = TorchTrainer(model_config, lambda: Logistic().to(device))
    model = trainer.create_parameters(1)

    def compute_gradient(trainer, shift):
        task = StepTask(model.copy(), np.zeros_like(model), 0, 0, label_shift=shift)
        return create_solver(trainer, SOURCE, config, 1.5).run_steps(task).gradient

    expected = compute_gradient(LogisticTrainer(model_config, ENCODING), label_shift)
    np.testing.assert_allclose(compute_gradient(trainer, label_shift), expected, atol=1e-6)
    assert np.abs(compute_gradient(trainer, 0.0) - expected).max() > 0.01
