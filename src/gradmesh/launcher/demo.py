"""`gradmesh demo`: synthetic fraud data, real processes, a few faults."""

import tempfile
from pathlib import Path

from gradmesh.client.report import JobReport, evaluate_holdout
from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.synthetic import generate_dataset
from gradmesh.launcher.launcher import LaunchListener
from gradmesh.launcher.train import train_job
from gradmesh.provisioning.kit import read_manifest
from gradmesh.training.central import train_centrally
from gradmesh.training.metrics import Metrics
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler

WORKER_COUNT = 8
_JOB_TABLES = """
[training]
rounds = 300

[network]
outbound_only = [6, 7]
"""
_FAULTS = """
messages = { loss_rate = 0.02, duplicate_rate = 0.01 }
faults = [
    { kind = "slow", workers = [1], speed = 0.33 },
    { kind = "kill", workers = [2], start = 0.2, end = 0.25 },
    { kind = "partition", workers = [4, 5], start = 0.5, end = 0.6 },
]
"""


def run_demo(listener: LaunchListener) -> tuple[JobReport, Metrics]:
    """Return the run's report and the held-out metrics of central training. No file remains."""
    with tempfile.TemporaryDirectory(prefix="gradmesh-demo-") as name:
        directory = Path(name)
        job_path = generate_dataset(directory, worker_count=WORKER_COUNT)
        job_path.write_text(job_path.read_text() + _JOB_TABLES)
        faults_path, run = directory / "faults.toml", RunDirectory(directory / "run")
        faults_path.write_text(_FAULTS)
        listener.show_event(
            f"{WORKER_COUNT} worker processes on synthetic card transactions; 2 accept no "
            "connection; 2% of messages are lost and 1% duplicated"
        )
        report = train_job(job_path, run.path, faults_path, listener=listener)
        manifest = read_manifest(run.kits_directory)
        samplers = [create_sampler(manifest, i, run.find_shard(i)) for i in range(WORKER_COUNT)]
        model = train_centrally(create_checked_trainer(manifest), samplers, manifest.job.training)
        return report, evaluate_holdout(manifest, model, directory / str(manifest.job.data.holdout))
