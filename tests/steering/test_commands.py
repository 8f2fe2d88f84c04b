"""`set`, `finish`, `export` and the removal of several workers, on real processes."""

import json
import shutil
from contextlib import suppress

import numpy as np
import pytest

import gradmesh
from gradmesh.client import download, members
from gradmesh.client.authority import open_authority
from gradmesh.client.steering import change_settings
from gradmesh.provisioning.kit import read_amendments
from tests.provisioning.test_deployment import create_site, start_worker, wait_for_members
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.worker.test_kit_commands import read_final_weights
from tests.workspace import ENDLESS_ROUNDS, TRAIN, wait_until

RATE = "training.learning_rate"


def create_continuous_job(workspace, worker_count, tables=""):
    path = workspace.create_weight_job([2] * worker_count, 1, tables, column_count=worker_count + 1)
    path.write_text(path.read_text().replace("rounds = 1\n", 'mode = "continuous"\n'))
    workspace.set_step_seconds(0.001)
    return path


def export_when(is_expected, path="kits"):
    def export_model():
        trained = gradmesh.export_model(path, "export.safetensors")
        return trained if is_expected(trained) else None

    return wait_until(export_model, "the expected export")


def test_a_continuous_deployment_is_exported_steered_and_finished_under_faults(workspace):
    gradmesh.provision_job(create_continuous_job(workspace, 3, create_site(workspace, 3)), "kits")
    workers = {index: start_worker(workspace, index) for index in range(3)}
    wait_for_members(workspace, [0, 1, 2])
    status = workspace.run_json("status", "kits")
    assert (
        status["is_continuous"] and status["total_rounds"] is status["expected_last_round"] is None
    )
    export_when(lambda trained: trained.round > 300 and trained.audit == "passed")
    output = workspace.run("export", "kits/worker-1", "--output", "export.safetensors")
    assert "moving average" in output and "audit: " in output
    weights = workspace.read_weights("export.safetensors")
    np.testing.assert_allclose(weights, [1 / 3, 1 / 3, 1 / 3, 0], atol=0.01)

    workers[2].kill()
    output = workspace.run("set", "kits", f"{RATE}=0.02", "batch_size=600", "reroute_rounds=20")
    assert "training.batch_size = 600 (was 512)" in output and "a quorum has logged" in output
    export_when(lambda trained: trained.missing_workers == (2,))
    metadata = workspace.read_metadata("export.safetensors")
    assert metadata["audit"] == "incomplete" and json.loads(metadata["applied_weights"])["2"] < 0.98

    shutil.rmtree("state/2")
    workers[2] = start_worker(workspace, 2)
    workspace.run("restore", "kits", "--round", 0)
    workspace.run("members", "add", "kits", "--address", *workspace.reserve_addresses(1))
    workspace.write_unit_shard("shards/3.csv", 3, 4)
    workers[3] = start_worker(workspace, 3)
    export_when(lambda trained: len(trained.applied_weights) == 4 and trained.audit == "passed")
    assert gradmesh.get_job_status("kits").settings[RATE] == 0.02
    assert f"{RATE} = 0.02\n" in workspace.run("set", "kits/worker-3")

    assert "within 400 rounds" in workspace.run("finish", "kits")
    np.testing.assert_allclose(read_final_weights(workspace, workers), 0.25, atol=0.005)
    assert "state directory" in workspace.run("export", "kits", "--output", "x", exit_code=1)


def test_an_export_takes_no_wrong_byte_from_a_worker(workspace, monkeypatch):
    def fetch_altered_stripe(kit, index, address, request):
        stripe = fetch_stripe(kit, index, address, request)
        liars.append(index)
        return stripe[:100] + bytes(len(stripe[100:])) if index in liars[:liar_count] else stripe

    provision_weight_job(workspace, 3, ENDLESS_ROUNDS)
    workspace.set_step_seconds(0.01)
    workers = [start_worker(workspace, index) for index in range(3)]
    wait_for_members(workspace, [0, 1, 2])
    fetch_stripe, liars, liar_count = download.fetch_stripe, [], 1
    monkeypatch.setattr(download, "fetch_stripe", fetch_altered_stripe)
    trained = gradmesh.export_model("kits", "export.safetensors")
    assert trained.model.min() > 0 and not trained.is_averaged and len(set(liars)) > 1
    liar_count = 100
    with pytest.raises(gradmesh.GradmeshError, match="intact copy"):
        gradmesh.export_model("kits", "other.safetensors")
    assert not (workspace.path / "other.safetensors").exists()
    gradmesh.stop_job("kits")
    for worker in workers:
        workspace.finish(worker)


