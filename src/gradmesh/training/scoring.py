"""Streaming prediction and evaluation."""

from collections.abc import Iterable
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.reader import iterate_batches
from gradmesh.errors import GradmeshError, InputError
from gradmesh.training.metrics import Metrics, ScoreHistogram
from gradmesh.training.model_file import load_model
from gradmesh.training.output_file import open_output_file
from gradmesh.training.trainer import Trainer

_SCORE_SCHEMA = pa.schema([("score", pa.float64())])


def predict_file(
    model_path: Path, data_path: Path, output_path: Path, trusted_factory: str | None = None
) -> int:
    """Write the probability of each row, in row order, and return the row count.

    The output is CSV if `output_path` ends in ".csv", and Parquet otherwise.
    """
    check_output_path(output_path, model_path, data_path)
    model = load_model(model_path, trusted_factory)
    is_csv = output_path.suffix.lower() == ".csv"
    # Scores are nearly all distinct, so a dictionary would only cost time.
    parquet_writer = partial(pyarrow.parquet.ParquetWriter, use_dictionary=False)
    writer_type = pyarrow.csv.CSVWriter if is_csv else parquet_writer
    row_count = 0
    with open_output_file(output_path) as stream, writer_type(stream, _SCORE_SCHEMA) as writer:
        for batch in iterate_batches(data_path, model.encoding, with_labels=False):
            scores = predict_batch(model.trainer, model.parameters, batch)
            writer.write_table(pa.table([scores], schema=_SCORE_SCHEMA))
            row_count += len(scores)
    return row_count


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
        if output_path.resolve().is_relative_to(input_path.resolve()):
            raise InputError(
                f"{output_path}: the output would change the input {input_path}. Name another path."
            )
