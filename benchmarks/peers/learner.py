"""The peers' optimizers, without communication. Real workers and the tuner share them."""

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits
from torch.nn.utils import parameters_to_vector

from benchmarks.peers.models import EMBEDDING_SIZE, compute_loss
from benchmarks.peers.task import Rows
from benchmarks.peers.workloads import Settings
from gradmesh.data.batch import Batch
from gradmesh.training.pytorch.sampled_backward import SampledBackward


class Update(NamedTuple):
    """A gradient or a model difference: sorted table row indexes, those rows, and all the rest."""

    indexes: Tensor
    rows: Tensor
    dense: Tensor


def sum_rows(indexes: Sequence[Tensor], rows: Sequence[Tensor]) -> tuple[Tensor, Tensor]:
    """Add rows with equal indexes in float32. A mask replaces the sort of `Tensor.coalesce`."""
    row_count = max((int(part.max()) + 1 for part in indexes if len(part)), default=0)
    is_used = torch.zeros(row_count, dtype=torch.bool)
    for part in indexes:
        is_used.numpy()[part.numpy()] = True
    unique_indexes = torch.from_numpy(is_used.numpy().nonzero()[0])
    positions = torch.empty(row_count, dtype=torch.int64)
    positions[unique_indexes] = torch.arange(len(unique_indexes))
    total = torch.zeros(len(unique_indexes), EMBEDDING_SIZE)
    for part, values in zip(indexes, rows, strict=True):
        destinations = positions.index_select(0, part)[:, None].expand_as(values)
        total.scatter_add_(0, destinations, values.float())
    return unique_indexes, total


def _select_used_rows(gradient: Tensor) -> tuple[Tensor, Tensor]:
    if gradient.is_sparse:
        gradient = gradient.coalesce()
        return gradient.indices()[0], gradient.values()
    indexes = gradient.any(dim=1).nonzero()[:, 0]
    return indexes, gradient.index_select(0, indexes)


class RowAdagrad(torch.optim.Optimizer):
    """Adagrad on the rows in use, without `torch.optim.Adagrad`'s sparse algebra."""

    def __init__(self, parameters: Iterable[Tensor], lr: float, eps: float) -> None:
        super().__init__(parameters, {"lr": lr, "eps": eps})

    @torch.no_grad()
    def step(self) -> None:
        for group in self.param_groups:
            for table in group["params"]:
                if not self.state[table]:
                    self.state[table]["sum"] = torch.zeros_like(table)
                (indexes, rows), sums = _select_used_rows(table.grad), self.state[table]["sum"]
                squares = sums.index_select(0, indexes).addcmul_(rows, rows)
                sums.index_copy_(0, indexes, squares)
                values = table.index_select(0, indexes)
                values.addcdiv_(rows, squares.sqrt_().add_(group["eps"]), value=-group["lr"])
                table.index_copy_(0, indexes, values)


class Muon(torch.optim.Optimizer):
    """`torch.optim.Muon` in float32. Its bfloat16 products are very slow with only AVX2."""

    def __init__(self, parameters: Iterable[Tensor], lr: float, momentum: float) -> None:
        super().__init__(parameters, {"lr": lr, "momentum": momentum})

    @torch.no_grad()
    def step(self) -> None:
        [group] = self.param_groups
        for matrix in group["params"]:
            mean = self.state[matrix].setdefault("mean", torch.zeros_like(matrix))
            mean.lerp_(matrix.grad, 1 - group["momentum"])
            update, ratio = matrix.grad.lerp(mean, group["momentum"]), len(matrix) / matrix.shape[1]
            update = (update.T if ratio > 1 else update) / update.norm().clamp_min(1e-7)
            for _ in range(5):
                gram = update @ update.T
                update = update.addmm(
                    gram.addmm(gram, gram, beta=-4.775, alpha=2.0315), update, beta=3.4445
                )
            matrix.sub_(update.T if ratio > 1 else update, alpha=group["lr"] * max(1, ratio) ** 0.5)


