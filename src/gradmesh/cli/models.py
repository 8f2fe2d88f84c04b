"""The commands that write and use model files."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from gradmesh.cli import output
from gradmesh.cli.parameters import IsJson
from gradmesh.client.descriptions import describe_altered_sums, describe_failed_change

app = typer.Typer()

_ModelPath = Annotated[Path, Argument(metavar="MODEL", help="A file from `train` or `export`.")]
_DataPath = Annotated[
    Path, Argument(metavar="DATA", help="A Parquet or CSV file, a directory or a table.")
]
_Factory = Annotated[
    str | None, Option(help="The module:function of a custom model. Its code will be run.")
]


@app.command("export")
def run_export_command(
    path: Annotated[
        Path, Argument(metavar="RUN", help="A run, a kit, a state directory, or a model file.")
    ],
    output_path: Annotated[Path, Option("--output", help="A .safetensors or .onnx file to write.")],
    worker_index: Annotated[
        int | None, Option("--worker", help="By default, the one with the newest model.")
    ] = None,
    factory: _Factory = None,
) -> None:
    """Write a job's current model, also while it trains. A continuous job gives its average."""
    from gradmesh.client.export import export_model
    from gradmesh.provisioning.factory_path import allow_factory_import
    from gradmesh.training.onnx_file import convert_model

    if path.is_file() and worker_index is None:
        allow_factory_import(factory, Path.cwd())
        convert_model(path, output_path, factory)
        print(f"wrote the model of {path} to {output_path}")
        return
    progress = export_model(path, output_path, worker_index)
    kind = "moving average" if progress.is_averaged else "model"
    stage = "the final model" if progress.is_finished else f"the {kind} of round {progress.round}"
    print(f"wrote {stage} to {output_path}")
    weights = progress.applied_weights.values()
    print(
        f"audit: {progress.audit}; applied weights: {min(weights, default=0):.3f} to "
        f"{max(weights, default=0):.3f}"
    )
    if not (progress.is_finished or progress.is_averaged) and progress.position < progress.round:
        print(
            "a repair, a restore or early stopping has gone back in the schedule: this model is at "
            f"position {progress.position}, so an earlier export can have a lower loss"
        )
    for index, weight in progress.clipped_workers.items():
        output.print_limit(index, weight)
    output.print_missing_workers(progress.missing_workers)
    if progress.altered_sums:
        print(describe_altered_sums(progress.altered_sums))
    for change in progress.failed_changes:
        print(describe_failed_change(change))


@app.command("predict")
def run_predict_command(
    model_path: _ModelPath,
    data_path: _DataPath,
    output_path: Annotated[
        Path,
        Option(
            "--output", help="A .parquet, .csv or .tsv file to write. Text may add .gz or .zst."
        ),
    ],
    copied_columns: Annotated[
        list[str] | None,
        Option("--copy", metavar="COLUMN", help="An identifier column to write too. Repeatable."),
    ] = None,
    factory: _Factory = None,
) -> None:
    """Write each row's probability as the column "score", in row order.

    A directory's files are sorted by path, as in PyArrow and pandas: day=10 precedes day=2.
    """
    from gradmesh.provisioning.factory_path import allow_factory_import
    from gradmesh.training.scoring import predict_file

    allow_factory_import(factory, Path.cwd())
    row_count = predict_file(model_path, data_path, output_path, factory, copied_columns or ())
    print(f"wrote {row_count} scores to {output_path}")


@app.command("evaluate")
def run_evaluate_command(
    model_path: _ModelPath,
    data_paths: Annotated[
        list[Path],
        Argument(metavar="DATA...", help="Files or directories, each reported alone too."),
    ],
    group_column: Annotated[
        str | None, Option("--by", help="Report each value of this column, such as the site.")
    ] = None,
    histogram_path: Annotated[
        Path | None, Option("--histogram", help="A .json file to write, for `merge-histograms`.")
    ] = None,
    is_json: IsJson = False,
    factory: _Factory = None,
    min_bin_row_count: Annotated[
        int, Option("--min-bin-rows", min=1, help="The fewest rows in a bin of --histogram.")
    ] = 10,
) -> None:
    """Measure a model on labelled rows, overall and by group."""
    from gradmesh.provisioning.factory_path import allow_factory_import
    from gradmesh.training.evaluation import evaluate_files

    allow_factory_import(factory, Path.cwd())
    evaluation = evaluate_files(
        model_path, data_paths, group_column, histogram_path, factory, min_bin_row_count
    )
    output.print_evaluation(evaluation, is_json=is_json)


@app.command("merge-histograms")
def run_merge_histograms_command(
    paths: Annotated[list[Path], Argument(metavar="FILE...", help="From `evaluate --histogram`.")],
    is_json: IsJson = False,
) -> None:
    """Combine the evaluations of several sites, without their rows."""
    from gradmesh.training.evaluation import merge_histogram_files

    output.print_evaluation(merge_histogram_files(paths), is_json=is_json)
