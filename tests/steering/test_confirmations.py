"""A command succeeds only if its change is in force, and a change that fails later is reported."""

import json
import os
import signal
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.client import export, members, steering
from gradmesh.client.authority import open_authority, sign_amendment, store_amendments
from gradmesh.client.cluster import open_cluster
from gradmesh.provisioning.kit import read_amendments
from tests.client.test_checkpoints import stop_run_at
from tests.launcher.test_changed_runs import edit_job, list_shards
from tests.provisioning.test_deployment import start_worker, wait_for_members
from tests.worker.jobs import provision_weight_job
from tests.worker.test_kit_commands import read_final_weights
from tests.workspace import HOLD_SECONDS, TRAIN, wait_until


def store_change(path, action, **fields):
    """Sign it without any check, as a command does that has lost a race."""
    with open_authority(Path(path)) as (cluster, authority):
        kit = sign_amendment(cluster.kit, authority, action, **fields)
        store_amendments(cluster, kit.signed_amendments)


def list_failed_actions(report):
    return [change["action"] for change in report["failed_changes"]]


def test_a_change_is_pending_while_a_runs_workers_are_suspended_and_then_applies(workspace):
    workspace.create_weight_job([2] * 3, 300)
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(3)
    gradmesh.remove_member("run", 2, "revoke")
    pids = [worker.pid for worker in workspace.get_workers()]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    store_change("run", "restore")

    with pytest.raises(gradmesh.GradmeshError, match="pending"):
        gradmesh.deliver_amendments("run")

    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: not gradmesh.get_job_status("run").has_pending_change, "the delivery")
    workspace.set_step_seconds(0)
    workspace.finish(launcher)
    assert workspace.read_metadata()["removed_workers"] == "{}"


@pytest.mark.parametrize(
    ("action", "fields"),
    [("restore", {}), ("set", {"overrides": {"training.learning_rate": 0.5}}), ("update", {})],
)
def test_a_change_after_the_end_of_a_run_is_reported(workspace, action, fields):
    workspace.create_weight_job([2], 20)
    workspace.run(*TRAIN)
    store_change("run", action, **fields)

    with pytest.raises(gradmesh.GradmeshError, match="the job finished before"):
        gradmesh.deliver_amendments("run")
    assert [change.action for change in gradmesh.get_job_status("run").failed_changes] == [action]
    assert list_failed_actions(workspace.run_json(*TRAIN)["audit"]) == [action]


def test_a_failed_restore_is_reported_also_after_another_change(workspace, caplog):
    provision_weight_job(workspace, 2, 300)
    workers = {index: start_worker(workspace, index) for index in range(2)}
    wait_for_members(workspace, [0, 1])
    store_change("kits", "restore", checkpoint_index=10**6)

    gradmesh.change_settings("kits", {"reroute_rounds": 9})

    assert "nothing was restored" in caplog.text
    assert "nothing was restored" in workspace.run("members", "deliver", "kits", exit_code=1)
    assert "(restore) has failed" in workspace.run("status", "kits")
    assert [change.version for change in gradmesh.audit_job("kits", 0).failed_changes] == [1]
    read_final_weights(workspace, workers)
    changes = json.loads(workspace.read_metadata("state/0/model.safetensors")["failed_changes"])
    assert [change["version"] for change in changes] == [1]


def test_a_stopped_run_checks_a_restore_and_reports_rounds_that_it_had_passed(workspace):
    stop_run_at(workspace, 10)
    assert "index 999" in workspace.run("restore", "run", "--index", 999, exit_code=2)
    store_change("run", "set", overrides={"training.rounds": 5})
    assert gradmesh.get_job_status("run").has_pending_change
    workspace.set_step_seconds(0)

    assert "had passed training.rounds = 5" in workspace.run(*TRAIN)


def test_a_repeated_finish_signs_nothing_until_the_rounds_are_set(workspace):
    provision_weight_job(workspace, 1, 1000)
    kits = Path("kits")
    assert [steering.finish_job(kits) for _ in range(2)] == [400, 400]
    steering.change_settings(kits, {"learning_rate": 0.5})
    steering.finish_job(kits)
    assert len(read_amendments(kits)) == 2
    steering.change_settings(kits, {"rounds": 2000})
    steering.finish_job(kits)
    assert len(read_amendments(kits)) == 4


