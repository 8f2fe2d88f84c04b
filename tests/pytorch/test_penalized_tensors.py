"""`model.l2` applies to all trained tensors but biases and scales."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from gradmesh.provisioning.preflight import check_job
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.regularization import resolve_l2
from gradmesh.worker.job_worker import create_checked_trainer
from tests.pytorch.lockstep import run_rounds
from tests.pytorch.models import ENCODING
from tests.training.problems import FullBatchSource, create_batch


class KeyWeights(nn.Module):
    def __init__(self, shape):
        super().__init__()
        self.weights = nn.Parameter(torch.zeros(shape))

    def forward(self, numeric, categorical):
        return self.weights.flatten()[categorical].sum(1)


def create_module(config, encoding):
    return KeyWeights(encoding.bucket_count)


def train_weights(shape, l2):
    trainer = TorchTrainer(ModelConfig(l2=l2), lambda: KeyWeights(shape))
    config = TrainingConfig(rounds=20, optimizer="sgd")
    return run_rounds(trainer, [FullBatchSource(create_batch(ENCODING, 64))], config, 20)


def test_the_penalty_does_not_depend_on_the_shape():
    count = ENCODING.bucket_count
    assert train_weights(count, 0.5) == pytest.approx(train_weights((count, 1), 0.5))
    assert np.linalg.norm(train_weights(count, 0.5)) < np.linalg.norm(train_weights(count, 0)) / 2


def test_biases_and_scales_are_not_penalized():
    module = KeyWeights(5)
    module.intercept = nn.Parameter(torch.zeros(1))
    module.row_bias = nn.Parameter(torch.zeros(1, 4))
    module.frozen = nn.Parameter(torch.zeros(4), requires_grad=False)
    module.key_bias = nn.Embedding(5, 1)
    module.norms = nn.Sequential(nn.LayerNorm(4), nn.BatchNorm1d(4), nn.RMSNorm(4), nn.PReLU(4))
    module.cell = nn.GRUCell(2, 2)
    tensors = TorchTrainer(ModelConfig(), lambda: module).layout.tensors
    names = [tensor.name for tensor in tensors if tensor.is_penalized]
    assert names == ["weights", "key_bias.weight", "cell.weight_ih", "cell.weight_hh"]


def test_a_job_of_release_0_6_0_keeps_its_objective(workspace):
    tables = f'[model]\nfactory = "{__name__}:create_module"\n'
    manifest = check_job(workspace.create_fraud_job(worker_count=1, tables=tables)).manifest
    assert create_checked_trainer(manifest).layout.tensors[0].is_penalized
    fingerprint = FlatModule(create_module(None, manifest.encoding)).layout.compute_fingerprint()
    manifest = replace(manifest, trainer_version=1, probe=None, model_layout=fingerprint)
    assert not create_checked_trainer(manifest).layout.tensors[0].is_penalized


class Network(nn.Module):
    def __init__(self, activate):
        super().__init__()
        self.first, self.last = nn.Linear(ENCODING.numeric_count, 4), nn.Linear(4, 1)
        self.activate, self.dropout = activate, nn.Dropout()

    def forward(self, numeric, categorical):
        return self.last(self.dropout(self.activate(self.first(numeric))))


@pytest.mark.parametrize(
    ("activate", "factor"),
    [
        (torch.sigmoid, 1 / 8),
        (nn.Hardsigmoid(), 1 / 8),
        (nn.SiLU(), 1),
        (lambda x: x * x.sigmoid(), 1),
        (lambda x: x * x[:, 0].sigmoid().unsqueeze(-1), 1),
        (lambda x: x.relu() + x.sigmoid(), 1),
    ],
)
def test_sigmoid_layers_lower_the_default_penalty(activate, factor):
    def resolve_penalty(function):
        config, training = ModelConfig(factory="a:b"), TrainingConfig(early_stopping=True)
        trainer = TorchTrainer(config, lambda: Network(function))
        return resolve_l2(config, training, (), trainer, ENCODING, [1000])[0].l2

    assert resolve_penalty(activate) == factor * resolve_penalty(torch.relu) > 0


def test_sigmoid_layers_beside_key_offsets_lower_the_default_penalty():
    class WideNetwork(Network):
        def __init__(self, function):
            super().__init__(function)
            self.offsets = nn.Embedding(ENCODING.bucket_count, 1)

        def forward(self, numeric, categorical):
            offsets = self.offsets(categorical).sum((1, 2))
            return super().forward(numeric, categorical).reshape(-1) + offsets

    def resolve_penalty(function):
        config, training = ModelConfig(factory="a:b"), TrainingConfig(early_stopping=True)
        trainer = TorchTrainer(config, lambda: WideNetwork(function))
        return resolve_l2(config, training, (), trainer, ENCODING, [1000])[0].l2

    assert resolve_penalty(torch.sigmoid) < resolve_penalty(torch.relu)
