"""The checks at the end of `train` can fail."""

from gradmesh.launcher.process_disks import copy_log
from gradmesh.launcher.train import train_job
from gradmesh.protocol.reduce import summing
from gradmesh.provisioning.kit import load_kit, write_manifest
from tests.workspace import TRAIN


def test_a_model_that_the_job_has_not_signed_makes_the_audit_incomplete(workspace):
    job_path = workspace.create_fraud_job(worker_count=2, rounds=30)
    metrics = workspace.run_json(*TRAIN)["metrics"]
    workspace.write_file("other.toml", job_path.read_text() + "seed = 1")
    workspace.run("train", "other.toml", "--output-directory", "other")
    directory = workspace.path / "run/workers/0"
    copy_log(workspace.path / "other/workers/0", directory)
    write_manifest(directory, load_kit(workspace.path / "run/kits"))

    assert workspace.run_json(*TRAIN, exit_code=3)["metrics"] == metrics
    assert workspace.run_json("audit", "run", exit_code=3)["missing_workers"] == [0]


def test_a_dropped_push_fails_the_run(workspace, monkeypatch):
    add_vectors = summing.add_vectors

    def drop_last_vector(pushes, *arguments):
        return add_vectors(pushes[:-1] or pushes, *arguments)

    job_path = workspace.create_fraud_job(worker_count=2, rounds=30)
    # The workers are forks of this process.
    monkeypatch.setattr(summing, "add_vectors", drop_last_vector)
    train_job(job_path, workspace.path / "run")

    assert workspace.run_json(*TRAIN, exit_code=1)["audit"]["verdict"] == "failed"
    assert workspace.run_json("audit", "run", exit_code=1)["verdict"] == "failed"
