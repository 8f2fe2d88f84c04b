"""`checkpoints` and `restore`, and what the result says about a removed worker."""

import json
import shlex
from pathlib import Path

import numpy as np
import pytest

import gradmesh
from gradmesh.client.checkpoints import find_checkpoint_index
from tests.worker.test_restored_amendments import start_job, stop_workers
from tests.workspace import HOLD_SECONDS, TRAIN, wait_until

ROUNDS = 300


def stop_run_at(workspace, round_number, needs_checkpoint=False):
    workspace.create_weight_job([2] * 3, ROUNDS, "local_steps = 1\n")
    workspace.set_step_seconds(3 * HOLD_SECONDS)
    workspace.set_gate(ROUNDS - 50 if needs_checkpoint else round_number + 10)
    process = workspace.start(*TRAIN)
    workspace.wait_for_round(round_number)
    wait_until(lambda: not needs_checkpoint or gradmesh.list_checkpoints("run")[-1].round)
    gradmesh.stop_job("run")
    workspace.finish(process, exit_code=1)
    workspace.set_gate(None)


def test_the_command_that_revoke_prints_erases_the_worker(workspace):
    workers = start_job(workspace, 3, ROUNDS)

    output = workspace.run("members", "revoke", "operator", 2)
    workspace.run(*shlex.split(output.partition(": gradmesh ")[2].splitlines()[0]))

    stop_workers(workspace, workers[2:])
    workspace.set_step_seconds(0)
    for worker in workers[:2]:
        workspace.finish(worker)
    weights = workspace.read_weights("state/0/model.safetensors")
    np.testing.assert_allclose(weights, [0.5, 0.5, 0], rtol=0.02)
    metadata = workspace.read_metadata("state/0/model.safetensors")
    assert metadata["removed_workers"] == "{}" and int(metadata["round"]) > ROUNDS


def test_a_stopped_run_restores_its_exact_state_and_reports_no_lower_round(workspace):
    stop_run_at(workspace, 75, needs_checkpoint=True)
    *_, checkpoint = workspace.run_json("checkpoints", "run")
    published_round = max(worker.round for worker in workspace.get_workers())
    assert 0 < checkpoint["round"] < published_round
    assert str(checkpoint["round"]) in workspace.run(
        "restore", "run", "--round", 10**6, exit_code=2
    )

    workspace.run("restore", "run", "--round", checkpoint["round"])

    process = workspace.start(*TRAIN)
    workspace.wait_for_round(published_round + 5)
    gradmesh.stop_job("run")
    stop_round = int(workspace.finish(process, 1).partition("stopped at round ")[2].split()[0])
    assert stop_round == max(worker.round for worker in workspace.get_workers())
    workspace.set_step_seconds(0)
    report = workspace.run_json(*TRAIN)
    assert report["extension_rounds"] >= published_round - checkpoint["round"]
    workspace.run("train", "job.toml", "--output-directory", "reference")
    expected = workspace.read_weights("reference/model.safetensors")
    np.testing.assert_allclose(workspace.read_weights(), expected, rtol=1e-3)
    digests = {f"checkpoint-{item.digest}" for item in gradmesh.list_checkpoints("reference")}
    assert {path.name for path in Path("reference/workers/0").glob("checkpoint-*")} == digests
    assert len(list(Path("reference/workers/0").glob("commits-0000*"))) <= 3


def test_the_result_says_until_which_round_a_removed_worker_trained(workspace):
    stop_run_at(workspace, 10)
    last_round = max(worker.round for worker in workspace.get_workers())
    gradmesh.remove_member("run", 2)
    workspace.set_step_seconds(0)

    output = workspace.run(*TRAIN)

    removed = json.loads(workspace.read_metadata()["removed_workers"])
    assert last_round <= removed["2"] <= last_round + 1
    assert f"worker 2 trained until round {removed['2']}, and its effect remains" in output
    assert workspace.run_json("audit", "run")["removed_workers"] == removed


def test_a_restore_of_a_checkpoint_that_was_discarded_meanwhile_fails(workspace):
    workers = start_job(workspace, 2)

    with pytest.raises(gradmesh.GradmeshError, match="nothing was restored"):
        gradmesh.restore_checkpoint("operator", index=10**6)

    stop_workers(workspace, workers)


@pytest.mark.parametrize("is_applied", [False, True])
def test_revoke_prints_no_checkpoint_that_a_restore_has_discarded(workspace, is_applied):
    stop_run_at(workspace, 75, needs_checkpoint=True)
    discarded_round = gradmesh.list_checkpoints("run")[-1].round
    gradmesh.restore_checkpoint("run", 0)
    if is_applied:
        published_round = max(worker.round for worker in workspace.get_workers())
        process = workspace.start(*TRAIN)
        workspace.wait_for_round(published_round + 3)
        gradmesh.stop_job("run")
        workspace.finish(process, exit_code=1)
    flags = {item.round: item.is_discarded for item in gradmesh.list_checkpoints("run")}
    assert flags[discarded_round] and not flags[0]

    assert "--round 0" in workspace.run("members", "revoke", "run", 2)


def test_revoke_prints_the_command_for_a_worker_that_was_removed_earlier(workspace):
    stop_run_at(workspace, 3)
    gradmesh.remove_member("run", 2)

    assert "--round 0" in workspace.run("members", "revoke", "run", 2)


def damage_copy(directory, checkpoint):
    path = Path(directory, f"checkpoint-{checkpoint.digest}")
    path.write_bytes(path.read_bytes()[::-1])


def test_a_deployment_refuses_a_restore_without_an_intact_copy(workspace):
    workers = start_job(workspace, 1)
    checkpoint = wait_until(lambda: gradmesh.list_checkpoints("operator"))[0]
    assert find_checkpoint_index(Path("operator"), 0) == checkpoint.index
    damage_copy("state/0", checkpoint)

    with pytest.raises(gradmesh.GradmeshError, match="no member has an intact copy"):
        gradmesh.restore_checkpoint("operator", 0)
    with pytest.raises(gradmesh.GradmeshError, match="no member has an intact copy"):
        gradmesh.restore_checkpoint("operator", index=checkpoint.index)

    stop_workers(workspace, workers)


def test_a_run_refuses_a_restore_only_without_an_intact_copy(workspace):
    stop_run_at(workspace, 10)
    checkpoint = gradmesh.list_checkpoints("run")[0]
    for index in range(3):
        assert find_checkpoint_index(Path("run"), 0) == checkpoint.index
        damage_copy(f"run/workers/{index}", checkpoint)

    with pytest.raises(gradmesh.GradmeshError, match="no member has an intact copy"):
        gradmesh.restore_checkpoint("run", 0)
    with pytest.raises(gradmesh.GradmeshError, match="no member has an intact copy"):
        gradmesh.restore_checkpoint("run", index=checkpoint.index)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its copy may be intact")
def test_a_restore_without_an_intact_copy_is_refused_while_a_member_is_down(workspace):
    workers = start_job(workspace, 3)
    checkpoint = wait_until(lambda: gradmesh.list_checkpoints("operator"))[0]
    stop_workers(workspace, [workers.pop()])
    try:
        for index in range(3):
            damage_copy(f"state/{index}", checkpoint)
        with pytest.raises(gradmesh.GradmeshError, match="intact copy"):
            find_checkpoint_index(Path("operator"), 0)
    finally:
        stop_workers(workspace, workers)
