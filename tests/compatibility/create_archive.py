"""Writes the files of the installed release to an archive, for `test_released_files.py`.

Run it once for each release: python -m tests.compatibility.create_archive releases/VERSION.tar.xz

The archive has the private keys of its own loopback jobs, which protect nothing. Those of 0.3.0,
0.5.0 and 0.6.0 have further jobs, and the scripts that wrote them.
"""

import json
import os
import shutil
import signal
import sys
import tarfile
import tempfile
from contextlib import chdir
from datetime import timedelta
from pathlib import Path

import msgspec
import pyarrow.parquet

from gradmesh.client.export import export_model
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_durable_state, read_progress
from gradmesh.launcher.run_setup import open_run
from gradmesh.provisioning.provision import provision_job
from gradmesh.transport import certificates
from tests.workspace import HOLD_SECONDS, TRAIN, Workspace, wait_until

CERTIFICATE_LIFETIME = timedelta(days=365 * 500)


def start_run(workspace, *arguments):
    """Create the kits in this process, where the certificate lifetimes are overridden."""
    with open_run(workspace.path / "job.toml", RunDirectory(workspace.path / "run")):
        pass
    return workspace.start(*TRAIN, *arguments)


def write_amended_run(workspace):
    """Five workers with directory shards, one added and one revoked, ended by SIGKILL."""
    workspace.create_weight_job([20] * 4, rounds=1000, data='weighting = "rows"', column_count=5)
    for index in range(4):
        os.renames(f"shards/{index}.csv", f"shards/{index}/first.csv")
    workspace.set_step_seconds(2 * HOLD_SECONDS)
    start_run(workspace)
    workspace.wait_for_round(5)
    workspace.write_unit_shard("added.csv", 4, 5, row_count=40)
    workspace.run("members", "add", "run", "--data", "added.csv")
    workspace.run("members", "revoke", "run", 0)
    workspace.wait_for_round(420)
    # The release writes an absolute link, which would not survive the extraction.
    Path("run/added-shards/4").unlink()
    Path("run/added-shards/4").symlink_to("../../added.csv")


def write_deployed_worker(workspace):
    """The kits of a one-worker MLP job, with the state directory of its stopped worker."""
    tables = (
        '[model]\nkind = "mlp"\nhidden_sizes = [4]\n'
        '[[sites]]\nname = "east"\nworkers = 1\naddresses = ["127.0.0.1:7400"]\n'
    )
    job_path = workspace.create_fraud_job(1, rounds=1200, tables=tables)
    for name in ("holdout.parquet", "shards/shard-0.parquet"):
        pyarrow.parquet.write_table(pyarrow.parquet.read_table(name)[:1500], name)
    job_path.write_text(job_path.read_text().replace("[data]", "[data]\nmax_bucket_count = 64"))
    workspace.run("statistics", "job.toml", "shards/shard-0.parquet", "--output", "sites/0.json")
    provision_job(job_path, Path("kits"), Path("sites"))
    [address] = workspace.reserve_addresses(1)
    arguments = ("--data", "shards/shard-0.parquet", "--state-directory", "state")
    worker = workspace.start("worker", "kits/worker-0", *arguments, "--listen", address)
    wait_until(lambda: read_progress(Path("state")).round > 200, "round 200")
    worker.terminate()
    workspace.finish(worker)
    workspace.run("export", "state", "--output", "model.safetensors")
    workspace.run("predict", "model.safetensors", "holdout.parquet", "--output", "scores.parquet")
    evaluation = workspace.run_json(
        "evaluate", "model.safetensors", "holdout.parquet", "--histogram", "histogram.json"
    )
    workspace.write_file("evaluation.json", json.dumps(evaluation))


def stop_run(workspace, launcher, round_number):
    wait_until(lambda: read_progress(Path("run/workers/0")).round > round_number)
    launcher.terminate()
    workspace.finish(launcher, 1)


def finish_copy(workspace):
    shutil.copytree("run", "finished")
    workspace.write_file("report.json", json.dumps(workspace.run_json(*TRAIN[:-1], "finished")))


def write_defended_run(workspace):
    """Twenty workers, so entries are co-signed. One copy is stopped, and one is finished."""
    workspace.create_weight_job([20] * 20, rounds=400)
    workspace.set_step_seconds(HOLD_SECONDS)
    stop_run(workspace, start_run(workspace), 150)
    workspace.set_step_seconds(0)
    finish_copy(workspace)


def write_early_stopping_run(workspace):
    """An MLP that overfits. One copy is stopped before the validation loss ends it."""
    job_path = workspace.create_fraud_job(3, tables='[model]\nkind = "mlp"\nl2 = 0\n')
    text = job_path.read_text().replace("rounds = 300", "batch_size = 8192")
    job_path.write_text(text.replace("[data]", "[data]\nmax_bucket_count = 64"))
    stop_run(workspace, start_run(workspace), 70)
    finish_copy(workspace)


def write_absence_run(workspace):
    """Four workers, ended by SIGKILL after worker 3 has missed most rounds."""
    workspace.create_weight_job([20] * 4, rounds=400)
    workspace.set_step_seconds(HOLD_SECONDS)
    start_run(workspace)
    os.kill(workspace.wait_for_round(60)[3].pid, signal.SIGSTOP)
    wait_until(lambda: read_progress(Path("run/workers/0")).round > 340)


def describe_state(path):
    hard_state = read_durable_state(path).hard_state
    with tempfile.TemporaryDirectory() as directory:
        model = export_model(path, Path(directory, "model.safetensors")).model
    progress = msgspec.to_builtins(read_progress(path)) | {"model_round": 0}
    return {
        "job_id": hard_state.owner.job_id,
        "progress": progress,
        "model": model.tolist(),
        "signed_amendments": msgspec.to_builtins(hard_state.amendments),
    }


def create_archive(archive_path):
    certificates.AUTHORITY_LIFETIME = CERTIFICATE_LIFETIME
    certificates.issue_certificate.__defaults__ = (CERTIFICATE_LIFETIME,)
    certificates._CLOCK_SKEW_ALLOWANCE = timedelta(days=365 * 30)
    with tarfile.open(archive_path, "w:xz") as archive:
        for write_files in (
            write_amended_run,
            write_deployed_worker,
            write_defended_run,
            write_early_stopping_run,
            write_absence_run,
        ):
            with tempfile.TemporaryDirectory() as directory, chdir(directory):
                workspace = Workspace(Path(directory))
                try:
                    write_files(workspace)
                finally:
                    workspace.kill_everything()
                    workspace.close()
                paths = {path.parent for path in Path().rglob("checkpoint-*")}
                states = {str(path): describe_state(path) for path in paths}
                workspace.write_file("states.json", json.dumps(states))
                archive.add(".", write_files.__name__.removeprefix("write_"))


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]))
