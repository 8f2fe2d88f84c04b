"""The commands that write and use model files."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from gradmesh.cli import output
from gradmesh.cli.parameters import IsJson, RunOrState

app = typer.Typer()

_ModelPath = Annotated[Path, Argument(metavar="MODEL", help="A file from `train` or `export`.")]
_DataPath = Annotated[Path, Argument(metavar="DATA", help="A Parquet or CSV file, or a directory.")]
_Factory = Annotated[
    str | None, Option(help="The module:function of a custom model. Its code will be run.")
]


@app.command("export")
def run_export_command(
    path: RunOrState,
    output_path: Annotated[Path, Option("--output", help="The safetensors file to write.")],
    worker_index: Annotated[
        int | None, Option("--worker", help="By default, the worker with the most recent model.")
    ] = None,
) -> None:
    """Write a worker's current model, also while it trains."""
    from gradmesh.runtime.export import export_model

    progress = export_model(path, output_path, worker_index)
    stage = "the final model" if progress.is_finished else f"the model of round {progress.round}"
    print(f"wrote {stage} to {output_path}")


@app.command("predict")
def run_predict_command(
    model_path: _ModelPath,
    data_path: _DataPath,
    output_path: Annotated[Path, Option("--output", help="A .parquet or .csv file to write.")],
    factory: _Factory = None,
) -> None:
    """Write each row's probability as the column "score", in row order."""
    from gradmesh.runtime.factory_path import allow_factory_import
    from gradmesh.training.scoring import predict_file

    allow_factory_import(factory, Path.cwd())
    row_count = predict_file(model_path, data_path, output_path, factory)
    print(f"wrote {row_count} scores to {output_path}")


@app.command("evaluate")
def run_evaluate_command(
    model_path: _ModelPath, data_path: _DataPath, is_json: IsJson = False, factory: _Factory = None
) -> None:
    """Measure a model on labelled rows."""
    from gradmesh.runtime.factory_path import allow_factory_import
    from gradmesh.training.scoring import evaluate_file

    allow_factory_import(factory, Path.cwd())
    metrics = evaluate_file(model_path, data_path, factory)
    if is_json:
        output.print_json(metrics)
    else:
        output.print_metrics({"value": metrics})