def compute_rate_factor(
    settings: Settings, optimizer: torch.optim.Optimizer, step_index: int
) -> float:
    """A linear warm-up, a constant rate, and a linear decay to zero."""
    step_count = settings.round_count * settings.local_step_count
    remaining_fraction = 1 - step_index / step_count
    if settings.table_decay_fraction and isinstance(optimizer, RowAdagrad):
        return min(1.0, remaining_fraction / settings.table_decay_fraction)
    warmup_factor = (step_index + 1) / (settings.warmup_fraction * step_count + 1)
    return min(1.0, warmup_factor, remaining_fraction / settings.decay_fraction)


class Learner:
    """A model and its optimizers. A dense model has a table without rows."""

    def __init__(self, model: nn.Module, settings: Settings) -> None:
        self.model, self.settings = model, settings
        parameters = dict(model.named_parameters())
        self.table = parameters.pop("table.weight", nn.Parameter(torch.zeros(0, EMBEDDING_SIZE)))
        self.dense_parameters = list(parameters.values())
        self.optimizers = self._create_optimizers()
        self._seeds = itertools.count()
        self._sampled_backward = settings.sampling_variance and SampledBackward(
            model, lambda batch: model(torch.as_tensor(batch.numeric)), settings.sampling_variance
        )

    def compute_gradient(self, batches: Sequence[Rows]) -> Update:
        self.model.zero_grad()
        indexes, rows, pass_count = [], [], 0

        def collect_rows(batch_count: int = 1) -> None:
            nonlocal pass_count
            pass_count += batch_count
            if self.table.grad is not None:
                indexes.append(self.table.grad._indices()[0])
                rows.append(self.table.grad._values())
                self.table.grad = None

        sampler = self._sampled_backward
        converted = [Batch(item.inputs, item.inputs[:, :0], item.labels) for item in batches]
        if not sampler or sampler.run_passes(converted, [next(self._seeds)], collect_rows) is None:
            self.model.zero_grad()
            indexes, rows, pass_count = [], [], 0
            for batch in batches:
                self._compute_sampled_loss(batch).backward()
                collect_rows()
        parts = [item.grad for item in self.dense_parameters if item.requires_grad]
        dense = parameters_to_vector(parts or [torch.empty(0)])
        self.model.zero_grad()
        unique_indexes, total = sum_rows(indexes, rows)
        return Update(unique_indexes, total.div_(pass_count), dense.div_(pass_count))

    def compute_lookahead(self, batches: Sequence[Rows]) -> Update:
        """Return the table's gradient alone."""
        for parameter in self.dense_parameters:
            parameter.requires_grad_(False)
        gradient = self.compute_gradient(batches)
        for parameter in self.dense_parameters:
            parameter.requires_grad_(True)
        return gradient

    def add_lookahead(self, gradient: Update, lookahead: Update) -> Update:
        settings = self.settings
        weight = settings.batch_count / (settings.batch_count + settings.lookahead_count)
        rows = weight * gradient.rows, (1 - weight) * lookahead.rows
        return Update(*sum_rows([gradient.indexes, lookahead.indexes], rows), gradient.dense)

    def apply_gradient(self, gradient: Update, step_index: int) -> None:
        self.table.grad = torch.sparse_coo_tensor(
            gradient.indexes[None],
            gradient.rows,
            self.table.shape,
            is_coalesced=True,
            check_invariants=False,
        )
        for parameter, values in self.split_dense_vector(gradient.dense):
            parameter.grad = values
        self.step_optimizers(step_index)

    def step_optimizers(self, step_index: int) -> None:
        for optimizer in self.optimizers:
            factor = compute_rate_factor(self.settings, optimizer, step_index)
            optimizer.param_groups[0]["lr"] = factor * optimizer.defaults["lr"]
            optimizer.step()
            optimizer.zero_grad()

    def split_dense_vector(self, vector: Tensor) -> list[tuple[Tensor, Tensor]]:
        """Return each dense parameter with its view of `vector`."""
        parts = vector.split([parameter.numel() for parameter in self.dense_parameters])
        pairs = zip(self.dense_parameters, parts, strict=True)
        return [(parameter, part.view_as(parameter)) for parameter, part in pairs]

    def get_state(self) -> list[dict[str, Any]]:
        return [item.state_dict() for item in (self.model, *self.optimizers)]

    def load_state(self, state: list[dict[str, Any]]) -> None:
        for item, values in zip((self.model, *self.optimizers), state, strict=True):
            item.load_state_dict(values)

    def _compute_sampled_loss(self, batch: Rows) -> Tensor:
        """The rows of a batch are independent, so its first negative ones are a random sample."""
        if (fraction := self.settings.negative_fraction) == 1:
            return compute_loss(self.model, batch)
        labels = torch.as_tensor(batch.labels)
        positive_count = int(labels.sum())
        negative_count = len(labels) - positive_count
        # Few distinct shapes let the libraries reuse their kernels.
        kept_count = 128 * math.ceil((positive_count + fraction * negative_count) / 128)
        indexes = labels.argsort(descending=True, stable=True)[:kept_count]
        logits, labels = self.model(torch.as_tensor(batch.inputs)[indexes]).float(), labels[indexes]
        weights = labels + (1 - labels) * negative_count / (len(indexes) - positive_count)
        loss = binary_cross_entropy_with_logits(logits, labels, weights, reduction="sum")
        return loss / len(batch.labels)

    def _create_optimizers(self) -> list[torch.optim.Optimizer]:
        settings, parameters = self.settings, self.dense_parameters
        optimizers: list[torch.optim.Optimizer] = []
        if settings.muon_rate:
            matrices = [item for item in parameters if item.squeeze().ndim == 2]
            parameters = [item for item in parameters if item.squeeze().ndim != 2]
            optimizers.append(Muon(matrices, settings.muon_rate, settings.momentum))
        betas = settings.momentum, settings.beta2
        optimizers.append(torch.optim.Adam(parameters, settings.dense_rate, betas, fused=True))
        if len(self.table):
            types = {"adagrad": RowAdagrad, "adam": torch.optim.SparseAdam}
            options = {"lr": settings.table_rate, "eps": settings.table_epsilon}
            optimizers.append(types[settings.table_optimizer]([self.table], **options))
        return optimizers


