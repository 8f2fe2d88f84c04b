"""A start tells a new, an intact and an unverified log apart."""

import shutil
import time
from pathlib import Path

import gradmesh
from gradmesh.client.states import read_progress
from gradmesh.provisioning.kit import read_manifest
from gradmesh.storage.counter import consume_first_start, delete_counter, mark_first_start
from gradmesh.worker.event_log import read_event_messages
from tests.cli.test_disk_errors import raise_error
from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.worker.test_restored_amendments import stop_workers
from tests.workspace import ENDLESS_ROUNDS, wait_until

START_SECONDS = 2
NETWORK = f"[network]\nstart_timeout_seconds = {START_SECONDS}\n"


def train_briefly(workspace, indexes):
    """Return the condition of the first worker's log."""
    directory = Path(f"state/{indexes[0]}")
    first_round = read_progress(directory).round
    workers = [start_worker(workspace, index) for index in indexes]
    wait_until(lambda: read_progress(directory).round > first_round + 2)
    stop_workers(workspace, workers)
    return list(read_event_messages(directory, "start"))[-1].split()[-1]


def test_only_the_latest_log_on_the_same_machine_is_intact(workspace):
    provision_weight_job(workspace, 1, ENDLESS_ROUNDS)
    job_id = read_manifest(Path("kits")).job_id
    workspace.finish(start_worker(workspace, 0, "missing.csv"), exit_code=2)
    assert train_briefly(workspace, [0]) == "new"
    assert not consume_first_start(job_id, 0)
    shutil.copytree("state", "backup")
    assert train_briefly(workspace, [0]) == "intact"

    shutil.rmtree("state")
    shutil.move("backup", "state")
    assert train_briefly(workspace, [0]) == "unverified"
    delete_counter(job_id, 0)
    assert train_briefly(workspace, [0]) == "unverified"
    shutil.rmtree("state")
    mark_first_start(job_id, 0)
    worker = start_worker(workspace, 0)
    wait_for_status(workspace, lambda status: status.term.required_workers == (0,))
    assert next(iter(read_event_messages(Path("state/0"), "start"))).endswith("unverified")
    gradmesh.waive_workers("kits", [0])
    wait_for_status(workspace, lambda status: status.workers[0].round)
    stop_workers(workspace, [worker])


def test_a_first_start_needs_the_deletion_of_its_marker(workspace, monkeypatch):
    provision_weight_job(workspace, 1, 20)
    job_id = read_manifest(Path("kits")).job_id
    with monkeypatch.context() as patch:
        patch.setattr("pathlib.Path.unlink", raise_error)
        assert not consume_first_start(job_id, 0)
    assert [consume_first_start(job_id, 0) for _ in range(2)] == [True, False]


def test_a_job_on_other_machines_starts_without_a_waived_worker(workspace):
    provision_weight_job(workspace, 3, 50, NETWORK)
    workspace.set_step_seconds(0)
    assert all(consume_first_start(read_manifest(Path("kits")).job_id, i) for i in range(3))
    workspace.set_gate(20)
    workers = [start_worker(workspace, index) for index in (1, 2)]
    wait_for_status(workspace, lambda status: status.term.required_workers == (0,))

    gradmesh.waive_workers("kits", [0])

    wait_for_status(workspace, lambda status: status.workers[1].round)
    workers.append(start_worker(workspace, 0))
    wait_for_status(workspace, lambda status: status.workers[0].state != "unreachable")
    workspace.set_gate(None)
    for worker in workers:
        workspace.finish(worker)
    assert workspace.read_metadata("state/0/model.safetensors")["missing_workers"] == "[]"


def test_a_bare_quorum_starts_and_restarts_without_the_absent_worker(workspace):
    provision_weight_job(workspace, 3, ENDLESS_ROUNDS, NETWORK)

    assert [train_briefly(workspace, [1, 2]) for _ in range(2)] == ["new", "intact"]


def test_lost_machines_do_not_start_the_job_again(workspace):
    provision_weight_job(workspace, 3, ENDLESS_ROUNDS, NETWORK)
    shutil.copytree("kits/worker-1", "unused-kit")
    train_briefly(workspace, [0, 1])
    published_round = read_progress(Path("state/0")).round
    for name in ("state/1", "kits/worker-1"):
        shutil.rmtree(name)
    shutil.move("unused-kit", "kits/worker-1")
    delete_counter(read_manifest(Path("kits")).job_id, 1)

    workers = [start_worker(workspace, index) for index in (1, 2)]

    wait_for_status(workspace, lambda status: status.term.required_workers == (0,))
    time.sleep(2 * START_SECONDS)
    assert not read_progress(Path("state/1")).round
    workers.append(start_worker(workspace, 0))
    status = wait_for_status(workspace, lambda status: status.workers[1].round is not None)
    assert status.workers[1].round >= published_round
    stop_workers(workspace, workers)


def test_a_worker_replaces_damaged_checkpoints_from_its_peers(workspace):
    provision_weight_job(workspace, 3, 1500)
    workspace.set_step_seconds(0)
    workers = [start_worker(workspace, index) for index in range(3)]
    wait_until(lambda: read_progress(Path("state/2")).round > 200)
    stop_workers(workspace, workers)
    for path in Path("state/2").glob("checkpoint-*"):
        path.write_bytes(path.read_bytes()[::-1])

    for worker in [start_worker(workspace, index) for index in range(3)]:
        workspace.finish(worker)

    assert "base of its log" in next(iter(read_event_messages(Path("state/2"), "lost_commits")))
    assert len({Path(f"state/{i}/model.safetensors").read_bytes() for i in range(3)}) == 1


def test_a_kit_that_can_start_on_another_machine_gets_no_marker(workspace):
    site = '[[sites]]\nname = "east"\nworkers = 2\naddresses = ["127.0.0.1:1", "east.invalid:1"]\n'
    gradmesh.provision_job(workspace.create_weight_job([2, 2], 20, site), Path("kits"))

    assert not any(consume_first_start(read_manifest(Path("kits")).job_id, i) for i in range(2))
