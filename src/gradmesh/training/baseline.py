"""Warns of a model that is no better than a constant score."""

import logging
import math

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.probe import create_probe_rows
from gradmesh.training.trainer import Trainer

_logger = logging.getLogger(__name__)

# A model must gain this fraction of the constant score's log loss.
_MIN_GAIN = 0.001
# Scores count as equal within this fraction of the rarer label's predicted rate.
_MIN_SCORE_RANGE = 0.01


def compare_with_constant(log_loss: float, positive_rate: float, rows_name: str) -> None:
    """The best constant score is `positive_rate`. Rows of one label allow no comparison."""
    if not 0 < (rate := positive_rate) < 1:
        return
    constant_loss = -rate * math.log(rate) - (1 - rate) * math.log1p(-rate)
    if log_loss > (1 - _MIN_GAIN) * constant_loss:
        _logger.warning(
            "the model is no better than a constant score: its log loss on %s is %.4g, and that of "
            "a constant is %.4g. Unless it has hardly trained, check the features, and lower "
            "model.l2 if its scores are equal, or raise it if the model overfits",
            rows_name,
            log_loss,
            constant_loss,
        )


@np.errstate(all="ignore")
def check_score_range(
    trainer: Trainer, parameters: FloatVector, encoding: FeatureEncoding, is_signed: bool = True
) -> None:
    """Find a model that ignores its inputs, without labelled rows."""
    rows = create_probe_rows(encoding, np.random.RandomState(0), is_signed)
    # A PyTorch module may write to its weights.
    scores = np.asarray(trainer.predict(parameters.copy(), rows), np.float64)
    if np.ptp(scores) <= _MIN_SCORE_RANGE * min(scores.mean(), 1 - scores.mean()):
        _logger.warning(
            "the model is no better than a constant score: it gives %d random rows the score "
            "%.3g. Check the features, and lower model.l2",
            len(scores),
            scores.mean(),
        )