def test_a_continuous_run_is_finished_while_it_is_stopped_and_then_extended(workspace):
    create_continuous_job(workspace, 2, "decay_rounds = 100\n")
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(200)
    assert "continuous" in workspace.run("status", "run")
    assert gradmesh.export_model("run/kits", "export.safetensors").is_averaged
    gradmesh.stop_job("run")
    workspace.finish(launcher, 1)
    stopped_round = max(worker.round for worker in workspace.get_workers())
    assert gradmesh.finish_job("run") == 100
    workspace.run(*TRAIN)
    last_round = int(workspace.read_metadata()["round"])
    assert 100 <= last_round - stopped_round <= 102
    assert "already finished" in workspace.run("finish", "run")
    assert "training.rounds=" in workspace.run("set", "run", f"{RATE}=0.01", exit_code=2)
    assert "larger" in workspace.run("set", "run", "rounds=50", exit_code=2)

    workspace.run("set", "run", f"training.rounds={last_round + 150}", f"{RATE}=0.01")
    assert {worker.state for worker in workspace.get_workers()} == {"stopped"}
    assert workspace.run_json(*TRAIN)["audit"]["passed"]
    assert int(workspace.read_metadata()["round"]) == last_round + 150
    np.testing.assert_allclose(workspace.read_weights(), [0.5, 0.5, 0], atol=0.005)


def test_a_finished_run_is_extended_with_either_job_file(workspace):
    path = workspace.create_weight_job([2, 2], 100)
    workspace.run(*TRAIN)
    path.write_text(path.read_text().replace("rounds = 100", "rounds = 180"))
    assert "gradmesh set" in workspace.run(*TRAIN, exit_code=2)
    assert gradmesh.change_settings("run", {"training.rounds": 180}) == {
        "training.rounds": (100, 180)
    }
    workspace.run(*TRAIN)
    assert workspace.read_metadata()["round"] == "180"
    assert gradmesh.get_job_status("run").total_rounds == 180


def test_a_finished_deployment_is_extended_through_one_workers_kit(workspace):
    provision_weight_job(workspace, 3, 100)
    read_final_weights(workspace, {index: start_worker(workspace, index) for index in range(3)})
    assert "amendments.jsonl" in workspace.run("set", "kits", "rounds=200", exit_code=1)
    for index in (1, 2):
        (workspace.path / f"kits/worker-{index}/amendments.jsonl").unlink()
    workers = {index: start_worker(workspace, index) for index in range(3)}
    np.testing.assert_allclose(read_final_weights(workspace, workers), 1 / 3, atol=0.005)
    assert {workspace.read_metadata(f"state/{i}/model.safetensors")["round"] for i in workers} == {
        "200"
    }


def test_the_rounds_after_a_finish_are_unknown_while_no_worker_answers(workspace):
    provision_weight_job(workspace, 1, 1000)
    workspace.run("finish", "kits", exit_code=1)
    assert gradmesh.get_settings("kits")["training.rounds"] == "unknown"
    for old_value in ("unknown", 1000):
        changes = change_settings(workspace.path / "kits", {"rounds": 1000})
        assert changes == {"training.rounds": (old_value, 1000)}
        assert len(read_amendments(workspace.path / "kits")) == 2


def test_workers_that_have_missed_a_restore_give_no_export(workspace):
    gradmesh.provision_job(create_continuous_job(workspace, 3, create_site(workspace, 3)), "kits")
    workers = [start_worker(workspace, index) for index in range(3)]
    wait_for_members(workspace, [0, 1, 2])
    export_when(lambda trained: trained.round > 100)
    for index in (0, 1):
        workers[index].kill()
    wait_for_status(workspace, lambda status: status.term.wait_reason == "quorum")
    process = workspace.start("export", "kits", "--output", "export.safetensors")
    assert "no quorum" in process.communicate()[1] and process.returncode == 0

    members.restore_checkpoint(workspace.path / "kits", 0)
    assert "restore" in workspace.run("export", "kits", "--output", "x.safetensors", exit_code=1)
    workers[2].kill()


