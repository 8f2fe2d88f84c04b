"""Stopped, killed and finished runs of the releases that store signed versions and a tally."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

import gradmesh
from gradmesh.client.states import read_durable_state, read_state_directory
from gradmesh.protocol import read_checkpoint
from gradmesh.worker.event_log import read_event_messages
from tests.compatibility.archives import TREE_RELEASES, extract_job, read_files
from tests.workspace import TRAIN

for_each_release = pytest.mark.parametrize("release", TREE_RELEASES)


def resume_run(workspace, name, release):
    """A job that had started anew, or had rejected a log, would fail these assertions."""
    paths = [path for path in extract_job(name, release) if path.parts[0] == "run"]
    stored_states = list(map(read_durable_state, paths))
    workspace.set_step_seconds(0)

    report = workspace.run_json(*TRAIN)

    assert not list(Path("run").rglob("*.corrupt"))
    assert report["audit"]["findings"] == []
    for before, after in zip(stored_states, map(read_durable_state, paths), strict=True):
        assert after.committed.plan.is_final and after.published_round >= before.published_round
        assert after.head.entry.index > before.head.entry.index
    assert report["audit"]["has_unverified_weights"] == (release == "0.4.0")
    return report


@for_each_release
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


@for_each_release
@pytest.mark.parametrize(("name", "worker_count"), [("defended_run", 20), ("absence_run", 4)])
def test_a_run_resumes_and_ends_with_equal_weights(workspace, release, name, worker_count):
    resume_run(workspace, name, release)

    np.testing.assert_allclose(workspace.read_weights(), 1 / worker_count, rtol=0.02)


@for_each_release
def test_early_stopping_keeps_the_best_round_from_before_the_stop(workspace, release):
    report = resume_run(workspace, "early_stopping_run", release)

    expected = json.loads(Path("report.json").read_text())
    assert report["metrics"]["log_loss"] < 1.05 * expected["metrics"]["log_loss"]


@for_each_release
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


def test_a_pending_rollback_returns_to_the_savepoint(workspace):
    report = resume_run(workspace, "absence_run", "0.5.0")

    # The stored job has no gradient of worker 3 from position 71 to position 343.
    [message] = read_event_messages(Path("run/workers/0"), "repeat")
    assert message.endswith("its position is 71") and report["extension_rounds"] == 343 - 71


def test_a_savepoint_keeps_the_state_of_its_optimizer(workspace):
    extract_job("absence_run", "0.5.0")

    def read_step_count(store, state):
        savepoint = state.head.plan.list_certified_checkpoints()[0]
        [part] = read_checkpoint(store, savepoint).learner_state.optimizer_parts
        return int.from_bytes(part[:8], "little")

    assert read_state_directory(Path("run/workers/0"), read_step_count) == 71


def test_a_run_that_stopped_during_a_rollback_repeats_only_the_rest(workspace):
    report = resume_run(workspace, "rollback_run", "0.5.0")

    np.testing.assert_allclose(workspace.read_weights(), 1 / 4, rtol=0.02)
    stored = json.loads(Path("states.json").read_text())["run/workers/0"]["progress"]
    assert report["extension_rounds"] == stored["round"] - stored["position"] > 100


def test_the_model_from_before_a_rollback_can_be_exported(workspace):
    extract_job("rollback_run", "0.5.0")
    directory = Path("run/workers/0/before-rollback")
    for name in ("manifest.json", "authority.pem"):
        shutil.copy(directory.with_name(name), directory)

    trained = gradmesh.export_model(directory, "model.safetensors")

    assert trained.position > 300 and trained.missing_workers == (3,)
    np.testing.assert_allclose(trained.model, [1 / 3] * 3 + [0], atol=0.02)


def test_adam_keeps_its_moments(workspace):
    resume_run(workspace, "adam_run", "0.5.0")

    actual, expected = (
        np.concatenate(
            list(safetensors.numpy.load_file(f"{name}/model.safetensors").values()), None
        )
        for name in ("run", "finished")
    )
    assert np.linalg.norm(actual - expected) < 0.005 * np.linalg.norm(expected)


@for_each_release
def test_a_finished_run_is_extended_before_its_first_start(workspace, release):
    extract_job("early_stopping_run", release)
    rounds = gradmesh.get_settings("finished")["training.rounds"]

    gradmesh.change_settings("finished", {"training.rounds": rounds + 40})
    report = workspace.run_json(*TRAIN[:-1], "finished")

    assert gradmesh.get_job_status("finished").expected_last_round >= rounds + 40
    expected = json.loads(Path("report.json").read_text())
    assert report["metrics"]["log_loss"] < 1.01 * expected["metrics"]["log_loss"]