def test_a_finish_at_the_last_position_does_not_claim_the_end(workspace, monkeypatch):
    provision_weight_job(workspace, 1, 1000)
    read_progress = steering._read_progress
    monkeypatch.setattr(
        steering,
        "_read_progress",
        lambda cluster: read_progress(cluster)._replace(position=1000, clock=1000),
    )
    assert steering.finish_job(Path("kits")) == 1


def test_a_job_file_may_gain_the_rounds_that_were_set(workspace):
    workspace.create_fraud_job(2)
    edit_job("rounds = 300\n", "")
    list_shards()
    gradmesh.change_settings("run", {"rounds": 5000})
    edit_job("[training]\n", "[training]\nrounds = 5000\n")
    assert len(list_shards()) == 2


def test_a_repeated_revocation_names_the_same_checkpoint(workspace):
    stop_run_at(workspace, 75, needs_checkpoint=True)
    workspace.write_file("added.csv", "x00,x01,x02,label\n0.0,1.0,1.0,0\n0.0,1.0,1.0,1\n")
    index, _ = gradmesh.add_member("run", data_path="added.csv")
    launcher = workspace.start(*TRAIN)
    wait_until(lambda: index in gradmesh.audit_job("run", 0).added_workers, "its first round")

    first, second = (workspace.run("members", "revoke", "run", index) for _ in range(2))

    assert first.splitlines()[0] == second.splitlines()[0] and "--round 0" not in first
    gradmesh.stop_job("run")
    workspace.finish(launcher, exit_code=1)


def test_a_model_whose_audit_has_failed_replaces_no_file(workspace, monkeypatch):
    workspace.create_weight_job([2], 20)
    workspace.run(*TRAIN)
    describe_model, path = export.describe_model, workspace.write_file("served.safetensors", "old")
    monkeypatch.setattr(
        export, "describe_model", lambda *a: replace(describe_model(*a), audit="failed")
    )

    with pytest.raises(gradmesh.GradmeshError, match="the audit has failed"):
        gradmesh.export_model("run", path)
    assert path.read_text() == "old"


def test_the_api_converts_numpy_numbers_and_refuses_negative_ones(workspace):
    workspace.create_weight_job([2] * 2)
    list_shards()
    with pytest.raises(gradmesh.InputError, match="index is -1"):
        gradmesh.restore_checkpoint("run", index=-1)
    with pytest.raises(gradmesh.InputError, match="positive"):
        gradmesh.renew_certificates("run", timedelta(days=-1))

    gradmesh.allow_member("run", np.int64(1), np.float64(2))
    gradmesh.change_settings("run", {"rounds": np.int32(700)})
    gradmesh.waive_workers("run", np.arange(1))

    assert len(read_amendments(Path("run/kits"))) == 3


def test_an_interrupted_addition_leaves_no_conflicting_kit(workspace, monkeypatch):
    provision_weight_job(workspace, 2, 100)
    monkeypatch.setattr(members, "store_amendments", lambda *_: None)
    members.add_member(Path("kits"))
    assert read_amendments(Path("kits/worker-2")) == read_amendments(Path("kits")) == ()


def test_set_fails_while_a_repair_repeats_the_last_steps_of_the_job(workspace):
    provision_weight_job(workspace, 3, 200)
    workers = {index: start_worker(workspace, index) for index in range(3)}
    wait_for_members(workspace, [0, 1, 2])
    workspace.set_step_seconds(HOLD_SECONDS)
    workers[2].send_signal(signal.SIGSTOP)
    wait_until(lambda: get_position() == 200, "the last step")
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    workers[2].send_signal(signal.SIGCONT)
    wait_until(lambda: get_position() < 200, "the restore")

    output = workspace.run("set", "kits", "learning_rate=0.001", exit_code=1)

    assert "no step uses training.learning_rate = 0.001" in output
    assert "(set) has failed" in workspace.run("status", "kits")
    read_final_weights(workspace, workers)
    changes = json.loads(workspace.read_metadata("state/0/model.safetensors")["failed_changes"])
    assert [change["version"] for change in changes] == [1]


def get_position():
    return max(status.clock for status in open_cluster(Path("kits")).query_members().statuses)
