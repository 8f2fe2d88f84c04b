"""`data.weight_column` with a PyTorch module."""

from dataclasses import replace

import numpy as np
import pytest
import torch

from gradmesh.errors import InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.pytorch.sampled_backward import SampledBackward
from gradmesh.training.pytorch.trainer import TorchTrainer
from gradmesh.training.trainer_checks import check_use_of_weights
from tests.training.test_row_weights import ENCODING, assert_weights_count_as_copies, create_batch


class Module(torch.nn.Linear):
    def __init__(self, dropout=0.0):
        super().__init__(1, 1)
        self.dropout = torch.nn.Dropout(dropout)

    def forward(self, numeric, categorical):
        return super().forward(self.dropout(numeric))


def test_weighted_gradient_equals_that_of_copied_rows():
    assert_weights_count_as_copies(TorchTrainer(ModelConfig(), Module))


def test_row_sampling_estimates_the_weighted_gradient():
    torch.manual_seed(0)
    module, (weighted, _) = Module(), create_batch(4000)
    weighted = replace(weighted, weights=weighted.weights * (1 + 9 * weighted.labels))
    trainer = TorchTrainer(ModelConfig(), Module)
    parameters = torch.cat([item.detach().ravel() for item in module.parameters()]).numpy()
    expected_loss, expected = trainer.compute_gradient(parameters, weighted)
    sampler = SampledBackward(module, lambda b: module(torch.tensor(b.numeric), None)[:, 0], 0.01)
    assert sampler.run_passes([weighted], [0], lambda _: None) == pytest.approx(expected_loss, 0.02)
    np.testing.assert_allclose(
        [module.weight.grad.item(), module.bias.grad.item()], expected, atol=0.02
    )


def test_loss_function_that_ignores_the_weights_is_refused():
    check_use_of_weights(TorchTrainer(ModelConfig(), lambda: Module(dropout=0.5)), ENCODING)
    trainer = TorchTrainer(ModelConfig(), Module, loss_function=torch.nn.BCEWithLogitsLoss())
    with pytest.raises(InputError, match=r"loss_function\(logits, labels, weight\)"):
        check_use_of_weights(trainer, ENCODING)
