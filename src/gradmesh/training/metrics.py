"""Classification metrics from score histograms, which stream and merge in constant memory."""

from collections.abc import Callable, Iterable
from itertools import chain, pairwise
from typing import Annotated, Any

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector

_PROBABILITY_MARGIN = float(np.finfo(np.float64).eps)
_MAXIMUM_LOGIT = 37.0  # Above the logit of 1 - _PROBABILITY_MARGIN.
_BINS_PER_LOGIT = 2048
_BIN_COUNT = int(2 * _MAXIMUM_LOGIT * _BINS_PER_LOGIT)
# A histogram divides each bin by up to 2**20, as far as that leaves this many non-empty ones.
_MAX_EXTRA_BITS, _MAX_FILLED_BIN_COUNT = 20, 1 << 15
# Deciles, with the first one divided further, because it holds nearly all scores of a fraud model.
_CALIBRATION_EDGES = (0.0, 0.001, 0.003, 0.01, 0.03, *np.linspace(0, 1, 11)[1:].tolist())
_CALIBRATION_BIN_COUNT = len(_CALIBRATION_EDGES) - 1

# The index of each bin, which can recur, and a row of its counts for each label.
Bins = tuple[NDArray[np.int64], NDArray[np.int64]]
_Count = Annotated[int, Meta(ge=0, le=2**50)]
_Sum = Annotated[float, Meta(ge=0)]
_CalibrationLength = Meta(min_length=_CALIBRATION_BIN_COUNT, max_length=_CALIBRATION_BIN_COUNT)


class Metrics(Struct, frozen=True, kw_only=True):
    """The quality of a model on labelled rows.

    The ranking metrics treat scores in one histogram bin as tied, and are None unless both labels
    occur. `recall_at_1_percent` is the recall at a false-positive rate of at most 1%.
    `calibration_error` is the mean over rows of |positive rate - predicted rate| in the row's
    `CalibrationBin`.
    """

    row_count: int
    log_loss: float
    brier_score: float
    positive_rate: float
    predicted_rate: float
    calibration_error: float
    average_precision: float | None = None
    roc_auc: float | None = None
    recall_at_0_1_percent: float | None = None
    recall_at_1_percent: float | None = None
    recall_at_5_percent: float | None = None


class CalibrationBin(Struct, frozen=True, kw_only=True):
    """The rows with a score above `min_score` and up to `max_score`."""

    min_score: float
    max_score: float
    row_count: int
    predicted_rate: float
    positive_rate: float


class HistogramRecord(Struct, frozen=True, kw_only=True):
    """A `ScoreHistogram` without its empty bins. `bins` maps an index to its label counts.

    A unit of the logit has `_BINS_PER_LOGIT << extra_bits` bins. `pool_sizes` has the number of
    consecutive bins that a bin stands for, if it was pooled with later ones.
    """

    bins: dict[Annotated[int, Meta(ge=0, lt=_BIN_COUNT << _MAX_EXTRA_BITS)], tuple[_Count, _Count]]
    calibration: Annotated[list[tuple[_Sum, _Sum, _Sum]], _CalibrationLength]
    log_loss_sum: _Sum
    squared_error_sum: _Sum
    extra_bits: Annotated[int, Meta(ge=0, le=_MAX_EXTRA_BITS)] = 0
    pool_sizes: dict[int, _Count] = {}

    def __post_init__(self) -> None:
        if not 0 < sum(map(sum, self.bins.values())) == self.row_count:
            raise ValueError("bins and calibration must have the same positive row count")

    @property
    def row_count(self) -> float:
        return sum(count for count, _, _ in self.calibration)


def list_bins(record: HistogramRecord) -> Bins:
    counts = np.fromiter(chain.from_iterable(record.bins.values()), np.int64)
    return np.fromiter(record.bins, np.int64), counts.reshape(-1, 2).T


