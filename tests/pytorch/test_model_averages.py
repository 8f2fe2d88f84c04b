"""The moving average and early stopping's mean, for modules with buffers and writes."""

from copy import deepcopy

import numpy as np
import pytest
import torch
from torch import nn

from gradmesh.protocol import GradientTask
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.learner import create_learner
from tests.pytorch.lockstep import create_step, run_rounds
from tests.pytorch.models import ENCODING, Logistic
from tests.training.problems import FullBatchSource, create_batch

BATCH = create_batch(ENCODING, 64)
SOURCE = FullBatchSource(BATCH)


def run_steps(learner, positions):
    for position in positions:
        gradient = learner.compute_gradient(GradientTask(position, 1, position))
        learner.apply_step(deepcopy(create_step([gradient], position, position)))


def create_continuous_learner(create_module, decay_rounds=400):
    trainer = TorchTrainer(ModelConfig(), create_module)
    config = TrainingConfig(
        mode="continuous", rounds=10**9, decay_rounds=decay_rounds, learning_rate=0.02
    )
    return trainer, create_learner(trainer, SOURCE, 1.0, config)


class Network(nn.Sequential):
    def forward(self, numeric, categorical):
        return super().forward(numeric)


def test_weights_are_not_averaged_while_their_singular_vectors_change():
    def create_module():
        layers = [nn.utils.parametrizations.spectral_norm(nn.Linear(8, 8)) for _ in range(4)]
        return Network(nn.Linear(ENCODING.numeric_count, 8), *layers, nn.Tanh(), nn.Linear(8, 1))

    trainer, learner = create_continuous_learner(create_module)
    run_steps(learner, range(100))
    tensors = trainer.layout.split_vector(learner.average)
    assert min(np.linalg.norm(tensors[name]) for name in trainer.buffer_names) < 0.99
    assert learner.select_average(trainer) is None


def test_weights_are_not_averaged_while_their_statistics_change():
    size = ENCODING.numeric_count
    trainer, learner = create_continuous_learner(
        lambda: Network(nn.Linear(size, 8), nn.BatchNorm1d(8), nn.Linear(8, 1))
    )
    run_steps(learner, range(100))
    assert learner.select_average(trainer) is None


class PrunedModule(Logistic):
    def __init__(self):
        super().__init__()
        self.register_buffer("mask", torch.ones(ENCODING.numeric_count))
        self.is_pruning = False

    def forward(self, numeric, categorical):
        self.mask[0] *= not self.is_pruning
        return super().forward(numeric * self.mask, categorical)


def test_an_export_has_the_exact_mask_and_is_averaged_again_after_a_change():
    modules = []
    trainer, learner = create_continuous_learner(
        lambda: modules.append(PrunedModule()) or modules[-1], decay_rounds=32
    )
    run_steps(learner, range(80))
    assert np.array_equal(learner.select_average(trainer), learner.average)
    modules[-1].is_pruning = True
    run_steps(learner, range(80, 96))
    assert learner.select_average(trainer) is None
    run_steps(learner, range(96, 300))
    exported = trainer.layout.split_vector(learner.select_average(trainer))
    averaged = trainer.layout.split_vector(learner.average)
    assert averaged.pop("mask")[0] > 0 and exported.pop("mask").tolist() == [0, 1, 1]
    assert all(np.array_equal(exported[name], averaged[name]) for name in averaged)


class ClampedModule(nn.Linear):
    def __init__(self):
        super().__init__(ENCODING.numeric_count, 1)

    def forward(self, numeric, categorical):
        self.weight.data.clamp_(0.5, 0.6)
        return super().forward(numeric)


class BoundedTable(nn.EmbeddingBag):
    def __init__(self):
        super().__init__(ENCODING.bucket_count, 1, max_norm=0.01)

    def forward(self, numeric, categorical):
        return super().forward(categorical)


def train_module(module_type, round_count, early_stopping, version=2):
    trainer = TorchTrainer(ModelConfig(), module_type)
    trainer.select_version(version)
    config = TrainingConfig(
        rounds=round_count,
        optimizer="adam",
        learning_rate=0.02,
        schedule="constant",
        early_stopping=early_stopping,
    )
    return run_rounds(trainer, [SOURCE], config, restart_rounds=7)


@pytest.mark.parametrize("module_type", [ClampedModule, BoundedTable])
def test_early_stopping_moves_to_the_mean_of_versions_with_writes(module_type):
    expected = np.mean([train_module(module_type, count, False) for count in range(1, 21)], axis=0)
    assert train_module(module_type, 20, True) == pytest.approx(expected, abs=1e-5)
    # A job of release 0.6.0 keeps its steps.
    assert np.abs(train_module(module_type, 20, True, version=1) - expected).max() > 0.05
