"""The commands that run a whole job on this machine."""

import shlex
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from gradmesh.cli import output
from gradmesh.cli.parameters import FaultsPath, IsJson, JobPath
from gradmesh.errors import InputError
from gradmesh.worker.heap import use_one_arena

if TYPE_CHECKING:
    from gradmesh.client.report import JobReport

app = typer.Typer()


@app.command("demo")
def run_demo_command() -> None:
    """Train on synthetic fraud data, with real processes and a few faults."""
    from gradmesh.cli.progress import open_display
    from gradmesh.launcher.demo import run_demo

    with open_display() as display:
        report, central = run_demo(display)
    assert report.metrics is not None
    output.print_metrics({"gradmesh": report.metrics, "central": central})
    print(
        f"held-out loss: {report.metrics.log_loss:.5f}; central training: {central.log_loss:.5f} "
        f"({report.metrics.log_loss / central.log_loss - 1:+.2%})"
    )
    output.print_report(report)
    raise typer.Exit(output.get_exit_code(report))


@app.command("generate")
def run_generate_command(
    directory: Annotated[Path, Argument(help="A new or empty directory.")],
    worker_count: Annotated[int, Option("--workers", help="The number of shards.")] = 8,
    row_count: Annotated[int, Option("--rows", help="The rows of all shards.")] = 200_000,
    positive_rate: Annotated[float, Option(help="The expected mean label.")] = 0.03,
    size_ratio: Annotated[float, Option(help="Largest over smallest shard size.")] = 10.0,
    negative_only_count: Annotated[
        int, Option("--negative-only", help="The number of shards without positives.")
    ] = 0,
    holdout_row_count: Annotated[
        int | None, Option("--holdout-rows", help="By default, enough for 3,000 positives.")
    ] = None,
    file_format: Annotated[str, Option("--format", help="parquet or csv.")] = "parquet",
    seed: Annotated[int, Option(help="Equal seeds give equal data.")] = 0,
) -> None:
    """Write synthetic shards, a holdout and a job file."""
    from gradmesh.data.synthetic import generate_dataset

    job_path = generate_dataset(
        directory,
        worker_count=worker_count,
        row_count=row_count,
        positive_rate=positive_rate,
        size_ratio=size_ratio,
        seed=seed,
        file_format=file_format,
        negative_only_count=negative_only_count,
        holdout_row_count=holdout_row_count,
    )
    command = ["gradmesh", "train", str(job_path), "--output-directory", str(directory / "run")]
    print(f"wrote {worker_count} shards; train on them with: {shlex.join(command)}")


@app.command("train")
def run_train_command(
    job_path: JobPath,
    output_directory: Annotated[Path, Option(help="The run directory. Repeat it to resume.")],
    faults_path: FaultsPath = None,
    is_json: IsJson = False,
) -> None:
    """Run one worker process for each shard on this machine."""
    # This must precede the first thread, which importing PyArrow starts.
    use_one_arena()
    from gradmesh.cli.progress import open_display
    from gradmesh.client.run_directory import RunDirectory
    from gradmesh.launcher.train import train_job

    with open_display() as display:
        report = train_job(job_path, output_directory, faults_path, listener=display)
    _print_result(report, is_json=is_json)
    if not is_json:
        print(f"model: {RunDirectory(output_directory).model_path}")
    raise typer.Exit(output.get_exit_code(report))


@app.command("simulate")
def run_simulate_command(
    job_path: JobPath,
    faults_path: FaultsPath = None,
    seed: Annotated[int, Option(min=0, help="Selects the timing and the random faults.")] = 0,
    is_json: IsJson = False,
) -> None:
    """Run a job in one process, with simulated time, network and disks."""
    from gradmesh.simulation.job_simulation import simulate_job

    exit_code = 1
    try:
        report = simulate_job(job_path, faults_path, seed)
        _print_result(report, is_json=is_json)
        exit_code = output.get_exit_code(report)
    except InputError as error:
        exit_code = error.exit_code
        raise
    finally:
        if exit_code not in (0, InputError.exit_code):
            faults = [] if faults_path is None else ["--faults", str(faults_path)]
            command = ["gradmesh", "simulate", str(job_path), *faults, "--seed", str(seed)]
            print(f"replay: {shlex.join(command)}", file=sys.stderr)
    raise typer.Exit(exit_code)


@app.command("stop")
def run_stop_command(
    path: Annotated[Path, Argument(metavar="RUN", help="A run, a kit, or a state directory.")],
) -> None:
    """Stop a run, a job or one worker gracefully. Its first command resumes it."""
    from gradmesh.client.stop import stop_job

    print(f"stopped {stop_job(path)} running workers")


def _print_result(report: "JobReport", *, is_json: bool) -> None:
    if is_json:
        output.print_json(report)
        return
    if report.metrics is not None:
        output.print_metrics({"holdout": report.metrics})
    output.print_report(report)
