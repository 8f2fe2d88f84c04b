"""Train the MLP under long outages: python -m benchmarks.faults.outages.

Twenty processes in four sites run without faults, with one site cut off for 40% of the run, and
with one worker killed for good. The history checker records every run.
"""

import argparse
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np

from gradmesh.client.report import evaluate_holdout
from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.synthetic import generate_dataset
from gradmesh.launcher.launcher import LaunchListener
from gradmesh.launcher.train import train_job
from gradmesh.provisioning.kit import read_manifest
from gradmesh.training.central import train_centrally
from gradmesh.verification.history.checker import check_history
from gradmesh.verification.history.recorder import FileRecorder
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler

SITES = ["north", "east", "south", "west"]
SITE_SIZE = 5
WORKER_COUNT = len(SITES) * SITE_SIZE
# The last site is cut off, and the last worker is killed.
CONNECTED_COUNT = WORKER_COUNT - SITE_SIZE
START, END = 0.3, 0.7
FAULTS = {
    "fault-free": "",
    "site cut off": f'faults = [{{kind="partition", sites=["west"], start={START}, end={END}}}]',
    "5% gone": f'faults = [{{kind="kill", workers=[{WORKER_COUNT - 1}], start={START}}}]',
}
MIN_RATE_RATIO = 0.9
MAX_LOSS_RATIO = 1.01


class RateRecorder(LaunchListener):
    """Samples the local steps of the workers that are never cut off."""

    def __init__(self, run):
        self._run = run
        self._samples = []

    def show_progress(self, progress):
        step_index = self._run.process_table.rows["step_index"][:CONNECTED_COUNT].mean()
        if START <= progress.round / progress.total_rounds <= END:
            self._samples.append((time.monotonic(), step_index))

    def measure_step_rate(self):
        seconds, step_count = np.subtract(self._samples[-1], self._samples[0])
        return step_count / seconds


def write_job(directory, seed):
    job_path = generate_dataset(directory, worker_count=WORKER_COUNT, row_count=500_000, seed=seed)
    tables = [
        f'[[sites]]\nname = "{name}"\nworkers = {SITE_SIZE}\ndials = {SITES}' for name in SITES
    ]
    job_path.write_text(
        "\n".join(
            [job_path.read_text(), '[model]\nkind = "mlp"\n[training]\nrounds = 2000', *tables]
        )
    )
    return job_path


def run_job(job_path, name):
    """Return the report, the round rate and the history report of one run."""
    run = RunDirectory(job_path.parent / name)
    faults_path, history_directory = run.path.with_suffix(".toml"), run.path.with_suffix(".history")
    faults_path.write_text(FAULTS[name])
    recorder, create_observer = RateRecorder(run), partial(FileRecorder, history_directory)
    report = train_job(
        job_path, run.path, faults_path, listener=recorder, create_observer=create_observer
    )
    history = check_history([history_directory], expect_final=True)
    local_steps = read_manifest(run.kits_directory).job.training.min_local_steps
    return report, recorder.measure_step_rate() / local_steps, history


def measure_survivor_loss(job_path):
    run = RunDirectory(job_path.parent / "5% gone")
    manifest = read_manifest(run.kits_directory)
    samplers = [create_sampler(manifest, i, run.find_shard(i)) for i in range(WORKER_COUNT - 1)]
    model = train_centrally(create_checked_trainer(manifest), samplers, manifest.job.training)
    return evaluate_holdout(manifest, model, job_path.parent / manifest.job.data.holdout).log_loss


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="Selects the data.")
    with tempfile.TemporaryDirectory() as directory:
        job_path = write_job(Path(directory), parser.parse_args().seed)
        results = {name: run_job(job_path, name) for name in FAULTS}
        survivor_loss = measure_survivor_loss(job_path)
    fault_free_report, fault_free_rate, _ = results["fault-free"]
    failures = []
    print("reference: the fault-free run; for 5% gone, central training on the survivors")
    print(
        f"{'run':14}{'rounds/s':>9}{'ratio':>7}{'loss':>9}{'excess':>8}{'pushes':>8}{'repeated':>9}"
    )
    for name, (report, rate, history) in results.items():
        reference = survivor_loss if name == "5% gone" else fault_free_report.metrics.log_loss
        loss = report.metrics.log_loss
        print(
            f"{name:14}{rate:9.1f}{rate / fault_free_rate:7.2f}{loss:9.5f}"
            f"{loss / reference - 1:+8.2%}{history.counts['applied totals']:8}"
            f"{report.extension_rounds:9}"
        )
        checks = {
            "round rate": name != "site cut off" or rate >= MIN_RATE_RATIO * fault_free_rate,
            "loss": loss <= MAX_LOSS_RATIO * reference,
            f"audit: {report.audit}": report.audit.verdict
            == ("incomplete" if name == "5% gone" else "passed"),
            f"history: {history}": history.passed,
        }
        failures += [f"{name} failed: {check}" for check, is_met in checks.items() if not is_met]
    if failures:
        sys.exit("\n".join(failures))


if __name__ == "__main__":
    main()
