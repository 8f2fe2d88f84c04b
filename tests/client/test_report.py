"""The checks at the end of `train` can fail."""

import dataclasses
from contextlib import closing

import pytest
from msgspec.structs import replace

from gradmesh.client.states import read_durable_state
from gradmesh.protocol.records import Committer
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.log import CommitLog
from gradmesh.worker.observer import Observer
from gradmesh.worker.persistence import persist_record
from tests.workspace import TRAIN


def write_state(directory, state):
    committer = Committer(state)
    committer.write()
    with closing(CommitLog(DirectoryDisk(directory))) as log:
        log.recover()
        persist_record(log, committer.poll(state.version), Observer())


@pytest.mark.parametrize("damage", ["model", "sum"])
def test_a_wrong_state_fails_the_run(workspace, damage):
    job_path = workspace.create_fraud_job(worker_count=2, rounds=30)
    workspace.run(*TRAIN)
    for directory in sorted(workspace.path.glob("run/workers/*")):
        state = read_durable_state(directory)
        if damage == "sum" and state.root_input:
            root_input = replace(state.root_input, sketch=-state.root_input.sketch)
            write_state(directory, dataclasses.replace(state, root_input=root_input))
    if damage == "model":
        workspace.write_file("other.toml", job_path.read_text() + "seed = 1")
        workspace.run("train", "other.toml", "--output-directory", "other")
        other = read_durable_state(workspace.path / "other/workers/1")
        write_state(directory, dataclasses.replace(state, version=other.version, final=other.final))

    report = workspace.run_json(*TRAIN, exit_code=1)

    assert report["has_consensus"] == (damage != "model")
    assert workspace.run_json("audit", "run", exit_code=1)["verdict"] == "failed"
    assert report["audit"]["verdict"] == "failed"
