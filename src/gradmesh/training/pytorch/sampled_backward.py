"""Estimates the residuals of all rows, and runs the passes of a module on a sample of them."""

from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits

from gradmesh.data.batch import Batch, concatenate_batches, slice_batch
from gradmesh.training.pytorch.logit_estimates import LogitEstimator
from gradmesh.training.row_sampling import compute_keep_probabilities, draw_rows, has_rare_label

# A smaller module takes little longer for a minibatch than for the selection of its rows.
MIN_DENSE_SIZE = 1 << 16
# Matrix products of other shapes round differently.
_LOGIT_TOLERANCE = 1e-3
# This limits the weight of a row whose residual is far above its estimate.
_MIN_PROBABILITY = 0.02


class SampledBackward:
    """For the log loss. It turns itself off for a module whose logit depends on more than its row.

    Args:
        compute_logits: Calls `module` in training mode.
    """

    def __init__(
        self, module: nn.Module, compute_logits: Callable[[Batch], Tensor], added_variance: float
    ) -> None:
        self._compute_logits = compute_logits
        self._estimator = LogitEstimator(module, compute_logits)
        self._added_variance = added_variance
        self._is_enabled = True

    def run_passes(
        self,
        batches: Sequence[Batch],
        seed: Sequence[int],
        add_gradients: Callable[[int], None],
        iterate_batches: Callable[[Sequence[Batch], int], Iterable[Batch]] | None = None,
        has_same_model: bool = False,
    ) -> float | None:
        """Call `add_gradients` after each backward pass, with the number of minibatches whose sum
        of gradients it estimates. Those are the `batches` that `iterate_batches` yields.

        Args:
            iterate_batches: Also receives the least number of batches.
            has_same_model: Whether the module is unchanged since the previous call.

        Returns:
            The mean loss, or None if the caller must discard those gradients, and run the ordinary
            passes.
        """
        if not (self._is_enabled and has_rare_label(np.concatenate([b.labels for b in batches]))):
            return None
        rows, sizes = concatenate_batches(batches), np.array([len(b.labels) for b in batches])
        logits, variances = self._estimator.estimate_logits(rows, sizes.max(), has_same_model)
        labels = torch.tensor(rows.labels, device=logits.device)
        weights = torch.tensor(np.float32(1 / sizes).repeat(sizes), device=logits.device)
        if rows.weights is not None:
            weights *= torch.tensor(rows.weights, device=logits.device)
        # The root mean square of a small residual, if the logit's error is normal.
        residuals = ((logits + (1 - 2 * labels) * variances).sigmoid() - labels) * weights
        probabilities = compute_keep_probabilities(
            residuals.numpy(force=True), self._added_variance
        ).clip(_MIN_PROBABILITY)
        indexes = draw_rows(probabilities, np.random.default_rng(seed))
        factors = weights / torch.tensor(np.float32(probabilities), device=logits.device)
        # The sample only corrects these, so the loss of exact logits is exact.
        losses = binary_cross_entropy_with_logits(logits, labels, reduction="none")
        correction, used_count = torch.zeros((), device=logits.device), 0
        ends = indexes.searchsorted(sizes.cumsum())
        # One pass is the unit of work. Fewer batches than fill it would save little, and add noise.
        min_count = int((ends <= sizes.max()).sum())
        timely = iterate_batches(batches, min_count) if iterate_batches else batches
        for part, count in _pool_rows(indexes, ends.tolist(), timely, sizes.max()):
            if len(part):
                sampled = self._compute_logits(slice_batch(rows, part)).float()
                kept = torch.tensor(part, device=logits.device)
                is_equal = sampled.isclose(logits[kept], _LOGIT_TOLERANCE, _LOGIT_TOLERANCE)
                if not (is_equal | (variances[kept] != 0)).all():
                    self._is_enabled = False
                    return None
                loss = binary_cross_entropy_with_logits(
                    sampled, labels[kept], factors[kept], reduction="sum"
                )
                torch.autograd.backward(loss)
                correction += loss.detach() - losses[kept] @ factors[kept]
            add_gradients(count)
            used_count += count
        end = sizes[:used_count].sum()
        if not (len(indexes) and indexes[0] < end):
            return None
        return max(0.0, float(losses[:end] @ weights[:end] + correction) / used_count)


def _pool_rows(
    indexes: NDArray[np.intp], ends: Sequence[int], batches: Iterable[Batch], max_size: int
) -> Iterator[tuple[NDArray[np.intp], int]]:
    """Yield the `indexes` of as many whole `batches` as fit in `max_size` rows, and their count.

    Those of batch `i` end at `ends[i]`. So a time limit leaves no remainder for a further pass.
    """
    start = first = count = 0
    for count, _ in enumerate(batches, 1):
        if count < len(ends) and ends[count] - start > max_size:
            yield indexes[start : ends[count - 1]], count - first
            start, first = ends[count - 1], count
    if count > first:
        yield indexes[start : ends[count - 1]], count - first
