"""Workers that a command cannot reach, because they have no address or are still loading."""

import json
import shutil
from pathlib import Path

import gradmesh
from gradmesh.client.members import allow_member
from gradmesh.client.states import read_durable_state
from gradmesh.launcher.train import train_job
from gradmesh.worker.observer import Observer
from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import wait_for_status
from tests.worker.test_restored_amendments import resume_job, stop_workers, wait_for_progress
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS


def start_job_with_relay(workspace):
    """Only worker 0 accepts connections. The operator has a separate copy of the kits."""
    addresses = workspace.reserve_addresses(1)
    tables = (
        "[network]\noutbound_only = [1, 2, 3]\n"
        f'[[sites]]\nname = "east"\nworkers = 4\naddresses = {json.dumps(addresses)}\n'
    )
    gradmesh.provision_job(workspace.create_weight_job([2] * 4, ENDLESS_ROUNDS, tables), "kits")
    workspace.set_step_seconds(HOLD_SECONDS)
    shutil.copytree("kits", "operator")
    return resume_job(workspace, range(4)), addresses[0]


def test_workers_follow_the_successor_of_their_only_relay(workspace):
    workers, address = start_job_with_relay(workspace)
    stop_workers(workspace, workers[:1])
    workspace.run("members", "revoke", "operator", 0, exit_code=1)
    workspace.run("members", "add", "operator", "--address", address, exit_code=1)
    shutil.copytree("operator/worker-4", "kits/worker-4")
    shutil.move("shards/0.csv", "shards/4.csv")

    workers[0] = start_worker(workspace, 4)

    wait_for_progress(workspace)
    stop_workers(workspace, workers)


def test_the_audit_has_the_finding_of_a_worker_without_an_address(workspace):
    workers, _ = start_job_with_relay(workspace)
    stop_workers(workspace, workers[3:])
    shutil.rmtree("state/3")
    workers[3:] = resume_job(workspace, [3])

    assert [finding.worker for finding in gradmesh.audit_job("operator").findings] == [3]
    stop_workers(workspace, workers)


def test_a_change_reaches_workers_that_have_already_read_their_kits(workspace):
    def amend_run(_):
        allow_member(Path("run"), 0, 2)
        return Observer()

    job_path = workspace.create_weight_job([2], rounds=20)
    train_job(job_path, workspace.path / "run", create_observer=amend_run)

    assert len(read_durable_state(Path("run/workers/0")).hard_state.amendments) == 1


def test_a_removed_worker_that_can_dial_nobody_gives_its_rounds(workspace):
    first, *others = workspace.reserve_addresses(4)
    tables = (
        "[network]\nstart_timeout_seconds = 5\n"
        f'[[sites]]\nname = "a"\nworkers = 1\ndials = ["a"]\naddresses = ["{first}"]\n'
        f'[[sites]]\nname = "b"\nworkers = 3\naddresses = {json.dumps(others)}\n'
    )
    gradmesh.provision_job(workspace.create_weight_job([2] * 4, ENDLESS_ROUNDS, tables), "kits")
    workspace.set_step_seconds(HOLD_SECONDS)
    Path("operator").symlink_to("kits")
    workers = resume_job(workspace, range(4))
    stop_workers(workspace, workers[::3])
    workspace.run("members", "waive", "kits", 3, exit_code=1)
    workspace.run("members", "remove", "kits", 0, exit_code=1)
    status = wait_for_status(workspace, lambda status: status.term.required_workers == (0,))

    workspace.finish(start_worker(workspace, 0))

    wait_for_status(
        workspace, lambda later: (later.workers[1].round or 0) > status.workers[1].round + 5
    )
    stop_workers(workspace, workers[1:3])
