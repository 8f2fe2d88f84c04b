"""Runs the forward pass of a module on all rows, and the backward pass on a sample of them."""

from collections.abc import Callable, Iterable, Sequence

import numpy as np
import torch
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits

from gradmesh.data.batch import Batch, concatenate_batches
from gradmesh.training.row_sampling import compute_keep_probabilities, draw_rows, has_rare_label

# A smaller module takes little longer for a minibatch than for the selection of its rows.
MIN_DENSE_SIZE = 1 << 16
# Matrix products of other shapes round differently.
_LOGIT_TOLERANCE = 1e-3


class SampledBackward:
    """For the log loss. It turns itself off for a module whose logit depends on more than its row.

    Args:
        compute_logits: Calls the module in training mode.
    """

    def __init__(self, compute_logits: Callable[[Batch], Tensor], added_variance: float) -> None:
        self._compute_logits = compute_logits
        self._added_variance = added_variance
        self._is_enabled = True

    def run_passes(
        self,
        batches: Sequence[Batch],
        seed: Sequence[int],
        add_gradients: Callable[[], None],
        iterate_batches: Callable[[Sequence[Batch]], Iterable[Batch]] = iter,
    ) -> float | None:
        """Call `add_gradients` after each backward pass. Their mean estimates that of the
        `batches` that `iterate_batches` yields.

        Returns:
            The mean loss of all rows, or None if the caller must discard those gradients, and run
            the ordinary passes.
        """
        if not (self._is_enabled and has_rare_label(np.concatenate([b.labels for b in batches]))):
            return None
        with torch.no_grad():
            outputs = [self._compute_logits(batch) for batch in iterate_batches(batches)]
        logits, batches = torch.cat(outputs).float(), batches[: len(outputs)]
        rows = concatenate_batches(batches)
        sizes = np.array([len(batch.labels) for batch in batches])
        weights = torch.tensor(np.float32(1 / len(batches) / sizes.repeat(sizes))).to(logits.device)
        labels = torch.tensor(rows.labels, device=logits.device)
        residuals = (logits.sigmoid() - labels) * weights
        probabilities = compute_keep_probabilities(
            residuals.numpy(force=True), self._added_variance
        )
        indexes = draw_rows(probabilities, np.random.default_rng(seed))
        parts = np.array_split(indexes, -(-len(indexes) // sizes.max())) if len(indexes) else []
        for part in parts:
            batch = Batch(rows.numeric[part], rows.categorical[part], rows.labels[part])
            sampled, positions = self._compute_logits(batch), torch.tensor(part).to(logits.device)
            if not sampled.float().allclose(logits[positions], _LOGIT_TOLERANCE, _LOGIT_TOLERANCE):
                self._is_enabled = False
                return None
            factors = torch.tensor(np.float32(len(parts) / probabilities[part])).to(logits.device)
            torch.autograd.backward(sampled, (residuals[positions] * factors).to(sampled.dtype))
            add_gradients()
        loss = binary_cross_entropy_with_logits(logits, labels, weights, reduction="sum")
        return float(loss) if parts else None
