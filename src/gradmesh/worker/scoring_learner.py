"""Measures the model's quality on the validation rows, while the worker waits for its peers."""

import dataclasses
import logging
import time
from collections.abc import Callable, Iterator
from functools import partial
from threading import Lock

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.buffers import copy_array
from gradmesh.data.batch import Batch, split_batch
from gradmesh.data.growing_shard import EventWriter
from gradmesh.data.validation import Split
from gradmesh.monitoring.quality import Quality
from gradmesh.protocol import Gradient, GradientTask, Learner, LearnerState, Step
from gradmesh.threads import DaemonExecutor
from gradmesh.training.built_in import BuiltInTrainer
from gradmesh.training.metrics import ScoreHistogram
from gradmesh.training.moving_average import AveragingLearner
from gradmesh.training.scoring import predict_batch
from gradmesh.training.trainer import Trainer

# Scoring takes at most this part of the time.
_MAX_TIME_FRACTION = 0.01
_RETRY_SECONDS = 60.0


class ScoringLearner:
    """After a gradient, another thread scores one minibatch, so a step waits for at most that.

    Attributes:
        quality: That of the latest complete pass over the validation rows, if there are any.
    """

    def __init__(
        self,
        learner: Learner,
        trainer: Trainer,
        split: Split,
        batch_size: int,
        write_event: EventWriter,
        min_interval_seconds: float,
    ) -> None:
        self._learner = learner
        self._trainer = trainer
        self._split = split
        self._batch_size = batch_size
        self._write_event = write_event
        self._min_interval_seconds = min_interval_seconds
        # Neither a learner nor a trainer need be thread-safe.
        self._lock = Lock()
        self._executor = DaemonExecutor("quality")
        self._pass: Iterator[bool] = iter(())
        self._pass_seconds = self._previous_pass_seconds = self._due_at = 0.0
        self.quality: Quality | None = None

    def compute_gradient(self, task: GradientTask) -> Gradient:
        with self._lock:
            gradient = self._learner.compute_gradient(task)
        # A calibration is followed by another gradient at once.
        if time.monotonic() >= self._due_at and not task.has_zero_labels:
            self._due_at = np.inf
            self._executor.submit(self._continue_pass)
        if not (lookahead := gradient.lookahead):
            return gradient
        compute_part = partial(self._call_with_lock, lookahead.compute_part)
        return dataclasses.replace(
            gradient, lookahead=lookahead._replace(compute_part=compute_part)
        )

    def apply_step(self, step: Step) -> None:
        with self._lock:
            self._learner.apply_step(step)

    def get_parameters(self) -> FloatVector:
        with self._lock:
            return self._learner.get_parameters()

    def save_state(self) -> LearnerState:
        with self._lock:
            return self._learner.save_state()

    def load_state(self, state: LearnerState) -> None:
        with self._lock:
            self._learner.load_state(state)
            self._pass = iter(())

    def close(self) -> None:
        self._executor.close_or_abandon()

    def _call_with_lock(self, function: Callable[[], bool]) -> bool:
        with self._lock:
            return function()

    def _get_model(self) -> FloatVector:
        """Return the parameters that `gradmesh export` would write."""
        learner = self._learner
        if isinstance(learner, AveragingLearner) and (
            (average := learner.select_average(self._trainer)) is not None
        ):
            return average
        return learner.get_parameters()

    def _continue_pass(self) -> None:
        with self._lock:
            started_at = time.monotonic()
            try:
                if (is_complete := next(self._pass, None)) is None:
                    self._pass, self._pass_seconds = self._score_rows(), 0.0
                    is_complete = next(self._pass)
            except Exception as error:
                # Training does not depend on `predict`, which may be the user's code.
                self.quality, self._due_at = None, time.monotonic() + _RETRY_SECONDS
                message = f"the model cannot score the validation rows: {error}"
                self._write_event("quality_failed", message, logging.WARNING)
                return
        self._pass_seconds += time.monotonic() - started_at
        if not is_complete:
            self._due_at = 0.0
            return
        # One slow pass, such as the first or one in a suspended process, must not delay the next.
        seconds = min(self._pass_seconds, self._previous_pass_seconds)
        self._previous_pass_seconds = self._pass_seconds
        pause_seconds = max(seconds / _MAX_TIME_FRACTION, self._min_interval_seconds)
        self._due_at = time.monotonic() + pause_seconds

    def _score_rows(self) -> Iterator[bool]:
        """Yield after each minibatch whether it was the last."""
        rows, scores = self._split.validation_rows, list[FloatVector]()
        # Another model may write to its parameters, as PyTorch's Embedding with max_norm does.
        is_built_in = isinstance(self._trainer, BuiltInTrainer)
        copy = None if is_built_in else copy_array(self._get_model())
        for batch in split_batch(rows, self._batch_size):
            if scores:
                yield False
            parameters = self._get_model() if copy is None else copy
            scores.append(predict_batch(self._trainer, parameters, batch))
        copy = parameters = np.empty(0, np.float32)
        self.quality = _measure_quality(np.concatenate(scores), rows) if scores else None
        yield True


def _measure_quality(scores: FloatVector, rows: Batch) -> Quality | None:
    if rows.weights is not None and not rows.weights.any():
        return None
    histogram = ScoreHistogram()
    histogram.add_scores(scores, rows.labels, rows.weights)
    metrics = replace(histogram.compute_metrics(), row_count=len(scores))
    return Quality(*(getattr(metrics, name) for name in Quality.__struct_fields__))
