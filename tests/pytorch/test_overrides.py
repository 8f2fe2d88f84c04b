"""Factories with PyTorch's optimizers follow overrides, or the change is refused."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from torch.optim import SGD, lr_scheduler

import gradmesh
from gradmesh.client.authority import open_authority
from gradmesh.protocol import MAX_ROUNDS, GradientTask, LearnerState, Step
from gradmesh.provisioning.manifest import sign_document
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.learner import create_learner
from tests.provisioning.test_deployment import create_site
from tests.pytorch.models import Logistic
from tests.pytorch.test_trainer import SOURCES, BufferModule

RATE, ROUNDS = "training.learning_rate", "training.rounds"


def create_sgd(module, training):
    return SGD(module.parameters(), training.learning_rate)


def create_fixed_sgd(module, training):
    return SGD(module.parameters(), 0.1)


def create_one_cycle(optimizer, training):
    return lr_scheduler.OneCycleLR(optimizer, training.learning_rate, training.rounds)


def create_constant(optimizer, training):
    return lr_scheduler.ConstantLR(optimizer, 1.0)


def measure_rate(learner, position, overrides):
    """Take a step, and return its length in gradients."""
    before = learner.get_parameters().copy()
    gradient = learner.compute_gradient(GradientTask(position, 1, position, overrides=overrides))
    arguments = position, position, gradient.usage, gradient.hyperparameters
    learner.apply_step(Step(gradient.values.copy(), *arguments, overrides=overrides))
    return np.linalg.norm(learner.get_parameters() - before) / np.linalg.norm(gradient.values)


@pytest.mark.parametrize("create_optimizer", [None, create_sgd])
def test_steps_follow_a_changed_rate_beyond_the_first_last_round(create_optimizer):
    config = TrainingConfig(rounds=4, optimizer="sgd", learning_rate=0.4, warmup_fraction=0)
    trainer = TorchTrainer(ModelConfig(), Logistic, create_optimizer)
    learner, overrides = create_learner(trainer, SOURCES[0], 1.0, config), {RATE: 0.8, ROUNDS: 8}
    rates = [measure_rate(learner, i, overrides if i > 1 else {}) for i in range(8)]
    assert rates == pytest.approx([0.4, 0.3, 0.6, 0.5, 0.4, 0.3, 0.2, 0.1], rel=1e-3)


def test_a_finish_decays_the_rate_of_an_own_scheduler():
    config = TrainingConfig(mode="continuous", rounds=MAX_ROUNDS, decay_rounds=4)
    trainer = TorchTrainer(ModelConfig(), Logistic, create_fixed_sgd, create_constant)
    learner = create_learner(trainer, SOURCES[0], 1.0, config)
    rates = [measure_rate(learner, i, {ROUNDS: 6} if i > 1 else {}) for i in range(6)]
    assert rates == pytest.approx([0.1, 0.1, 0.1, 0.075, 0.05, 0.025], rel=1e-3)


def test_the_average_keeps_constant_buffers_and_survives_a_restart():
    config = TrainingConfig(mode="continuous", rounds=MAX_ROUNDS, learning_rate=0.01)
    trainer = TorchTrainer(ModelConfig(), BufferModule)
    learner, restarted = (create_learner(trainer, SOURCES[0], 1.0, config) for _ in range(2))
    for position in range(48):
        gradient = learner.compute_gradient(GradientTask(position, 1, position))
        arguments = position, position, gradient.usage, gradient.hyperparameters
        learner.apply_step(Step(gradient.values, *arguments))
    state = learner.save_state()
    restarted.load_state(LearnerState(state.parameters, [b"".join(state.optimizer_parts)]))

    assert b"".join(restarted.save_state().optimizer_parts) == b"".join(state.optimizer_parts)
    average, model = map(trainer.layout.split_vector, (learner.average, state.parameters))
    assert np.array_equal(average["constants"], model["constants"])
    assert not np.array_equal(average["norm.running_mean"], model["norm.running_mean"])


@pytest.mark.parametrize(
    ("factories", "expected"),
    [
        ((), ()),
        ((create_sgd,), ()),
        ((create_fixed_sgd,), (RATE,)),
        ((create_fixed_sgd, create_one_cycle), (ROUNDS,)),
    ],
)
def test_the_keys_that_a_factory_ignores_are_found(factories, expected):
    trainer = TorchTrainer(ModelConfig(), Logistic, *factories)
    assert trainer.list_fixed_keys(TrainingConfig(learning_rate=0.1)) == expected


def test_a_key_without_effect_is_refused(workspace):
    workspace.write_file(
        "fixed_rate.py",
        "import torch\nfrom gradmesh.pytorch import TorchTrainer\n"
        "class Model(torch.nn.Linear):\n"
        "    def forward(self, numeric, categorical):\n"
        "        return super().forward(numeric)\n"
        "def create(config, encoding):\n"
        "    create_sgd = lambda module, _: torch.optim.SGD(module.parameters(), 0.1)\n"
        "    return TorchTrainer(config, lambda: Model(encoding.numeric_count, 1), create_sgd)\n",
    )
    tables = '[model]\nfactory = "fixed_rate:create"\n' + create_site(workspace, 1)
    gradmesh.provision_job(workspace.create_fraud_job(1, tables=tables), "kits")
    with pytest.raises(gradmesh.InputError, match="does not follow"):
        gradmesh.change_settings("kits", {RATE: 0.5})
    assert RATE not in gradmesh.get_settings("kits")


def test_an_own_loop_accepts_only_the_keys_of_the_core(workspace):
    tables = '[model]\nkind = "external"\n' + create_site(workspace, 1)
    gradmesh.provision_job(workspace.write_file("job.toml", tables), "kits")
    assert [key for key in gradmesh.get_settings("kits") if not key.startswith("network.")] == [
        "training.decay_rounds",
        "training.max_repair_ratio",
    ]
    with pytest.raises(gradmesh.InputError, match="your PyTorch loop"):
        gradmesh.change_settings("kits", {RATE: 0.5})
    with pytest.raises(gradmesh.InputError, match="your PyTorch loop"):
        gradmesh.change_settings("kits", {"rounds": 5000})


def test_a_manifest_without_fixed_keys_gets_them_from_its_factory(workspace):
    workspace.write_file(
        "own_decay.py",
        "import torch\nfrom gradmesh.pytorch import TorchTrainer\n"
        "class Model(torch.nn.Linear):\n"
        "    def forward(self, numeric, categorical):\n"
        "        return super().forward(numeric)\n"
        "def create(config, encoding):\n"
        "    create_module = lambda: Model(encoding.numeric_count, 1)\n"
        "    create_decay = lambda item, _: torch.optim.lr_scheduler.StepLR(item, 100)\n"
        "    return TorchTrainer(config, create_module, None, create_decay)\n",
    )
    tables = '[model]\nfactory = "own_decay:create"\n' + create_site(workspace, 1)
    gradmesh.provision_job(workspace.create_fraud_job(1, tables=tables), "kits")
    with open_authority(Path("kits")) as (cluster, authority):
        manifest = replace(cluster.kit.manifest, fixed_keys=None)
        Path("kits/manifest.json").write_bytes(sign_document(authority, manifest))

    with pytest.raises(gradmesh.InputError, match="does not follow"):
        gradmesh.change_settings("kits", {ROUNDS: 5000})
    with pytest.raises(gradmesh.InputError, match="cannot finish"):
        gradmesh.finish_job("kits")
    assert {RATE, ROUNDS} & gradmesh.get_settings("kits").keys() == {RATE}
    Path("own_decay.py").unlink()
    assert "must call the factory" in workspace.run("set", "kits", "rounds=5000", exit_code=2)
