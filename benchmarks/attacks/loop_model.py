"""The module and the optimizer that stand for a user's PyTorch loop in the simulator."""

import torch
from torch import nn

from gradmesh.pytorch import TorchTrainer


class Model(nn.Module):
    def __init__(self, encoding):
        super().__init__()
        self.keys = nn.EmbeddingBag(encoding.bucket_count, 8)
        nn.init.normal_(self.keys.weight, std=0.01)
        self.layers = nn.Sequential(
            nn.Linear(encoding.numeric_count + 8, 64), nn.ReLU(), nn.Linear(64, 1)
        )

    def forward(self, numeric, categorical):
        return self.layers(torch.cat([numeric, self.keys(categorical)], dim=1))


def create_trainer(config, encoding):
    return TorchTrainer(
        config,
        lambda: Model(encoding),
        create_optimizer=lambda module, _: torch.optim.Adam(module.parameters(), 0.01),
        create_scheduler=lambda optimizer, training: torch.optim.lr_scheduler.CosineAnnealingLR(
            optimizer, training.rounds
        ),
    )
