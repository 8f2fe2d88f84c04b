"""`TorchTrainer`, against plain PyTorch and the NumPy trainer."""

import copy
import random
from dataclasses import replace

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn, optim
from torch.nn.functional import binary_cross_entropy_with_logits
from torch.optim import lr_scheduler

from gradmesh.data.batch import Batch
from gradmesh.errors import InputError
from gradmesh.protocol import GradientTask, Step
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.logistic import LogisticTrainer
from gradmesh.training.model_file import load_model, save_model
from tests.pytorch import models
from tests.pytorch.lockstep import create_step, run_rounds
from tests.pytorch.models import ENCODING, Logistic
from tests.training.problems import FullBatchSource, create_batch

BATCH = create_batch(ENCODING, 64)
HALVES = [Batch(BATCH.numeric[i::2], BATCH.categorical[i::2], BATCH.labels[i::2]) for i in (0, 1)]
SOURCES = [FullBatchSource(half) for half in HALVES]
CONFIG = TrainingConfig(rounds=10, local_steps=2)


class GroupCounterSgd(optim.Optimizer):
    """Keeps a step count in its groups and a setting in an attribute, as some libraries do."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.5})
        self.exponent = -0.5

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            group["count"] = group.get("count", 0) + 1
            for parameter in group["params"]:
                parameter -= group["lr"] * group["count"] ** self.exponent * parameter.grad


class BufferModule(Logistic):
    def __init__(self, config=None, encoding=None, input_scales=1.0):
        super().__init__()
        self.norm = nn.BatchNorm1d(ENCODING.numeric_count)
        self.register_buffer("input_scales", torch.as_tensor(input_scales))
        self.register_buffer("constants", torch.tensor([-torch.inf, -0.0, 1e-40, 123456.789e20]))
        self.frozen = nn.Parameter(self.constants.clone(), requires_grad=False)

    def forward(self, numeric, categorical):
        return super().forward(self.norm((numeric + 3) * self.input_scales), categorical)


def compute_loss(module, batch, device="cpu", **options):
    inputs = torch.tensor(batch.numeric), torch.tensor(batch.categorical).long()
    logits = module(*(tensor.to(device) for tensor in inputs))[:, 0]
    return binary_cross_entropy_with_logits(logits.cpu(), torch.tensor(batch.labels), **options)


def create_learner(trainer, batch=BATCH):
    return trainer.create_learner(FullBatchSource(batch), 1.5, CONFIG)


def compute_gradient(trainer, model, step_index=0, batch=BATCH, learner=None):
    learner = learner or create_learner(trainer, batch)
    learner.load_state(replace(learner.save_state(), parameters=model))
    return learner.compute_gradient(GradientTask(step_index, 3, 0))


def create_warmup_and_cosine(optimizer, config):
    parts = [lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingLR(optimizer, 8)]
    return lr_scheduler.SequentialLR(optimizer, parts, [4])


OPTIMIZERS = {
    "nesterov": lambda m: [optim.SGD(m.parameters(), 0.1, 0.9, nesterov=True, weight_decay=0.1)],
    "fused_adamw": lambda m: [optim.AdamW(m.parameters(), 0.05, amsgrad=True, fused=True)],
    "tensor_rate": lambda m: [optim.Adam(m.parameters(), torch.tensor(0.05), foreach=False)],
    "adagrad": lambda m: [optim.Adagrad(m.parameters(), 0.1, initial_accumulator_value=0.01)],
    "nadam": lambda m: [optim.NAdam(m.parameters(), 0.05)],
    "group_state": lambda m: [GroupCounterSgd(m.parameters())],
    "sparse_adam": lambda m: models.create_sparse_optimizers(m, None),
}


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_users_optimizer_gives_pytorchs_values_across_restarts(name, device):
    trainer = TorchTrainer(
        ModelConfig(),
        lambda: Logistic(is_sparse=name == "sparse_adam").to(device),
        lambda module, _: OPTIMIZERS[name](module),
        create_warmup_and_cosine,
    )
    expected = trainer.create_module(trainer.create_parameters(0))
    schedulers = [create_warmup_and_cosine(item, CONFIG) for item in OPTIMIZERS[name](expected)]
    for _ in range(CONFIG.rounds):
        expected.zero_grad()
        compute_loss(expected, BATCH, device).backward()
        for scheduler in schedulers:
            scheduler.optimizer.step()
            scheduler.step()
    actual = trainer.create_module(run_rounds(trainer, SOURCES, CONFIG))
    torch.testing.assert_close(actual.state_dict(), expected.state_dict())


@pytest.mark.parametrize("optimizer", ["soap", "adamw", "sgd"])
@pytest.mark.parametrize("is_sparse", [False, True])
def test_default_optimizer_gives_the_values_of_the_numpy_trainer(optimizer, is_sparse, device):
    model_config = ModelConfig(l2=0.1)
    config = TrainingConfig(rounds=10, optimizer=optimizer, learning_rate=0.05)
    trainer = TorchTrainer(model_config, lambda: Logistic(is_sparse).to(device))
    reference = LogisticTrainer(model_config, ENCODING)
    reference.create_parameters = trainer.create_parameters
    actual, expected = (
        run_rounds(item, [FullBatchSource(BATCH)], config) for item in (trainer, reference)
    )
    np.testing.assert_allclose(actual, expected, atol=1e-5)
    gradient = compute_gradient(trainer, actual, step_index=4)
    assert gradient.loss == pytest.approx(reference.compute_gradient(actual, BATCH)[0], rel=1e-5)
    assert (gradient.weight, gradient.next_step_index) == (1.5, 7)


def test_a_hook_on_a_large_table_gets_a_dense_gradient():
    def train_model(has_hook):
        def create_module():
            module = Logistic()
            module.table = nn.Embedding(2**19, 1)
            if has_hook:
                module.table.weight.register_hook(lambda gradient: gradient.clamp(-9, 9))
            return module

        trainer = TorchTrainer(ModelConfig(l2=0.0), create_module)
        assert trainer.layout.sparse_names
        return run_rounds(trainer, SOURCES, TrainingConfig(rounds=3))

    np.testing.assert_allclose(train_model(True), train_model(False), atol=1e-6)


def test_gradient_with_dropout_depends_only_on_the_task(device):
    trainer = models.create_trainer(ModelConfig(l2=0.1), ENCODING, device)
    model = trainer.create_parameters(0)
    learner = create_learner(trainer)
    tasks = (model, 6), (np.full_like(model, np.nan), 0), (model, 9), (model, 6)
    first, invalid, other, repeated = (
        compute_gradient(trainer, *task, learner=learner).values for task in tasks
    )
    np.testing.assert_allclose(repeated, first, atol=0 if device == "cpu" else 1e-6)
    assert np.isnan(invalid).any() and np.abs(other - first).max() > 1e-3
    tensors = trainer.layout.split_vector(first)
    assert not tensors["frozen.weight"].any()
    assert np.array_equal(tensors["unused"], 0.1 * trainer.layout.split_vector(model)["unused"])
    assert tensors["input_scale"] == pytest.approx(-0.875 * np.square(BATCH.numeric).mean())


def test_empty_shard_has_no_gradient():
    trainer = models.create_trainer(ModelConfig(l2=0.1), ENCODING)
    empty_batch = create_batch(ENCODING, 0)
    assert compute_gradient(trainer, trainer.create_parameters(0), 0, empty_batch).values is None


@pytest.mark.parametrize("create_optimizer", [None, lambda m, _: optim.AdamW(m.parameters())])
@pytest.mark.parametrize("optimizer", ["soap", "adamw"])
def test_buffers_of_any_magnitude_reach_the_mean_of_the_workers(
    optimizer, create_optimizer, device
):
    scales = torch.logspace(-2, 6, ENCODING.numeric_count)
    trainer = TorchTrainer(
        ModelConfig(), lambda: BufferModule(input_scales=scales).to(device), create_optimizer
    )
    config = TrainingConfig(rounds=40, local_steps=5, optimizer=optimizer)
    actual = trainer.layout.split_vector(run_rounds(trainer, SOURCES, config))
    inputs = np.array([(half.numeric + 3) * scales.numpy() for half in HALVES])
    np.testing.assert_allclose(actual["norm.running_mean"], inputs.mean((0, 1)), rtol=1e-3)
    np.testing.assert_allclose(actual["norm.running_var"], inputs.var(1, ddof=1).mean(0), rtol=1e-3)
    constants = BufferModule().constants.numpy().tobytes()
    assert actual["constants"].tobytes() == actual["frozen"].tobytes() == constants


def test_repeated_change_cannot_make_a_variance_negative():
    trainer = TorchTrainer(ModelConfig(), lambda: BufferModule(input_scales=0.01))
    learner = create_learner(trainer)
    gradient = learner.compute_gradient(GradientTask(0, 3, 0))
    for position in range(CONFIG.rounds):
        # The change is relative to the variance, so it overshoots only if it is also scaled.
        learner.apply_step(
            create_step([replace(gradient, values=20 * gradient.values)], position, 0)
        )
    assert trainer.layout.split_vector(learner.get_parameters())["norm.running_var"].min() == 0


def test_infinite_buffer_that_training_changes_is_named():
    trainer = TorchTrainer(ModelConfig(), BufferModule)
    model = trainer.create_parameters(0)
    trainer.layout.split_vector(model)["norm.running_mean"][:] = np.inf
    nan_batch = Batch(BATCH.numeric * np.nan, BATCH.categorical, BATCH.labels)
    with pytest.raises(InputError, match=r"'norm\.running_mean' starts with a non-finite value"):
        compute_gradient(trainer, model, batch=nan_batch)


def test_model_file_and_loaded_module_keep_an_infinite_buffer(tmp_path):
    config, path = ModelConfig(factory=f"{__name__}:BufferModule"), tmp_path / "model.safetensors"
    save_model(path, TorchTrainer(config, BufferModule).create_parameters(1), config, ENCODING)
    saved = load_model(path, config.factory)
    safetensors.torch.save_model(saved.trainer.create_module(saved.parameters), path)
    assert safetensors.torch.load_file(path)["constants"][0] == -torch.inf


def test_validation_loss_is_the_users_loss_in_evaluation_mode(device):
    weight = torch.tensor(5.0)
    loss_function = nn.BCEWithLogitsLoss(pos_weight=weight).to(device)
    trainer = models.create_trainer(
        ModelConfig(l2=1.0), ENCODING, device, loss_function=loss_function
    )
    model = trainer.create_parameters(0)
    expected = compute_loss(trainer.create_module(model), BATCH, device, pos_weight=weight)
    assert trainer.compute_loss(model, BATCH) == pytest.approx(expected.item())


def test_initial_state_makes_a_learner_step_like_a_new_one():
    trainer = TorchTrainer(ModelConfig(), Logistic, lambda m, _: optim.Adam(m.parameters()))
    used, new = create_learner(trainer), create_learner(trainer)
    used.apply_step(Step(trainer.create_parameters(1), 0, 0))
    used.load_state(new.save_state())
    for learner in (used, new):
        learner.apply_step(Step(trainer.create_parameters(2), 0, 0))
    np.testing.assert_array_equal(used.get_parameters(), new.get_parameters())


class ClampedLogistic(Logistic):
    def forward(self, numeric, categorical):
        self.numeric.weight.data.clamp_(-0.01, 0.01)
        return super().forward(numeric, categorical)


@pytest.mark.parametrize("create_optimizer", [None, lambda m, _: optim.Adam(m.parameters(), 0.1)])
def test_replay_repeats_the_writes_of_the_forward_pass(create_optimizer, device):
    trainer = TorchTrainer(ModelConfig(), lambda: ClampedLogistic().to(device), create_optimizer)
    running, replaying = create_learner(trainer), create_learner(trainer, HALVES[0])
    for position in range(CONFIG.rounds):
        gradient = running.compute_gradient(GradientTask(0, 2, position))
        for learner in (running, replaying):
            learner.apply_step(create_step([gradient], position, 0))
    np.testing.assert_array_equal(replaying.get_parameters(), running.get_parameters())
    assert (
        np.abs(trainer.layout.split_vector(running.get_parameters())["numeric.weight"]).max() < 0.1
    )


def test_unused_parameter_has_no_weight_decay():
    trainer = models.create_trainer(
        ModelConfig(), ENCODING, create_optimizer=lambda m, _: optim.AdamW(m.parameters(), 0.1)
    )
    assert (trainer.layout.split_vector(run_rounds(trainer, SOURCES, CONFIG))["unused"] == 1).all()


def test_initial_values_from_any_global_generator_depend_only_on_the_seed():
    def create_module():
        module = Logistic()
        nn.init.constant_(next(module.parameters()), random.random() + np.random.rand())
        return module

    state, trainer = random.getstate(), TorchTrainer(ModelConfig(), create_module)
    first, repeated, other = (trainer.create_parameters(seed).tobytes() for seed in (1, 1, 2))
    assert first == repeated != other and random.getstate() == state


def test_state_of_another_optimizer_is_refused():
    def create_replica(optimizer_type):
        trainer = TorchTrainer(ModelConfig(), Logistic, lambda m, _: optimizer_type(m.parameters()))
        return create_learner(trainer)

    with pytest.raises(InputError, match=r"Adam.*SGD"):
        create_replica(optim.SGD).load_state(create_replica(optim.Adam).save_state())


def test_a_module_that_every_call_returns_is_refused():
    shared = Logistic()
    with pytest.raises(InputError, match=r"same parameter 'numeric\.weight'"):
        run_rounds(TorchTrainer(ModelConfig(), lambda: shared), SOURCES, CONFIG)


class ClosureModule(Logistic):
    def __init__(self, scale, encoder):
        super().__init__()
        self.register_buffer("scale", scale)
        self.encoder = encoder
        self.compute_logits = lambda x, keys: Logistic.forward(self, self.encoder(x), keys)
        self.numeric.weight.register_hook(torch.zeros_like)

    def forward(self, numeric, categorical):
        return self.compute_logits(self.scale * numeric, categorical)


def test_shared_constants_keep_their_values_and_the_module_its_closures_and_hooks():
    encoder = nn.Sequential(nn.Linear(3, 3)).requires_grad_(False)
    constants = torch.full((3,), 2.0), encoder
    separate = TorchTrainer(ModelConfig(), lambda: ClosureModule(*copy.deepcopy(constants)))
    expected = run_rounds(separate, SOURCES, CONFIG)
    trainer = TorchTrainer(ModelConfig(), lambda: ClosureModule(*constants))
    trainer.predict(np.ones_like(expected), BATCH)
    assert np.array_equal(run_rounds(trainer, SOURCES, CONFIG), expected)


class CountingModule(Logistic):
    def __init__(self, dtype, is_read_in_evaluation):
        super().__init__()
        self.register_buffer("count", torch.zeros((), dtype=dtype))
        self.is_read_in_evaluation = is_read_in_evaluation

    def forward(self, numeric, categorical):
        self.count += self.training
        is_pruned = self.count > 6 and (self.training or self.is_read_in_evaluation)
        return super().forward(0 * numeric if is_pruned else numeric, categorical)


def test_scores_may_depend_only_on_trained_buffers_that_the_model_has():
    def train_module(*arguments):
        trainer = TorchTrainer(ModelConfig(), lambda: CountingModule(*arguments))
        return trainer.create_module(run_rounds(trainer, SOURCES, CONFIG))

    with pytest.raises(InputError, match=r"\['count'\].* float32"):
        train_module(torch.int64, True)
    assert train_module(torch.int64, False).count == 0
    assert train_module(torch.float32, True).count == pytest.approx(20)


def test_a_large_buffer_does_not_change_the_rate():
    def train_module(mask_size):
        module = Logistic()
        module.register_buffer("mask", torch.ones(mask_size, mask_size))
        for parameter in module.parameters():
            nn.init.zeros_(parameter)
        trainer = TorchTrainer(ModelConfig(), lambda: copy.deepcopy(module))
        parameters = run_rounds(trainer, SOURCES, TrainingConfig(rounds=10, width_scaling=True))
        return trainer.layout.split_vector(parameters)["numeric.weight"]

    assert np.array_equal(train_module(1), train_module(64))


def test_two_modules_of_a_factory_that_wraps_a_stored_tensor_are_independent():
    stored = torch.ones(1, ENCODING.numeric_count)

    def create_module():
        module = Logistic()
        module.numeric.weight = nn.Parameter(stored)
        return module

    trainer = TorchTrainer(ModelConfig(l2=0.0), create_module)
    size = trainer.layout.parameter_count
    first, _ = (trainer.create_module(np.full(size, value, np.float32)) for value in (2, 3))

    assert (first.numeric.weight == 2).all()
