"""The modules that every system trains."""

import math
import time
from collections.abc import Sequence
from itertools import pairwise

import torch
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits

from benchmarks.peers.task import FIELDS, NUMERIC_COUNT, Distribution, Rows, Task

EMBEDDING_SIZE = 16
_HIDDEN_SIZES = (1024, 1024, 256)
_PRIOR_LOGIT = -3.2
_DENSE_MATRIX_COUNT = 10
_DENSE_MATRIX_SIDE = 2000


class SparseModel(nn.Module):
    """At scale 1, a table of 38.4M values and an MLP of 1.5M."""

    def __init__(self, task: Task) -> None:
        super().__init__()
        table = torch.zeros(task.table_row_count, EMBEDDING_SIZE)
        self.table = nn.Embedding.from_pretrained(table, freeze=False, sparse=True)
        sizes = [len(FIELDS) * EMBEDDING_SIZE + NUMERIC_COUNT]
        sizes += [16 * math.ceil(size * math.sqrt(task.scale) / 16) for size in _HIDDEN_SIZES]
        self.layers = nn.Sequential()
        for input_size, output_size in pairwise(sizes):
            self.layers.extend([nn.Linear(input_size, output_size), nn.ReLU(inplace=True)])
        self.layers.append(nn.Linear(sizes[-1], 1))
        nn.init.constant_(self.layers[-1].bias, _PRIOR_LOGIT)

    def forward(self, inputs: Tensor) -> Tensor:
        keys, numeric = inputs.split([len(FIELDS), NUMERIC_COUNT], dim=1)
        return self.layers(torch.cat([self.table(keys.long()).flatten(1), numeric], dim=1))[:, 0]


class DenseModel(nn.Module):
    """At scale 1, 40M dense values whose gradient takes `gradient_seconds` for any batch.

    It represents a model on an accelerator: only the batch's mean row passes through the matrices,
    and the backward pass sleeps for the remaining time. Its loss has no target.
    """

    def __init__(self, task: Task, gradient_seconds: float) -> None:
        super().__init__()
        side = math.ceil(_DENSE_MATRIX_SIDE * math.sqrt(task.scale))
        self.gradient_seconds = gradient_seconds
        self.input_layer = nn.Linear(NUMERIC_COUNT, side)
        self.layers = nn.ModuleList(nn.Linear(side, side) for _ in range(_DENSE_MATRIX_COUNT))

    def forward(self, inputs: Tensor) -> Tensor:
        deadline = time.monotonic() + self.gradient_seconds
        hidden = self.input_layer(inputs[:, len(FIELDS) :].mean(dim=0, keepdim=True)).tanh()
        if hidden.requires_grad:
            hidden.register_hook(lambda _: time.sleep(max(0.0, deadline - time.monotonic())))
        for layer in self.layers:
            hidden = nn.functional.layer_norm(hidden + layer(hidden), hidden.shape)
        return (_PRIOR_LOGIT + hidden[:, ::2].mean()).expand(len(inputs))


def compute_loss(model: nn.Module, rows: Rows) -> Tensor:
    logits = model(torch.as_tensor(rows.inputs)).float()
    return binary_cross_entropy_with_logits(logits, torch.as_tensor(rows.labels))


@torch.no_grad()
def compute_holdout_loss(
    model: nn.Module, task: Task, attacker_indexes: Sequence[int] = ()
) -> float:
    """Return the mean over honest workers of the log loss, in expectation over the labels."""
    holdouts = enumerate(Distribution(task).generate_holdout())
    losses = [compute_loss(model, rows) for i, rows in holdouts if i not in attacker_indexes]
    return float(torch.stack(losses).mean())
