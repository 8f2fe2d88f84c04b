"""The commands that put a job on several machines."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from gradmesh.cli import output
from gradmesh.cli.parameters import IsJson, JobPath, ProxyUrl, StatisticsDirectory
from gradmesh.cli.streams import install_lossy_streams
from gradmesh.errors import GradmeshError

app = typer.Typer()


@app.command("check")
def run_check_command(
    job_path: Annotated[Path, Argument(metavar="JOB", help="A job file, or a kit.")],
    statistics_directory: StatisticsDirectory = None,
    proxy_url: ProxyUrl = None,
) -> None:
    """Check a job's settings, topology and data, or a kit's certificate and connections."""
    if job_path.is_dir():
        _check_kit(job_path)
        return
    from gradmesh.provisioning.preflight import analyze_provisioned_layout, check_job_as_written
    from gradmesh.provisioning.shard_identity import describe_duplicate_shards

    plan = check_job_as_written(
        job_path, statistics_directory, may_fork=True, allows_duplicates=True
    )
    output.print_plan(plan)
    layout = analyze_provisioned_layout(plan.manifest, plan.shard_paths)
    output.print_layout(layout, len(plan.manifest.members))
    messages = describe_duplicate_shards(plan.shards)
    lines = [f"train and provision refuse this job: {message}" for message in messages]
    print("\n".join(lines) or "the job is valid")


def _check_kit(path: Path) -> None:
    from gradmesh.client.descriptions import describe_outdated_workers
    from gradmesh.client.kit_check import check_kit

    print(f"checking the kit {path}", flush=True)
    report = check_kit(path)
    print(f"the certificate of {report.identity} is valid until {report.expiry_time:%Y-%m-%d}")
    rows = [
        [answer.status.index, answer.release, f"{answer.certificate_expiry_time:%Y-%m-%d}"]
        for answer in report.answers
    ]
    output.print_table([["worker", "release", "certificate expires"], *rows])
    dialed_count = len(rows) + len(report.failures)
    summary = f"{len(rows)} of the {dialed_count} workers that this kit dials have answered"
    outdated = report.outdated_workers
    if problems := report.failures + ([describe_outdated_workers(outdated)] if outdated else []):
        raise GradmeshError("\n".join([summary, *problems]))
    print(summary)


@app.command("statistics")
def run_statistics_command(
    job_path: JobPath,
    shard_path: Annotated[Path, Argument(metavar="SHARD", help="One worker's file or directory.")],
    output_path: Annotated[Path, Option("--output", help="The .json file to write.")],
) -> None:
    """Summarize a shard, so that `provision` needs none of its rows."""
    from gradmesh.provisioning.statistics_file import write_statistics

    statistics = write_statistics(job_path, shard_path, output_path)
    print(f"wrote the statistics of {statistics.row_count} rows to {output_path}")


@app.command("provision")
def run_provision_command(
    job_path: JobPath,
    output_directory: Annotated[Path, Option(help="A new or empty directory for the kits.")],
    statistics_directory: StatisticsDirectory = None,
    is_json: IsJson = False,
) -> None:
    """Create the certificate authority, the manifest and one kit for each worker."""
    from gradmesh.provisioning.provision import describe_kits, provision_job

    plan = provision_job(job_path, output_directory, statistics_directory, may_fork=True)
    if is_json:
        output.print_json(describe_kits(plan, output_directory))
        return
    output.print_plan(plan)
    print(
        f"copy each {output_directory / 'worker-INDEX'} to its machine, and keep the rest private"
    )


@app.command("worker")
def run_worker_command(
    # The check of `readable` would exit with 2 after an I/O error.
    kit_directory: Annotated[
        Path, Argument(metavar="KIT", readable=False, help="This worker's kit.")
    ],
    data_path: Annotated[Path, Option("--data", readable=False, help="This worker's shard.")],
    state_directory: Annotated[
        Path, Option(readable=False, help="Its log and its result. Repeat it to resume.")
    ],
    listen: Annotated[
        str | None, Option(help="The HOST:PORT to bind. By default, the port in the manifest.")
    ] = None,
    thread_count: Annotated[int, Option("--threads", min=1, help="BLAS threads.")] = 1,
    metrics: Annotated[
        str | None, Option(help="Serve Prometheus metrics on this loopback PORT, or on HOST:PORT.")
    ] = None,
    accept_new_data: Annotated[
        bool, Option("--accept-new-data", help="Confirm that --data replaces this worker's shard.")
    ] = False,
    proxy_url: ProxyUrl = None,
) -> None:
    """Run one worker of a provisioned job."""
    import logging

    from gradmesh.worker.stop_signals import exit_on_stop_signals

    exit_on_stop_signals()
    from gradmesh.worker.kit_worker import run_kit_worker

    install_lossy_streams()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    paths = (kit_directory, data_path, state_directory)
    model_path = run_kit_worker(
        *paths,
        listen=listen,
        metrics=metrics,
        thread_count=thread_count,
        accept_new_data=accept_new_data,
        holds_port_until_exit=True,
    )
    if model_path is not None:
        print(f"model: {model_path}")
