"""A module with every kind of tensor that needs care, and factories for job files."""

import torch
from torch import nn

from gradmesh.pytorch import TorchTrainer
from tests.training.problems import create_encoding

ENCODING = create_encoding()
WIDTH = 8


class Logistic(nn.Module):
    """The tensors of `LogisticTrainer`, in the same order."""

    def __init__(self, is_sparse=False):
        super().__init__()
        self.numeric = nn.Linear(ENCODING.numeric_count, 1, bias=False)
        self.table = nn.Embedding(ENCODING.bucket_count, 1, sparse=is_sparse)
        self.offset = nn.ParameterList([torch.zeros(1)])

    def forward(self, numeric, categorical):
        return self.numeric(numeric) + self.table(categorical).sum(dim=1) + self.offset[0]


class MixedModule(nn.Module):
    def __init__(self, encoding):
        super().__init__()
        self.table = nn.Embedding(encoding.bucket_count, WIDTH, sparse=True)
        nn.init.zeros_(self.table.weight)
        self.frozen = nn.Linear(encoding.numeric_count, WIDTH).requires_grad_(False)
        self.input = nn.Linear(encoding.numeric_count, WIDTH)
        self.norm = nn.BatchNorm1d(WIDTH)
        self.first = nn.Linear(WIDTH, WIDTH)
        self.second = nn.Linear(WIDTH, WIDTH)
        self.second.weight = self.first.weight
        self.dropout = nn.Dropout(0.05)
        self.output = nn.Linear(WIDTH, 1)
        self.unused = nn.Parameter(torch.ones(3))
        self.register_buffer("permutation", torch.randperm(WIDTH))
        self.register_buffer("input_scale", torch.tensor(0.0))

    def forward(self, numeric, categorical):
        if self.training:
            self.input_scale = 0.5 * self.input_scale + 0.5 * numeric.square().mean()
        hidden = self.frozen(numeric) + self.input(numeric) + self.table(categorical).sum(dim=1)
        hidden = self.norm(hidden)[:, self.permutation]
        hidden = hidden + self.second(self.first(hidden).relu())
        return self.output(self.dropout(hidden))


def create_module(config, encoding):
    return MixedModule(encoding)


def create_sparse_optimizers(module, config):
    dense = [p for p in module.parameters() if p is not module.table.weight]
    return torch.optim.SparseAdam([module.table.weight], 0.01), torch.optim.Adam(dense, 0.01)


def create_trainer(config, encoding, device="cpu", **options):
    return TorchTrainer(config, lambda: MixedModule(encoding).to(device), **options)