class ScoreHistogram:
    """The row count for each label and logit bin, and the sums that the exact metrics need."""

    def __init__(self) -> None:
        self._indexes = np.zeros(0, np.int64)
        self._counts = np.zeros((2, 0), np.int64)
        self._extra_bits = _MAX_EXTRA_BITS
        self._log_loss_sum = 0.0
        self._squared_error_sum = 0.0
        # The row count, the score sum and the label sum of each calibration bin.
        self._calibration = np.zeros((_CALIBRATION_BIN_COUNT, 3))

    @property
    def row_count(self) -> int:
        """The number of rows added."""
        return int(self._calibration[:, 0].sum())

    def add_scores(
        self, scores: FloatVector, labels: FloatVector, weights: FloatVector | None = None
    ) -> None:
        """Add rows with the probabilities `scores` and the 0 or 1 `labels`.

        With `weights`, counts are fractional, so the histogram has no record.
        """
        scores = np.clip(scores.astype(np.float64), _PROBABILITY_MARGIN, 1 - _PROBABILITY_MARGIN)
        factors: NDArray[Any] = (
            np.ones(len(scores), np.int64) if weights is None else weights.astype(np.float64)
        )
        log_positive, log_negative = np.log(scores), np.log1p(-scores)
        bins = (log_positive - log_negative + _MAXIMUM_LOGIT) * (_BINS_PER_LOGIT << _MAX_EXTRA_BITS)
        counts = np.array([labels == 0, labels == 1]) * factors
        self._add_bins(bins.astype(np.int64), counts, _MAX_EXTRA_BITS)
        self._log_loss_sum -= float((factors * np.where(labels, log_positive, log_negative)).sum())
        self._squared_error_sum += float((factors * np.square(scores - labels)).sum())
        indexes = np.searchsorted(_CALIBRATION_EDGES[1:-1], scores)
        for sums, values in zip(self._calibration.T, (1, scores, labels), strict=True):
            sums += np.bincount(indexes, factors * values, _CALIBRATION_BIN_COUNT)

    def create_record(self) -> HistogramRecord:
        label_counts = zip(*self._counts.tolist(), strict=True)
        return HistogramRecord(
            bins=dict(zip(self._indexes.tolist(), label_counts, strict=True)),
            extra_bits=self._extra_bits,
            calibration=[
                (count, scores, labels) for count, scores, labels in self._calibration.tolist()
            ],
            log_loss_sum=self._log_loss_sum,
            squared_error_sum=self._squared_error_sum,
        )

    def add_record(self, record: HistogramRecord, bins: Bins | None = None) -> None:
        """Add the rows of another histogram. `bins` can have them at other indexes."""
        self._add_bins(*(bins or list_bins(record)), record.extra_bits)
        self._calibration += record.calibration
        self._log_loss_sum += record.log_loss_sum
        self._squared_error_sum += record.squared_error_sum

    def compute_calibration(self) -> list[CalibrationBin]:
        """Return the bins that have rows."""
        return [
            CalibrationBin(
                min_score=round(min_score, 3),
                max_score=round(max_score, 3),
                row_count=int(row_count),
                predicted_rate=score_sum / row_count,
                positive_rate=label_sum / row_count,
            )
            for (min_score, max_score), (row_count, score_sum, label_sum) in zip(
                pairwise(_CALIBRATION_EDGES), self._calibration.tolist(), strict=True
            )
            if row_count
        ]

    def compute_metrics(self) -> Metrics:
        """Return the metrics of the rows added, of which there must be at least one."""
        row_count = float(self._calibration[:, 0].sum())
        negatives, positives = self._counts[:, ::-1]
        _, score_sums, label_sums = self._calibration.T
        has_both_labels = negatives.any() and positives.any()
        return Metrics(
            row_count=self.row_count,
            log_loss=self._log_loss_sum / row_count,
            brier_score=self._squared_error_sum / row_count,
            positive_rate=float(positives.sum()) / row_count,
            predicted_rate=float(score_sums.sum()) / row_count,
            calibration_error=float(np.abs(score_sums - label_sums).sum()) / row_count,
            **(_compute_ranking_metrics(negatives, positives) if has_both_labels else {}),
        )

    def compute_ranking_bounds(self) -> dict[str, tuple[float, float]]:
        """Return the least and the greatest ranking metrics over all orders within the bins."""
        negatives, positives = self._counts[:, ::-1]
        if not (negatives.any() and positives.any()):
            return {}
        first, second = np.array([1, 0]), np.array([0, 1])
        best = _compute_ranking_metrics(np.kron(negatives, second), np.kron(positives, first))
        worst = _compute_ranking_metrics(np.kron(negatives, first), np.kron(positives, second))
        # Tied positives all get the precision of the last. This integrates it over their ranks.
        false_counts = negatives.cumsum()
        ranks = np.maximum(false_counts + positives.cumsum() - positives, 1)
        deficit = false_counts @ np.log1p(positives / ranks) / positives.sum()
        worst["average_precision"] = 1 - float(deficit)
        return {name: (worst[name], best[name]) for name in best}

    def _add_bins(
        self, indexes: NDArray[np.int64], counts: NDArray[np.int64], extra_bits: int
    ) -> None:
        bits = min(extra_bits, self._extra_bits)
        indexes = np.append(self._indexes >> self._extra_bits - bits, indexes >> extra_bits - bits)
        order = indexes.argsort()
        indexes = indexes[order]
        while bits and np.count_nonzero(np.diff(indexes)) >= _MAX_FILLED_BIN_COUNT:
            indexes, bits = indexes >> 1, bits - 1
        starts = np.flatnonzero(np.diff(indexes, prepend=-1))
        self._counts = np.add.reduceat(np.hstack([self._counts, counts])[:, order], starts, axis=1)
        self._indexes, self._extra_bits = indexes[starts], bits


def merge_records(
    records: Iterable[HistogramRecord], get_bins: Callable[[HistogramRecord], Bins] = list_bins
) -> ScoreHistogram:
    histogram = ScoreHistogram()
    for record in records:
        histogram.add_record(record, get_bins(record))
    return histogram


def _compute_ranking_metrics(
    negatives: NDArray[np.int64], positives: NDArray[np.int64]
) -> dict[str, float]:
    """Return the ranking fields of `Metrics` from bins in order of falling score."""
    true_positives, false_positives = positives.cumsum(), negatives.cumsum()
    precision = true_positives / np.maximum(true_positives + false_positives, 1)
    recall = np.append(0.0, true_positives / true_positives[-1])
    false_positive_rate = np.append(0.0, false_positives / false_positives[-1])
    return {
        "average_precision": float(np.diff(recall) @ precision),
        "roc_auc": float(np.trapezoid(recall, false_positive_rate)),
        "recall_at_0_1_percent": float(recall[false_positive_rate <= 0.001][-1]),
        "recall_at_1_percent": float(recall[false_positive_rate <= 0.01][-1]),
        "recall_at_5_percent": float(recall[false_positive_rate <= 0.05][-1]),
    }
