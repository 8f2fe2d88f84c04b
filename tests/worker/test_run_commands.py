"""The commands on a local run."""

import json
import re

import numpy as np
import onnx
import pytest

import gradmesh
from gradmesh.launcher.process_disks import erase_directory
from tests.monitoring.test_live_job import create_page
from tests.workspace import HOLD_SECONDS, TRAIN


def test_a_run_is_auditable_while_running_stopped_and_killed(workspace):
    workspace.create_weight_job([2] * 3, 300)
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(5)
    assert re.search(
        r"pid +weight +debt\n(?s:.*)term 0\.\d+, led by", workspace.run("status", "run")
    )
    online = gradmesh.audit_job("run", 120)
    assert (online.mode, online.passed, list(online.applied_weights)) == ("online", True, [0, 1, 2])
    assert not gradmesh.export_model("run", "current.safetensors").is_finished
    reported_round = min(worker.round for worker in workspace.get_workers())
    gradmesh.stop_job("run")
    assert "resumes the run" in workspace.finish(launcher, exit_code=1)

    assert gradmesh.export_model("run", "stopped.safetensors").round >= reported_round
    stopped = gradmesh.audit_job("run")
    assert (stopped.mode, stopped.passed, stopped.relative_error) == ("offline", True, 0)
    assert {w.index: w.applied_weight for w in workspace.get_workers()} == stopped.applied_weights

    workspace.start(*TRAIN)
    workspace.wait_for_round(reported_round + 10)
    workspace.kill_everything()
    killed = gradmesh.audit_job("run")
    assert (killed.mode, killed.passed, killed.relative_error) == ("offline", True, 0)
    erase_directory(workspace.path / "run/workers/1")
    assert workspace.run_json("audit", "run", exit_code=3)["missing_workers"] == [1]

    workspace.set_step_seconds(0)
    summary = workspace.run(*TRAIN)
    assert "worker 1 lost synced commits" in summary
    np.testing.assert_allclose(workspace.read_weights(), 1 / 3, rtol=0.02)


def test_every_command_names_a_worker_that_the_final_model_lacks(workspace):
    workspace.create_weight_job([2] * 3, 200, "[network]\nstart_timeout_seconds = 2\n")
    workspace.set_step_seconds(0.002)
    workspace.write_file("faults.toml", 'faults = [{ kind = "kill", workers = [2], start = 0.1 }]')
    summary = workspace.run(*TRAIN, "--faults", "faults.toml", exit_code=3)
    assert "missing workers: [2]" in summary
    assert json.loads(workspace.read_metadata()["missing_workers"]) == [2]
    assert "data of workers 2 (0." in workspace.run("status", "run")
    assert "data of workers 2 (0." in workspace.run("audit", "run", exit_code=3)
    assert "missing workers: [2]" in workspace.run("export", "run", "--output", "a.safetensors")
    assert create_page(workspace, "run").get_rows("weights")[0][:3] == ["2", "default", "stopped"]


def test_a_late_return_repeats_rounds_and_lowers_the_effective_node_count(workspace):
    workspace.create_weight_job([2] * 3, 200)
    workspace.set_step_seconds(0.002)
    fault = '{ kind = "kill", workers = [2], start = 0.1, end = 0.99 }'
    workspace.write_file("faults.toml", f"faults = [{fault}]")
    match = re.search(r"repeated (\d+) rounds", workspace.run(*TRAIN, "--faults", "faults.toml"))
    np.testing.assert_allclose(workspace.read_weights(), 1 / 3, rtol=0.02)
    node_count = workspace.run_json("speedup", "run")["effective_node_count"]
    # The model has the rows of 200 rounds from each worker, and none of the discarded rounds.
    assert node_count == pytest.approx(3 * 200 / (200 + int(match[1])), rel=0.15)


def test_a_default_job_reports_its_early_stop(workspace):
    job_path = workspace.create_fraud_job(3)
    job_path.write_text(job_path.read_text().replace("rounds = 300\n", ""))
    report = gradmesh.train_job(job_path, "run")
    assert report.audit.passed and report.has_consensus
    assert report.stop_round < 2000
    assert f"ran {report.stop_round} rounds" in workspace.run(*TRAIN)
    assert 1 < gradmesh.measure_run_weights("run/workers/0").effective_node_count <= 3
    gradmesh.export_model("run", "model.onnx")
    metadata = {entry.key: entry.value for entry in onnx.load("model.onnx").metadata_props}
    assert min(json.loads(metadata["applied_weights"]).values()) >= 0.98
    page = create_page(workspace, "run")
    assert ["Quorum", "2 of 3"] in page.get_rows("layout")
    assert page.count_tags("loss", "polyline") == 1


def test_a_late_revocation_takes_the_worker_out_of_the_model(workspace):
    workspace.create_weight_job([2] * 4, 60)
    workspace.set_step_seconds(2 * HOLD_SECONDS)
    workspace.set_gate(22)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(20)
    workspace.set_step_seconds(0.5)
    workspace.set_gate(None)
    gradmesh.remove_member("run", 3, "revoke")
    workspace.set_step_seconds(0)
    workspace.finish(launcher)
    np.testing.assert_allclose(3 * workspace.read_weights(), [1, 1, 1, 0], atol=0.02)
    with pytest.raises(gradmesh.InputError, match="has finished"):
        gradmesh.remove_member("run", 2)
