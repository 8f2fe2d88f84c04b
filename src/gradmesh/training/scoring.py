"""Streaming prediction and evaluation."""

import os
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.reader import iterate_batches_with_copies
from gradmesh.errors import GradmeshError, InputError
from gradmesh.training.metrics import Metrics, ScoreHistogram
from gradmesh.training.model_file import load_model
from gradmesh.training.score_file import write_scores
from gradmesh.training.trainer import Trainer


def predict_file(
    model_path: Path,
    data_path: Path,
    output_path: Path,
    trusted_factory: str | None = None,
    copied_columns: Sequence[str] = (),
) -> int:
    """Write `copied_columns` and the probability of each row, in order. Return the row count."""
    check_output_path(output_path, model_path, data_path)
    model = load_model(model_path, trusted_factory)
    names = [copied_columns] if isinstance(copied_columns, str) else copied_columns
    chunks = (
        (columns, predict_batch(model.trainer, model.parameters, batch))
        for batch, columns in iterate_batches_with_copies(data_path, model.encoding, names)
    )
    return write_scores(output_path, names, chunks)


def evaluate_parameters(
    trainer: Trainer,
    parameters: FloatVector,
    batches: Iterable[Batch],
    source_name: str = "evaluation data",
) -> Metrics:
    """Return the metrics of `parameters` on `batches`. Errors call them `source_name`."""
    histogram = ScoreHistogram()
    for batch in batches:
        histogram.add_scores(predict_batch(trainer, parameters, batch), batch.labels)
    if histogram.row_count == 0:
        raise InputError(f"{source_name}: no rows to evaluate. Name data with labelled rows.")
    return histogram.compute_metrics()


def predict_batch(trainer: Trainer, parameters: FloatVector, batch: Batch) -> FloatVector:
    scores = np.asarray(trainer.predict(parameters, batch), dtype=np.float64)
    row_count = len(batch.numeric)
    if scores.shape != (row_count,) or not ((scores >= 0) & (scores <= 1)).all():
        raise GradmeshError(
            f"{type(trainer).__name__}.predict must return shape ({row_count},) with values from "
            f"0 to 1, but returned shape {scores.shape}, or NaN, or values outside that range."
        )
    return scores


def check_output_path(output_path: Path, *input_paths: Path) -> None:
    """Refuse to overwrite an input, or to add a file to a directory that is read as data."""
    for input_path in input_paths:
        if Path(os.path.realpath(output_path)).is_relative_to(os.path.realpath(input_path)):
            raise InputError(
                f"{output_path}: the output would change the input {input_path}. Name another path."
            )
