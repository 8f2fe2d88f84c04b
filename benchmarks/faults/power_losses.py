"""Runs short jobs back to back on real machines, whose power the caller cuts.

    python -m benchmarks.faults.power_losses create JOBS JOB_COUNT LAYOUT HOST...  (one a worker)
    python -m benchmarks.faults.power_losses worker JOBS JOB_COUNT INDEX STATES RECORDS  (at boot)
    python -m benchmarks.faults.power_losses client JOBS RECORDS
    python -m benchmarks.faults.power_losses check JOBS JOB_COUNT COLLECTED...

Keep RECORDS on a disk that loses nothing. To aim a power loss, create `RECORDS/armed/POINT` with a
name from crash_points.py, and cut the power once that file is gone. Each COLLECTED directory has
the merged content of one machine's STATES and RECORDS.
"""

import itertools
import multiprocessing
import shutil
import time
from pathlib import Path

import typer

from benchmarks.faults import crash_points, promises
from benchmarks.faults.private_features import LAYOUTS, create_job

ROUNDS = 100
# A machine must boot within these timeouts, or a job rightly ends without it.
NETWORK_KEYS = "reroute_rounds = 5\nstart_timeout_seconds = 90\nlinger_seconds = 90"
FIRST_PORT = 7000
POLL_SECONDS = 0.05

app = typer.Typer(help=__doc__, rich_markup_mode=None, pretty_exceptions_enable=False)


@app.command("create")
def create_jobs(jobs: Path, job_count: int, layout: str, hosts: list[str]):
    for number in range(job_count):
        first_port = FIRST_PORT + number * len(hosts)
        addresses = (f"{host}:{port}" for port, host in enumerate(hosts, first_port))
        create_job(jobs / f"{number:04}", LAYOUTS[layout], addresses, ROUNDS, NETWORK_KEYS)


@app.command("worker")
def run_workers(jobs: Path, job_count: int, index: int, states: Path, records: Path):
    """A worker that has its model may linger, so the next job starts beside it."""
    for job in sorted(jobs.iterdir())[:job_count]:
        state = states / job.name / "states" / str(index)
        exit_marker = records / job.name / f"exited-{index}"
        if not exit_marker.exists():
            arguments = (job, index, state, records, exit_marker)
            multiprocessing.get_context("fork").Process(target=run_worker, args=arguments).start()
            while not (state / "model.safetensors").exists():
                time.sleep(POLL_SECONDS)


def run_worker(job, index, state, records, exit_marker):
    crash_points.run_recorded_worker(job, index, state, records / job.name / "histories", records)
    exit_marker.touch()


@app.command("client")
def run_client(jobs: Path, records: Path):
    def record_answers(job):
        (records / job.name).mkdir(parents=True, exist_ok=True)
        return promises.record_client_answers(job / "kits", records / job.name / "client.jsonl")

    for job, next_job in itertools.pairwise(sorted(jobs.iterdir())):
        while not record_answers(next_job):
            record_answers(job)


@app.command("check")
def check_jobs(jobs: Path, job_count: int, collected: list[Path]):
    summary = promises.CampaignSummary()
    for directory in collected:
        points = crash_points.list_reached_points(directory)
        summary.counts.update(f"point: {point.partition('.')[0]}" for point, _ in points)
    for job in sorted(jobs.iterdir())[:job_count]:
        for directory in collected:
            shutil.copytree(directory / job.name, job, dirs_exist_ok=True)
        violations, counts, weight_error = promises.check_finished_job(job)
        if len(list(job.glob("exited-*"))) != counts["workers"]:
            violations.append("not every worker has exited normally")
        summary.add_job(job.name, violations, counts, weight_error)
    raise typer.Exit(summary.print_totals())


if __name__ == "__main__":
    app()
