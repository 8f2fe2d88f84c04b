"""Jobs that earlier releases stopped resume from their models, and end with the right result."""

import json
import runpy
import shutil
import subprocess
import sys
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

import gradmesh
from gradmesh.client.audit import list_disagreements
from gradmesh.client.cluster import open_cluster
from gradmesh.client.states import read_durable_state
from gradmesh.client.views import read_stored_view
from gradmesh.monitoring.history import read_history
from gradmesh.provisioning.kit import load_kit
from gradmesh.storage.counter import get_counter_path
from gradmesh.transport.certificates import Authority, sign_bytes
from gradmesh.worker.event_log import read_event_messages
from tests.compatibility.archives import (
    RELEASES,
    assert_resumed,
    extract_job,
    read_files,
    replace_gossip_state,
)
from tests.workspace import TIMEOUT_SECONDS, TRAIN, wait_until


def select_run(progresses, *excluded_indexes):
    excluded = [str(index) for index in excluded_indexes]
    return {p: v for p, v in progresses.items() if p.parts[0] == "run" and p.name not in excluded}


def read_reference_loss():
    """Return the loss with which the earlier release finished a copy of the run."""
    return json.loads(Path("report.json").read_text())["metrics"]["log_loss"]


@pytest.mark.parametrize("release", RELEASES)
def test_an_amended_run_resumes_and_no_round_falls(workspace, release):
    progresses = select_run(extract_job("amended_run", release), 0)
    workspace.set_step_seconds(0)

    launcher = workspace.start(*TRAIN)
    while launcher.poll() is None:
        # This file would hide a fall.
        Path("run/kits/reported-rounds.json").unlink(missing_ok=True)
        for worker in workspace.get_workers():
            assert worker.round >= progresses[Path(f"run/workers/{worker.index}")]["round"]
    workspace.finish(launcher)

    assert_resumed(progresses)
    np.testing.assert_allclose(workspace.read_weights(), [0, 0.2, 0.2, 0.2, 0.4], atol=0.004)


@pytest.mark.parametrize("release", ["0.1.0", "0.3.0"])
def test_a_quorum_resumes_without_the_models_of_a_quarantined_worker_and_a_forger(
    workspace, release
):
    """Worker 7 also claims the newest model, which is far from the others'."""
    progresses = extract_job("attacked_run", release)
    workspace.set_step_seconds(0)
    replace_gossip_state(Path("run/workers/7"), np.full(20, 5.0), round=245, model_round=245)
    for index in range(20):
        get_counter_path(load_kit(Path("run/kits")).manifest.job_id, index).unlink(missing_ok=True)
    assert gradmesh.export_model("run", "model.safetensors").model.max() < 0.2

    workspace.run(*TRAIN)

    assert_resumed(progresses)
    np.testing.assert_allclose(workspace.read_weights(), 1 / 20, rtol=0.02)
    assert "no label rates" in " ".join(read_event_messages(Path("run/workers/0"), "upgrade"))


@pytest.mark.parametrize("release", RELEASES)
def test_a_deployed_worker_resumes_from_its_kit(workspace, release):
    progresses = extract_job("deployed_worker", release)
    job_id, logs = load_kit(Path("kits")).manifest.job_id, read_files("state")
    [address] = workspace.reserve_addresses(1)
    gradmesh.renew_certificates("kits")

    arguments = ("--data", "shards/shard-0.parquet", "--state-directory", "state")
    workspace.run("worker", "kits/worker-0", *arguments, "--listen", address)

    assert_resumed(progresses)
    samples = read_history(Path("state"), job_id).samples
    assert samples[0].round < 20 and samples[-1].round > 1100
    before = json.loads(Path("evaluation.json").read_text())
    after = gradmesh.evaluate_files("state/model.safetensors", "holdout.parquet")
    assert after.log_loss == pytest.approx(before["log_loss"], rel=0.3)
    assert read_files("state") == logs
    warnings = " ".join(read_event_messages(Path("state"), "upgrade"))
    assert ("no optimizer state" in warnings) == (release < "0.5.0")


