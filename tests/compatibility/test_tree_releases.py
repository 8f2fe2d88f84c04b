"""Stopped, killed and finished runs of the releases that store signed versions and a tally."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

import gradmesh
from gradmesh.client.states import read_durable_state
from tests.compatibility.archives import TREE_RELEASES, extract_job, read_files
from tests.workspace import TRAIN

pytestmark = pytest.mark.parametrize("release", TREE_RELEASES)


def resume_run(workspace, name, release):
    """A job that had started anew, or had rejected a log, would fail these assertions."""
    paths = [path for path in extract_job(name, release) if path.parts[0] == "run"]
    stored_states = list(map(read_durable_state, paths))
    workspace.set_step_seconds(0)

    report = workspace.run_json(*TRAIN)

    assert not list(Path("run").rglob("*.corrupt"))
    assert report["audit"]["findings"] == []
    for before, after in zip(stored_states, map(read_durable_state, paths), strict=True):
        assert after.final and after.round >= before.round
        assert after.version.id > before.version.id
    return report


@pytest.mark.parametrize(
    "name", ["amended_run", "defended_run", "early_stopping_run", "absence_run"]
)
def test_commands_read_an_unfinished_run_without_changing_it(workspace, release, name):
    paths = [path for path in extract_job(name, release) if path.parts[0] == "run"]
    states, logs = json.loads(Path("states.json").read_text()), read_files("run")

    status, audit = gradmesh.get_job_status("run"), gradmesh.audit_job("run")
    gradmesh.write_report("run", "report.html")
    gradmesh.export_model("run", "model.safetensors")

    rounds = {int(path.name): states[str(path)]["progress"]["round"] for path in paths}
    assert status.workers and all(w.round >= rounds[w.index] for w in status.workers)
    assert not audit.violations and audit.applied_weights
    assert int(workspace.read_metadata("model.safetensors")["round"]) >= max(rounds.values())
    assert read_files("run") == logs


@pytest.mark.parametrize(("name", "worker_count"), [("defended_run", 20), ("absence_run", 4)])
def test_a_run_resumes_and_ends_with_equal_weights(workspace, release, name, worker_count):
    resume_run(workspace, name, release)

    np.testing.assert_allclose(workspace.read_weights(), 1 / worker_count, rtol=0.02)


def test_early_stopping_keeps_the_best_round_from_before_the_stop(workspace, release):
    report = resume_run(workspace, "early_stopping_run", release)

    expected = json.loads(Path("report.json").read_text())
    assert report["metrics"]["log_loss"] < 1.05 * expected["metrics"]["log_loss"]


@pytest.mark.parametrize("name", ["defended_run", "early_stopping_run"])
def test_a_finished_run_gives_its_model_to_a_worker_without_a_disk(workspace, release, name):
    extract_job(name, release)
    expected = safetensors.numpy.load_file("finished/model.safetensors")
    shutil.rmtree("finished/workers/1")

    assert gradmesh.export_model("finished", "model.safetensors").is_finished
    workspace.run(*TRAIN[:-1], "finished")

    for directory in (".", "finished", "finished/workers/1"):
        actual = safetensors.numpy.load_file(f"{directory}/model.safetensors")
        np.testing.assert_equal(actual, expected)
