"""Classification metrics from score histograms, which stream and merge in constant memory."""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector

_PROBABILITY_MARGIN = float(np.finfo(np.float64).eps)
_MAXIMUM_LOGIT = 37.0  # Above the logit of 1 - _PROBABILITY_MARGIN.
_BINS_PER_LOGIT = 2048
_BIN_COUNT = int(2 * _MAXIMUM_LOGIT * _BINS_PER_LOGIT)


class Metrics(Struct, frozen=True, kw_only=True):
    """The quality of a model on labelled rows.

    The ranking metrics treat scores in one histogram bin as tied, and are None unless both labels
    occur. `recall_at_1_percent` is the recall at a false-positive rate of at most 1%.
    """

    row_count: int
    log_loss: float
    brier_score: float
    positive_rate: float
    predicted_rate: float
    average_precision: float | None = None
    roc_auc: float | None = None
    recall_at_0_1_percent: float | None = None
    recall_at_1_percent: float | None = None
    recall_at_5_percent: float | None = None


class ScoreHistogram:
    """The row count for each label and logit bin, and the sums that the exact metrics need."""

    def __init__(self) -> None:
        self._counts = np.zeros((2, _BIN_COUNT), dtype=np.int64)
        self._log_loss_sum = 0.0
        self._squared_error_sum = 0.0
        self._score_sum = 0.0

    @property
    def row_count(self) -> int:
        """The number of rows added."""
        return int(self._counts.sum())

    def add_scores(self, scores: FloatVector, labels: FloatVector) -> None:
        """Add rows with the probabilities `scores` and the 0 or 1 `labels`."""
        scores = np.clip(scores.astype(np.float64), _PROBABILITY_MARGIN, 1 - _PROBABILITY_MARGIN)
        log_positive, log_negative = np.log(scores), np.log1p(-scores)
        bins = ((log_positive - log_negative + _MAXIMUM_LOGIT) * _BINS_PER_LOGIT).astype(np.intp)
        np.add.at(self._counts.ravel(), labels.astype(np.intp) * _BIN_COUNT + bins, 1)
        self._log_loss_sum -= float(np.where(labels, log_positive, log_negative).sum())
        self._squared_error_sum += float(np.square(scores - labels).sum())
        self._score_sum += float(scores.sum())

    def merge_histogram(self, other: "ScoreHistogram") -> None:
        """Add the rows of `other`."""
        self._counts += other._counts
        self._log_loss_sum += other._log_loss_sum
        self._squared_error_sum += other._squared_error_sum
        self._score_sum += other._score_sum

    def compute_metrics(self) -> Metrics:
        """Return the metrics of the rows added, of which there must be at least one."""
        row_count = self.row_count
        negatives, positives = self._counts[:, self._counts.any(axis=0)][:, ::-1]
        has_both_labels = negatives.any() and positives.any()
        return Metrics(
            row_count=row_count,
            log_loss=self._log_loss_sum / row_count,
            brier_score=self._squared_error_sum / row_count,
            positive_rate=int(positives.sum()) / row_count,
            predicted_rate=self._score_sum / row_count,
            **(_compute_ranking_metrics(negatives, positives) if has_both_labels else {}),
        )


def _compute_ranking_metrics(
    negatives: NDArray[np.int64], positives: NDArray[np.int64]
) -> dict[str, float]:
    """Return the ranking fields of `Metrics` from non-empty bins in order of falling score."""
    true_positives, false_positives = positives.cumsum(), negatives.cumsum()
    precision = true_positives / (true_positives + false_positives)
    recall = np.append(0.0, true_positives / true_positives[-1])
    false_positive_rate = np.append(0.0, false_positives / false_positives[-1])
    return {
        "average_precision": float(np.diff(recall) @ precision),
        "roc_auc": float(np.trapezoid(recall, false_positive_rate)),
        "recall_at_0_1_percent": float(recall[false_positive_rate <= 0.001][-1]),
        "recall_at_1_percent": float(recall[false_positive_rate <= 0.01][-1]),
        "recall_at_5_percent": float(recall[false_positive_rate <= 0.05][-1]),
    }