def test_long_rounds_are_split_and_the_old_job_file_still_resumes_them(workspace):
    progresses = select_run(extract_job("long_rounds_run"), 4)
    workspace.set_step_seconds(0)
    assert "tracking.push_fraction" in workspace.run(*TRAIN[:-1], "new-run", exit_code=2)

    workspace.run(*TRAIN)

    assert_resumed(progresses)
    np.testing.assert_allclose(workspace.read_weights(), [0.25] * 4 + [0], atol=0.004)
    kit = load_kit(Path("run/kits"))
    job = kit.manifest.job
    assert (job.training.rounds, job.training.local_steps) == (1000, 2)
    assert (job.influence.limit, job.network.reroute_rounds) == (4, 30)
    assert kit.create_membership().allowances == {1: 5}


def test_a_large_model_resumes_from_packed_deltas(workspace):
    progresses = extract_job("large_run")
    workspace.set_step_seconds(0)

    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(13 * 42 + 20)
    launcher.terminate()
    workspace.finish(launcher, 1)

    for path, before in progresses.items():
        state = read_durable_state(path)
        assert state.head.ledger.workers["total_count"].max() < 13 * 42
        assert state.head.plan.get_cursor(int(path.name)) > before["step_index"]
        model = gradmesh.export_model(path, "model.safetensors").model
        np.testing.assert_allclose(model[:3], [0.5, 0.5, 0], atol=0.1)


def test_a_run_resumes_with_an_empty_and_a_corrupt_disk(workspace):
    progresses = select_run(extract_job("fraud_run"), 1, 2)
    shutil.rmtree("run/workers/2")
    for path, content in read_files("run/workers/1").items():
        path.write_bytes(content[:900] + b"x" * 100 + content[1000:])

    report = workspace.run_json(*TRAIN)

    assert_resumed(progresses)
    assert {finding["worker"] for finding in report["audit"]["findings"]} == {1}
    assert report["metrics"]["log_loss"] == pytest.approx(read_reference_loss(), rel=0.01)


@pytest.mark.parametrize("unfinished_indexes", [(), (1, 2)])
def test_a_finished_worker_keeps_its_model_and_gives_it_to_the_others(
    workspace, unfinished_indexes
):
    extract_job("fraud_run")
    expected = safetensors.numpy.load_file("finished/workers/0/model.safetensors")
    for index in unfinished_indexes:
        shutil.rmtree(f"finished/workers/{index}")
    for index in unfinished_indexes[:1]:
        shutil.copytree(f"run/workers/{index}", f"finished/workers/{index}")

    report = workspace.run_json(*TRAIN[:-1], "finished")

    assert report["metrics"]["log_loss"] == pytest.approx(read_reference_loss())
    for directory in ("finished", *(f"finished/workers/{i}" for i in unfinished_indexes)):
        actual = safetensors.numpy.load_file(f"{directory}/model.safetensors")
        np.testing.assert_equal(actual, expected)


def extract_job_with_different_cursors():
    """Return the rounds of an extension."""
    extract_job("fraud_run")
    for index in range(3):
        path = Path(f"finished/workers/{index}")
        model = gradmesh.export_model(path, "former.safetensors").model
        replace_gossip_state(path, model, step_index=1000 + index)
    return gradmesh.get_settings("finished")["training.rounds"] + 40


def test_a_finished_run_whose_workers_have_different_cursors_is_extended(workspace):
    rounds = extract_job_with_different_cursors()

    gradmesh.change_settings("finished", {"training.rounds": rounds})
    workspace.run(*TRAIN[:-1], "finished")

    assert gradmesh.export_model("finished", "extended.safetensors").position == rounds


def start_finished_deployment(workspace):
    def start_worker(index):
        state, shard = Path(f"finished/workers/{index}"), sorted(Path("shards").iterdir())[index]
        start_count = len(list(read_event_messages(state, "start")))
        arguments = f"kits/worker-{index}", "--data", shard, "--state-directory", state
        process = workspace.start("worker", *arguments)
        wait_until(lambda: len(list(read_event_messages(state, "start"))) > start_count)
        return process

    kits_directory = shutil.copytree("finished/kits", Path("kits"))
    # A finished worker stays for 1.5 of these timeouts.
    replace_addresses(kits_directory, workspace.reserve_addresses(3), liveness_timeout_seconds=8)
    with ThreadPoolExecutor() as executor:
        return kits_directory, list(executor.map(start_worker, range(3)))


