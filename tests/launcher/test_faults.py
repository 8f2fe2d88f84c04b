"""`--faults` on real processes, checked against the recorded history."""

import json
from functools import partial

import numpy as np
import pytest

from gradmesh.client.states import read_durable_state
from gradmesh.launcher.train import train_job
from gradmesh.verification.history.checker import check_history
from gradmesh.verification.history.recorder import FileRecorder
from tests.workspace import TRAIN, wait_until

TRAIN_WITH_FAULTS = (*TRAIN, "--faults", "faults.toml")


def train_with_history(workspace, faults, damaged_disks=()):
    history_directory = workspace.path / "history"
    report = train_job(
        workspace.path / "job.toml",
        workspace.path / "run",
        workspace.write_file("faults.toml", faults),
        create_observer=partial(FileRecorder, history_directory),
    )
    history = check_history([history_directory], damaged_disks=damaged_disks)
    assert history.passed, str(history)
    assert report.audit.passed and report.audit.relative_error == 0
    assert report.has_consensus
    return report


def read_events(workspace, index):
    return (workspace.path / f"run/workers/{index}/events.jsonl").read_text()


def test_message_faults_and_a_slow_worker_cause_no_bias(workspace):
    workspace.create_weight_job([2] * 5, rounds=400, tables="local_steps = 4")
    workspace.set_step_seconds(0.002)
    train_with_history(
        workspace,
        """
        messages = {loss_rate = 0.05, duplicate_rate = 0.05, reorder_rate = 0.02, cut_rate = 0.005}
        faults = [{kind = "slow", workers = [1], speed = 0.33}]
        """,
    )

    np.testing.assert_allclose(workspace.read_weights(), 1 / 5, rtol=0.02)
    # Minibatch counts would not show the speed: they rise with the duration of a round.
    states = [read_durable_state(workspace.path / f"run/workers/{i}") for i in range(5)]
    speeds = [1 / state.contributions[-1].total.seconds for state in states]
    assert speeds[1] < 0.6 * np.median(speeds)
    assert any("The connection" in read_events(workspace, index) for index in range(5))


def test_workers_recover_from_kills_pauses_and_partitions(workspace):
    workspace.create_weight_job([2] * 5, rounds=600)
    report = train_with_history(
        workspace,
        """
        faults = [
            {kind = "kill", workers = [0], start = 0.1, end = 0.15},
            {kind = "pause", workers = [1], start = 0.2, end = 0.4},
            {kind = "partition", workers = [2], start = 0.2, end = 0.4},
            {kind = "kill", workers = [0, 1, 2, 3, 4], start = 0.5, end = 0.5},
        ]
        """,
    )

    assert report.missing_workers == ()
    assert [read_events(workspace, i).count('"event":"start"') for i in range(2)] == [3, 2]
    counts = read_durable_state(workspace.path / "run/workers/0").head.ledger.workers["total_count"]
    assert max(counts[1:3]) < min(counts[3:])
    np.testing.assert_allclose(workspace.read_weights(), 1 / 5, rtol=0.02)


@pytest.mark.parametrize(
    "fault", ['"disk_loss"', '"disk_corruption"', '"disk_rollback", backup = 0.1']
)
def test_a_damaged_disk_is_reported_and_causes_no_bias(workspace, fault):
    workspace.create_weight_job([2] * 4, rounds=600)
    faults = f"faults = [{{kind = {fault}, workers = [2], start = 0.3}}]"
    report = train_with_history(workspace, faults, damaged_disks=[2])

    assert {finding.worker for finding in report.audit.findings} == {2}
    np.testing.assert_allclose(workspace.read_weights(), 1 / 4, rtol=0.02)


@pytest.mark.parametrize("kind", ["kill", "pause", "partition"])
def test_the_job_ends_without_a_worker_that_never_returns(workspace, kind):
    workspace.create_weight_job(
        [2] * 4, tables="[network]\nliveness_timeout_seconds = 1.0\nstart_timeout_seconds = 2"
    )
    workspace.write_file(
        "faults.toml", f'faults = [{{kind = "{kind}", workers = [3], start = 0.2}}]'
    )

    assert "missing workers: [3]" in workspace.run(*TRAIN_WITH_FAULTS, exit_code=3)
    assert workspace.read_metadata()["missing_workers"] == "[3]"
    assert workspace.read_metadata("run/workers/0/model.safetensors")["missing_workers"] == "[3]"
    assert workspace.get_workers()[3].state == "stopped"

    # Without the fault the worker gets the result, which still lacks its data.
    assert workspace.run_json(*TRAIN, exit_code=3)["missing_workers"] == [3]
    assert workspace.get_workers()[3].state == "finished"


def test_a_resumed_run_repeats_no_fault_and_ends_a_pause(workspace):
    workspace.create_weight_job([2] * 5, rounds=1000)
    workspace.set_step_seconds(0.002)
    workspace.write_file(
        "faults.toml",
        """
        faults = [
            {kind = "kill", workers = [0], start = 0.02, end = 0.03},
            {kind = "pause", workers = [1], start = 0.05, end = 0.9},
        ]
        """,
    )
    launcher = workspace.start(*TRAIN_WITH_FAULTS)
    wait_until(lambda: any(worker.round > 150 for worker in workspace.get_workers()))
    launcher.kill()
    launcher.wait()
    report = json.loads(workspace.run(*TRAIN_WITH_FAULTS, "--json"))

    assert report["audit"]["passed"]
    assert workspace.get_workers()[1].state == "finished"
    assert read_events(workspace, 0).count('"event":"start"') == 2
