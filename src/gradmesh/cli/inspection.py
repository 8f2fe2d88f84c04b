"""The commands that report on a running or stopped job."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from gradmesh.cli import output
from gradmesh.cli.parameters import IsJson, RunOrKit

app = typer.Typer()

_NO_ROUND_NOTE = "  no round is complete yet; `gradmesh status` shows what the job waits for"


@app.command("status")
def run_status_command(
    path: RunOrKit,
    is_json: IsJson = False,
    is_watch: Annotated[bool, Option("--watch", help="Refresh until the job ends.")] = False,
    interval_seconds: Annotated[
        float, Option("--interval", min=0.1, max=86_400, help="Seconds between refreshes.")
    ] = 2.0,
) -> None:
    """Show each worker's round and state, and why a job waits."""
    from gradmesh.cli.watch import watch_status
    from gradmesh.client.status import get_job_status

    if is_watch:
        watch_status(path, interval_seconds, is_json=is_json)
        return
    status = get_job_status(path)
    if is_json:
        output.print_json(status)
    else:
        output.print_status(status)
    if status.outdated_workers or status.rejected_files:
        raise typer.Exit(1)


@app.command("report")
def run_report_command(
    path: Annotated[Path, Argument(metavar="RUN", help="A run, a kit or a state directory.")],
    output_path: Annotated[Path, Option("--output", help="The .html file to write.")],
) -> None:
    """Write one self-contained HTML page about a running or stopped job."""
    from gradmesh.client.html_report.page import write_report

    write_report(path, output_path)
    print(f"wrote the report to {output_path}")


@app.command("speedup")
def run_speedup_command(
    path: Annotated[Path, Argument(metavar="RUN", help="A run or a state directory.")],
    is_json: IsJson = False,
) -> None:
    """Measure the effective node count from the minibatches that the model has applied."""
    from gradmesh.client.speedup import measure_run_weights

    weights = measure_run_weights(path)
    if is_json:
        output.print_json(weights)
    else:
        output.print_applied_weights(weights)


@app.command("audit")
def run_audit_command(
    path: RunOrKit,
    is_json: IsJson = False,
    wait_seconds: Annotated[
        float, Option(min=0, help="How long to wait for the first verdict of a running job.")
    ] = 10.0,
) -> None:
    """Check that the trackers and the gradients have equal sums, and each worker's weight."""
    from gradmesh.client.audit import audit_job

    report = audit_job(path, wait_seconds)
    if is_json:
        output.print_json(report)
    else:
        output.print_audit(report)
        output.print_rejected_files(report.rejected_files, indent="  ")
        if report.mode == "online" and report.verdict == "incomplete" and not report.snapshot_index:
            print(_NO_ROUND_NOTE)
    output.exit_with_verdict(report)
