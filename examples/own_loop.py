"""A training loop with its own model and data: python own_loop.py KIT STATE_DIRECTORY.

Each worker has only one of three classes, and the final model classifies all three.
own_loop.toml has the commands.
"""

import math
import sys

import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader, TensorDataset

from gradmesh.pytorch import MeshOptimizer

CLASS_COUNT = 3


def create_points(labels: Tensor) -> Tensor:
    angles = 2 * math.pi / CLASS_COUNT * labels
    return torch.stack([angles.cos(), angles.sin()], dim=1) + 0.3 * torch.randn(len(labels), 2)


def train_model(kit: str, state_directory: str) -> nn.Module:
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(2, 32), nn.ReLU(), nn.Linear(32, CLASS_COUNT))
    sgd = torch.optim.SGD(model.parameters(), lr=0.05)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(sgd, T_max=200)
    optimizer = MeshOptimizer(model, sgd, kit, state_directory, scheduler)

    shard_labels = torch.full((2048,), optimizer.worker_index % CLASS_COUNT)
    shard = TensorDataset(create_points(shard_labels), shard_labels)
    for points, labels in optimizer.iterate_batches(DataLoader(shard, 32, shuffle=True)):
        optimizer.zero_grad()
        loss = nn.functional.cross_entropy(model(points), labels)
        loss.backward()
        optimizer.step(loss)
    return model


if __name__ == "__main__":
    torch.set_num_threads(1)
    final_model = train_model(*sys.argv[1:])
    test_labels = torch.arange(3000) % CLASS_COUNT
    is_correct = final_model(create_points(test_labels)).argmax(dim=1) == test_labels
    print(f"accuracy: {is_correct.float().mean():.3f}")
