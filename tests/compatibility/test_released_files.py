"""Files that each release wrote open whole, and their jobs resume with the right result."""

import json
import tarfile
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest

from gradmesh.monitoring.history import read_history
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.provision import provision_job
from tests.compatibility.snapshots import describe_state, find_differences
from tests.workspace import TRAIN

ARCHIVES = sorted(Path(__file__).with_name("releases").glob("*.tar.xz"))


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def extract_job(request, workspace):
    def extract(name):
        """Return the recorded content of each state directory, after comparing it."""
        with tarfile.open(request.param) as archive:
            prefix = f"{name}/"
            members = [
                member.replace(name=member.name.removeprefix(prefix))
                for member in archive
                if member.name.startswith(prefix)
            ]
            archive.extractall(workspace.path, members, filter="data")
        states = json.loads(Path("states.json").read_text())
        assert states
        for path, expected in states.items():
            assert find_differences(expected, describe_state(Path(path)), path) == []
        return states

    return extract


def assert_resumed(states):
    """A worker that had set its log aside would have a new incarnation."""
    for path, before in states.items():
        after = describe_state(Path(path))
        assert after["incarnation"] == before["incarnation"]
        assert after["progress"]["is_finished"]
        assert after["progress"]["step_index"] > before["progress"]["step_index"]


def test_an_amended_run_resumes_without_a_reset(workspace, extract_job):
    states = extract_job("amended_run")
    del states["run/workers/0"]
    workspace.set_step_seconds(0)
    stopped_audit = workspace.run_json("audit", "run")
    assert stopped_audit["passed"]
    workspace.run("speedup", "run")

    report = workspace.run_json(*TRAIN)

    assert_resumed(states)
    assert report["audit"]["generation"] == stopped_audit["generation"]
    np.testing.assert_allclose(workspace.read_weights(), [0, 0.2, 0.2, 0.2, 0.4], atol=0.004)


def test_an_attacked_run_resumes_and_names_its_attacker(workspace, extract_job):
    states = extract_job("attacked_run")
    del states["run/workers/0"]
    workspace.set_step_seconds(0)

    report = workspace.run_json(*TRAIN, "--faults", "faults.toml")

    assert_resumed(states)
    assert [w["index"] for w in report["restricted_workers"] if w["is_quarantined"]] == [0]
    attacker_weight, *weights = workspace.read_weights()
    assert attacker_weight < 1.5 / 20
    np.testing.assert_allclose(weights, np.mean(weights), rtol=0.02)
    assert 0.98 / 20 < np.mean(weights) < 1.02 / 19


def test_a_deployed_worker_resumes_from_its_kit(workspace, extract_job):
    states = extract_job("deployed_worker")
    assert read_history(Path("state"), states["state"]["job_id"]).samples
    [address] = workspace.reserve_addresses(1)
    workspace.run("members", "renew", "kits")

    arguments = ("--data", "shards/shard-0.parquet", "--state-directory", "state")
    workspace.run("worker", "kits/worker-0", *arguments, "--listen", address)

    assert_resumed(states)
    before = json.loads(Path("evaluation.json").read_text())
    after = workspace.run_json("evaluate", "state/model.safetensors", "holdout.parquet")
    assert after["log_loss"] == pytest.approx(before["log_loss"], rel=0.3)


def test_a_model_scores_as_it_did(workspace, extract_job):
    extract_job("deployed_worker")
    expected = json.loads(Path("evaluation.json").read_text())

    workspace.run("predict", "model.safetensors", "holdout.parquet", "--output", "new.parquet")

    scores = [pyarrow.parquet.read_table(f"{name}.parquet")["score"] for name in ("new", "scores")]
    np.testing.assert_allclose(*scores, rtol=1e-4)
    merged = workspace.run_json("merge-histograms", "histogram.json")
    assert merged["log_loss"] == pytest.approx(expected["log_loss"])


def test_a_job_file_and_its_statistics_give_the_same_encoding(extract_job):
    extract_job("deployed_worker")

    plan = provision_job(Path("job.toml"), Path("new-kits"), Path("sites"))

    assert plan.manifest.encoding == load_kit(Path("kits")).manifest.encoding


def test_the_comparison_finds_changed_and_missing_values_but_not_new_ones():
    expected = {"a": [1, 2], "b": {"c": None}}
    assert find_differences(expected, {"a": [1, 2, 3], "b": {"c": None, "d": 4}}) == []
    assert find_differences(expected, {"a": [0], "b": {}}) == [
        "state.a.0",
        "state.a.1",
        "state.b.c",
    ]
