"""Estimates the logits of many rows for a small part of the cost of their forward pass.

The first rows, the pilot, get a whole pass. A ridge regression then maps some rectified units of
the first linear layer after the tables to their logits, and the other rows' passes end at that
layer. journal/row-sampling.md compares the alternatives.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple, cast

import torch
from torch import Tensor, nn

from gradmesh.data.batch import Batch, slice_batch
from gradmesh.training.pytorch.flat_module import find_embeddings
from gradmesh.training.pytorch.output_check import suspend_compiler

_PILOT_ROW_COUNT = 512
_FEATURE_COUNT = 256
# Relative to each feature's sum of squares.
_RIDGE = 0.01


class _PassInterrupted(BaseException):
    """Not an `Exception`, which the module might catch."""


class _Regression(NamedTuple):
    """`variance` is the mean squared error of leave-one-out validation."""

    layer: nn.Module
    weights: Tensor
    bias: Tensor
    variance: Tensor


class LogitEstimator:
    """`compute_logits` calls `module`. Without a suitable layer, every logit is exact."""

    def __init__(self, module: nn.Module, compute_logits: Callable[[Batch], Tensor]) -> None:
        self._compute_logits = compute_logits
        self._embeddings = find_embeddings(module)
        self._layers = [item for item in module.modules() if isinstance(item, nn.Linear)]
        self._regression: _Regression | None = None

    @torch.no_grad()
    def estimate_logits(
        self, rows: Batch, pass_size: int, has_same_model: bool
    ) -> tuple[Tensor, Tensor]:
        """Return each row's logit, and the variance of its error.

        Args:
            has_same_model: Whether the previous call's regression is still valid.
        """
        row_count = len(rows.labels)
        self._regression = self._regression if has_same_model else None
        start = 0 if self._regression else min(_PILOT_ROW_COUNT, row_count)
        with suspend_compiler():
            pilot = [self._run_whole_pass(b) for b in _split_rows(rows, 0, start, pass_size)]
            if pilot and start < row_count:
                self._regression = _fit_regression(*zip(*pilot, strict=True))
            others = map(self._estimate_batch, _split_rows(rows, start, row_count, pass_size))
            logits = torch.cat([*(item[-1] for item in pilot), *others])
        variances = torch.zeros_like(logits)
        variances[start:] = self._regression.variance if self._regression else 0
        return logits, variances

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

    def _estimate_batch(self, batch: Batch) -> Tensor:
        def interrupt_pass(layer: nn.Linear, inputs: tuple[Any, ...]) -> None:
            if regression and (features := _compute_features(layer, inputs, batch)) is not None:
                raise _PassInterrupted((features * regression.weights).sum(1) + regression.bias)

        regression = self._regression
        try:
            with _observe_calls([regression.layer] if regression else [], interrupt_pass):
                return self._compute_logits(batch).float()
        except _PassInterrupted as interruption:
            return cast(Tensor, interruption.args[0])


def _split_rows(rows: Batch, start: int, stop: int, size: int) -> list[Batch]:
    return [slice_batch(rows, slice(i, min(i + size, stop))) for i in range(start, stop, size)]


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


def _fit_regression(
    layers: Sequence[nn.Module | None], parts: Sequence[Tensor], logits: Sequence[Tensor]
) -> _Regression | None:
    """The arguments are the results of the pilot's passes."""
    if layers[0] is None or len(set(layers)) > 1:
        return None
    features, targets = torch.cat(tuple(parts)), torch.cat(tuple(logits))
    means, target_mean = features.mean(0), targets.mean()
    centered, deviations = features - means, targets - target_mean
    gram = centered.T @ centered
    gram.diagonal().mul_(1 + _RIDGE).add_(_RIDGE * gram.diagonal().mean() + 1e-20)
    projections = centered @ torch.linalg.inv_ex(gram)[0]
    weights, leverages = deviations @ projections, (projections * centered).sum(1)
    errors = (centered @ weights - deviations) / (1 - leverages)
    return _Regression(layers[0], weights, target_mean - means @ weights, errors.square().mean())