def test_a_finished_deployment_of_gossip_workers_is_audited_and_exported(workspace):
    extract_job_with_different_cursors()
    expected = gradmesh.export_model("finished", "expected.safetensors").model
    kits_directory, processes = start_finished_deployment(workspace)
    wait_until(lambda: all(w.state == "finished" for w in workspace.get_workers("kits")))

    assert gradmesh.audit_job(kits_directory, 0).violations == ()
    actual = gradmesh.export_model(kits_directory, "actual.safetensors").model

    np.testing.assert_allclose(actual, expected, atol=1e-3)
    for process in processes:
        process.terminate()
        workspace.finish(process)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_different_final_models_of_a_later_release_fail_the_audit(workspace, release):
    extract_job("early_stopping_run", release)
    cluster = open_cluster(Path("finished"))
    status = read_stored_view(cluster)
    assert status.checkpoints[-1].is_start
    other = replace(status, index=1, final_digest=b"other")

    [violation] = list_disagreements(cluster, [Mock(status=status), Mock(status=other)])

    assert "different final models: 0; 1" in violation


def test_finished_workers_with_different_cursors_get_an_extension_after_their_starts(workspace):
    rounds = extract_job_with_different_cursors()
    kits_directory, processes = start_finished_deployment(workspace)

    gradmesh.change_settings(kits_directory, {"training.rounds": rounds})

    wait_until(lambda: all(w.state == "finished" for w in workspace.get_workers("kits")))
    assert gradmesh.export_model(kits_directory, "extended.safetensors").position == rounds
    for process in processes:
        process.terminate()
        workspace.finish(process)


def test_a_module_with_buffers_resumes(workspace):
    pytest.importorskip("torch")
    progresses = extract_job("module_run")

    report = workspace.run_json(*TRAIN)

    assert_resumed(progresses)
    assert report["metrics"]["log_loss"] < 1.05 * read_reference_loss()


def test_a_training_loop_resumes_with_the_length_of_its_scheduler(workspace):
    pytest.importorskip("torch")
    progresses = extract_job("own_loop")
    replace_addresses(Path("kits"), workspace.reserve_addresses(3))
    check = "assert scheduler.last_epoch == optimizer.round < 40; loss.backward()"
    program = Path("own_loop.py")
    program.write_text(program.read_text().replace("loss.backward()", check))

    commands = ([sys.executable, "own_loop.py", f"kits/worker-{i}", f"state-{i}"] for i in range(3))
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]

    for process in processes:
        assert float(process.communicate(timeout=TIMEOUT_SECONDS)[0].split()[-1]) > 0.98
    assert_resumed(progresses)


def test_a_loop_with_adam_ends_as_plain_pytorch_does(workspace):
    torch = pytest.importorskip("torch")
    progresses = extract_job("own_loop", "0.5.0")
    replace_addresses(Path("kits"), workspace.reserve_addresses(3))
    commands = ([sys.executable, "own_loop.py", f"kits/worker-{i}", f"state-{i}"] for i in range(3))
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]

    program = runpy.run_path("own_loop.py")
    model, adam, scheduler = program["create_program"]()
    for _ in range(program["ROUNDS"]):
        adam.zero_grad()
        (sum(program["compute_loss"](model, index) for index in range(3)) / 3).backward()
        adam.step()
        scheduler.step()

    expected = torch.nn.utils.parameters_to_vector(model.parameters()).tolist()
    for process in processes:
        actual = json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])
        np.testing.assert_allclose(actual, expected, atol=1e-4)
    assert_resumed(progresses)


def replace_addresses(kits_directory, addresses, **network):
    """The recorded ports may be in use, so sign the stored manifest again with others."""
    fields = json.loads((kits_directory / "manifest.json").read_text())["content"]
    for member, address in zip(fields["members"], addresses, strict=True):
        member["address"] = address
    fields["job"]["network"] |= network
    names = ("authority.pem", "authority-key.pem")
    authority = Authority(*((kits_directory / name).read_bytes() for name in names))
    signature = b64encode(sign_bytes(authority, "manifest", json.dumps(fields).encode())).decode()
    for path in kits_directory.rglob("manifest.json"):
        path.write_text(json.dumps({"signature": signature, "content": fields}))