def test_a_deployment_that_has_diverged_continues_from_a_checkpoint(workspace):
    tables = 'optimizer = "sgd"\nlearning_rate = 0.1\n' + create_site(workspace, 2)
    gradmesh.provision_job(create_continuous_job(workspace, 2, tables), "kits")
    workers = {index: start_worker(workspace, index) for index in range(2)}
    wait_for_members(workspace, [0, 1])
    gradmesh.export_model("kits", "export.safetensors")
    last_round = gradmesh.list_checkpoints("kits")[-1].round
    change_settings(workspace.path / "kits", {RATE: 1000})
    with suppress(gradmesh.GradmeshError):
        gradmesh.deliver_amendments("kits")
    for worker in workers.values():
        workspace.finish(worker, exit_code=4)

    assert "--index" in workspace.run("restore", "kits", "--round", last_round, exit_code=1)
    checkpoints = workspace.run_json("checkpoints", "state/1")
    index = max(item["index"] for item in checkpoints if item["round"] <= last_round)
    workspace.run("set", "kits", f"{RATE}=0.1", "decay_rounds=100", exit_code=1)
    workspace.run("restore", "kits", "--index", index, exit_code=1)
    workspace.run("finish", "kits", exit_code=1)
    workers = {index: start_worker(workspace, index) for index in range(2)}
    np.testing.assert_allclose(read_final_weights(workspace, workers), [0.5, 0.5, 0], atol=0.01)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({}, "no setting"),
        ({"training.learning_rat": 1}, "did you mean 'training.learning_rate'"),
        ({"training.optimizer": "sgd"}, "needs a new job"),
        ({RATE: 0}, "learning_rate: expected"),
        ({RATE: float("nan")}, "learning_rate: expected"),
        ({RATE: "low"}, "learning_rate: expected"),
        ({RATE: None}, "one value"),
        ({RATE: 0.1, "learning_rate": 0.2}, "one value"),
        ({RATE: 0.1, "rounds": 1.5}, "rounds: expected"),
        ({"rounds": True}, "rounds: expected"),
        ({"rounds": 10**10}, "lower it"),
        ({"batch_size": 10**9}, "above the limit"),
        ({"liveness_timeout_seconds": 25}, "start_timeout_seconds"),
    ],
)
def test_bad_settings_change_nothing(workspace, values, message):
    provision_weight_job(workspace, 1, 100)
    with pytest.raises(gradmesh.InputError, match=message):
        change_settings(workspace.path / "kits", values)
    assert read_amendments(workspace.path / "kits") == ()


def test_bad_arguments_of_set_change_nothing(workspace):
    provision_weight_job(workspace, 1, 100)
    assert "KEY=VALUE" in workspace.run("set", "kits", RATE, "0.1", exit_code=2)
    assert "twice" in workspace.run("set", "kits", "rounds=5", "rounds=6", exit_code=2)
    assert "authority" in workspace.run("set", "kits/worker-0", "rounds=5", exit_code=2)
    assert read_amendments(workspace.path / "kits") == ()


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("rounds = 5", "remove training.rounds"),
        ("early_stopping = true", "remove training.early_stopping"),
    ],
)
def test_contradictions_of_the_continuous_mode_are_refused(workspace, text, message):
    workspace.write_file("job.toml", f'data.shards = "*"\n[training]\nmode = "continuous"\n{text}')
    with pytest.raises(gradmesh.InputError, match=message):
        gradmesh.check_job("job.toml")


def test_a_site_is_removed_in_one_round_or_not_at_all(workspace):
    addresses = workspace.reserve_addresses(5)
    sites = "".join(
        f'[[sites]]\nname = "{name}"\nworkers = {len(part)}\naddresses = {json.dumps(part)}\n'
        for name, part in (("east", addresses[:2]), ("west", addresses[2:]))
    )
    gradmesh.provision_job(create_continuous_job(workspace, 5, sites), "kits")
    workers = {index: start_worker(workspace, index) for index in range(5)}
    wait_for_status(workspace, lambda status: all(worker.round for worker in status.workers))
    for arguments, message in [
        ((), "no worker is named"),
        ((1, 9), "no worker 9"),
        (("--site", "wset"), "did you mean 'west'"),
        ((0, 1, "--site", "west"), "no member would remain"),
    ]:
        assert message in workspace.run("members", "remove", "kits", *arguments, exit_code=2)
    assert read_amendments(workspace.path / "kits") == ()

    assert "workers 2-4" in workspace.run("members", "remove", "kits", "--site", "west")
    for index in (2, 3, 4):
        assert "model" not in workspace.finish(workers.pop(index))
    assert gradmesh.remove_members("kits", [2, 3]) == [2, 3]
    with open_authority(workspace.path / "kits") as (cluster, _):
        assert cluster.membership.version == 3
    gradmesh.finish_job("kits")
    weights = read_final_weights(workspace, workers)
    np.testing.assert_allclose(weights, [0.5, 0.5, 0, 0, 0, 0], atol=0.005)
    removed = json.loads(workspace.read_metadata("state/0/model.safetensors")["removed_workers"])
    assert len(removed) == 3 and len(set(removed.values())) == 1
