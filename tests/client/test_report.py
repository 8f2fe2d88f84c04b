"""The checks at the end of `train` can fail."""

import dataclasses
from contextlib import closing

from gradmesh.protocol.exchange import summing
from gradmesh.protocol.records import Committer
from gradmesh.storage.log import CommitLog
from gradmesh.worker.persistence import persist_record
from msgspec.structs import replace

from gradmesh.client.states import read_durable_state
from gradmesh.launcher.train import train_job
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.worker.observer import Observer
from tests.workspace import TRAIN


def write_state(directory, state):
    committer = Committer(state)
    committer.write()
    with closing(CommitLog(DirectoryDisk(directory))) as log:
        log.recover()
        persist_record(log, committer.poll(state.version), Observer())


def test_a_model_that_the_job_has_not_signed_makes_the_audit_incomplete(workspace):
    job_path = workspace.create_fraud_job(worker_count=2, rounds=30)
    metrics = workspace.run_json(*TRAIN)["metrics"]
    workspace.write_file("other.toml", job_path.read_text() + "seed = 1")
    workspace.run("train", "other.toml", "--output-directory", "other")
    directory = workspace.path / "run/workers/0"
    state, other = map(read_durable_state, (directory, workspace.path / "other/workers/0"))
    write_state(directory, dataclasses.replace(state, version=other.version, final=other.final))

    assert workspace.run_json(*TRAIN, exit_code=3)["metrics"] == metrics
    assert workspace.run_json("audit", "run", exit_code=3)["missing_workers"] == [0]


def test_a_dropped_push_fails_the_run(workspace, monkeypatch):
    sum_shares = summing.sum_shares

    def drop_last_vector(pushes, *arguments):
        return sum_shares([*pushes[:-1], replace(pushes[-1], share=None)], *arguments)

    job_path = workspace.create_fraud_job(worker_count=2, rounds=30)
    # The workers are forks of this process.
    monkeypatch.setattr(summing, "sum_shares", drop_last_vector)
    train_job(job_path, workspace.path / "run")

    assert workspace.run_json(*TRAIN, exit_code=1)["audit"]["verdict"] == "failed"
    assert workspace.run_json("audit", "run", exit_code=1)["verdict"] == "failed"