class OuterOptimizer:
    """DiLoCo's Nesterov step on the sites' mean model difference, for the table's rows in use.

    Rates of 1 without momentum give local SGD. The table has no momentum, which would make its
    step dense, and its own rate, because most of its rows change at only one site.
    """

    def __init__(self, learner: Learner) -> None:
        self._learner = learner
        dense = parameters_to_vector(learner.dense_parameters).detach()
        table = learner.table.detach().clone()
        self.state = {"table": table, "dense": dense, "velocity": torch.zeros_like(dense)}

    @torch.no_grad()
    def compute_difference(self, used_indexes: Sequence[Tensor]) -> Update:
        indexes = torch.cat(list(used_indexes)).unique()
        rows = self._learner.table.index_select(0, indexes)
        rows -= self.state["table"].index_select(0, indexes)
        dense = parameters_to_vector(self._learner.dense_parameters) - self.state["dense"]
        return Update(indexes, rows, dense)

    @torch.no_grad()
    def apply_difference(self, mean: Update) -> None:
        settings = self._learner.settings
        rows = self.state["table"].index_select(0, mean.indexes)
        rows.add_(mean.rows, alpha=settings.outer_table_rate)
        for table in (self.state["table"], self._learner.table):
            table.index_copy_(0, mean.indexes, rows)
        velocity = self.state["velocity"].mul_(settings.outer_momentum).add_(mean.dense)
        step = mean.dense.add(velocity, alpha=settings.outer_momentum)
        self.state["dense"].add_(step, alpha=settings.outer_rate)
        for parameter, values in self._learner.split_dense_vector(self.state["dense"]):
            parameter.copy_(values)
