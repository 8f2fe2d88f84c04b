"""Estimates the logits of many rows for a small part of the cost of their forward pass.

The first rows, the pilot, get a whole pass. A ridge regression then maps some rectified units of
the first linear layer after the tables to their logits, and the other rows' passes end at that
layer. journal/row-sampling.md compares the alternatives.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor, nn

from gradmesh.data.batch import Batch
from gradmesh.training.pytorch.flat_module import find_embeddings
from gradmesh.training.pytorch.output_check import suspend_compiler

PILOT_ROW_COUNT = 1024
_FEATURE_COUNT = 256
# Relative to each feature's sum of squares.
_RIDGE = 0.01


class _PassInterrupted(BaseException):
    """Not an `Exception`, which the module might catch."""


class LogitEstimator:
    """`compute_logits` calls `module`. Without a suitable layer, every logit is exact."""

    def __init__(self, module: nn.Module, compute_logits: Callable[[Batch], Tensor]) -> None:
        self._compute_logits = compute_logits
        self._embeddings = find_embeddings(module)
        self._layers = [item for item in module.modules() if isinstance(item, nn.Linear)]

    @torch.no_grad()
    def estimate_logits(
        self, pilot: Sequence[Batch], others: Sequence[Batch]
    ) -> tuple[Tensor, Tensor]:
        """Return the logits of all rows in order, and the variance of the error of each."""
        with suspend_compiler():
            layers, features, outputs = zip(*map(self._run_whole_pass, pilot), strict=True)
            logits, layer = torch.cat(outputs), layers[0]
            if layer is None or not others or len(set(layers)) > 1:
                logits = torch.cat([logits, *map(self._compute_logits, others)]).float()
                return logits, torch.zeros_like(logits)
            weights, bias, variance = _fit_ridge(torch.cat(features), logits)
            estimates = torch.cat([self._estimate_batch(b, layer, weights, bias) for b in others])
        variances = torch.cat([torch.zeros_like(logits), variance.expand_as(estimates)])
        return torch.cat([logits, estimates]), variances

    def _run_whole_pass(self, batch: Batch) -> tuple[nn.Module | None, Tensor | None, Tensor]:
        """Return the layer that supplies the features, those features, and the logits."""
        selected: list[tuple[nn.Module, Tensor]] = []

        def observe_call(layer: nn.Module, inputs: tuple[Any, ...]) -> None:
            if not isinstance(layer, nn.Linear):
                selected.clear()
            elif not selected and (features := _compute_features(layer, inputs, batch)) is not None:
                selected.append((layer, features))

        with _observe_calls([*self._embeddings, *self._layers], observe_call):
            logits = self._compute_logits(batch).float()
        return (*selected[0], logits) if selected else (None, None, logits)

    def _estimate_batch(
        self, batch: Batch, layer: nn.Module, weights: Tensor, bias: Tensor
    ) -> Tensor:
        def interrupt_pass(layer: nn.Linear, inputs: tuple[Any, ...]) -> None:
            if (features := _compute_features(layer, inputs, batch)) is not None:
                raise _PassInterrupted(features)

        try:
            with _observe_calls([layer], interrupt_pass):
                return self._compute_logits(batch).float()
        except _PassInterrupted as interruption:
            return torch.addmv(bias, interruption.args[0], weights)


@contextmanager
def _observe_calls(modules: Sequence[nn.Module], hook: Callable[..., None]) -> Iterator[None]:
    with ExitStack() as stack:
        for module in modules:
            stack.enter_context(module.register_forward_pre_hook(hook))
        yield


def _compute_features(layer: nn.Linear, inputs: tuple[Any, ...], batch: Batch) -> Tensor | None:
    """Return None unless the layer has one input vector for each row."""
    if not inputs or inputs[0].shape != (len(batch.labels), layer.weight.shape[1]):
        return None
    bias = None if layer.bias is None else layer.bias[:_FEATURE_COUNT]
    return nn.functional.linear(inputs[0], layer.weight[:_FEATURE_COUNT], bias).relu_().float()


def _fit_ridge(features: Tensor, targets: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """Return the weights, the bias, and the mean squared error of leave-one-out validation."""
    means, target_mean = features.mean(0), targets.mean()
    centered, deviations = features - means, targets - target_mean
    gram = centered.T @ centered
    gram.diagonal().mul_(1 + _RIDGE).add_(_RIDGE * gram.diagonal().mean() + 1e-20)
    projections = centered @ torch.linalg.inv_ex(gram)[0]
    weights, leverages = deviations @ projections, (projections * centered).sum(1)
    errors = (centered @ weights - deviations) / (1 - leverages)
    return weights, target_mean - means @ weights, errors.square().mean()
