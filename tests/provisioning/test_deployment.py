"""Provisioned kits and `gradmesh worker` processes, as on separate machines."""

import json
import shutil
import signal
import stat
from functools import partial

import numpy as np
import pytest

from gradmesh.client.audit import audit_job
from gradmesh.client.members import add_member, remove_member
from gradmesh.client.states import read_durable_state
from gradmesh.errors import GradmeshError, InputError
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.provision import provision_job
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.worker.job_worker import run_worker
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN, wait_until


def create_site(workspace, worker_count, outbound_only=()):
    addresses = workspace.reserve_addresses(worker_count - len(outbound_only))
    return (
        f"[network]\noutbound_only = {list(outbound_only)}\n"
        f'[[sites]]\nname = "east"\nworkers = {worker_count}\naddresses = {json.dumps(addresses)}\n'
    )


def start_worker(workspace, index, data=None, options=()):
    data = data or f"shards/{index}.csv"
    arguments = ("--data", data, "--state-directory", f"state/{index}")
    return workspace.start("worker", f"kits/worker-{index}", *arguments, *options)


def wait_for_members(workspace, indexes):
    def has_members():
        try:
            workers = workspace.get_workers("kits")
        except GradmeshError:
            return False
        return [worker.index for worker in workers if worker.state == "training"] == indexes

    wait_until(has_members, f"the members {indexes}")


def test_a_job_runs_from_statistics_and_kits_alone(workspace):
    workspace.create_weight_job([2, 4, 6], rounds=800, tables=create_site(workspace, 3, [2]))
    for index in range(3):
        workspace.run(
            "statistics", "job.toml", f"shards/{index}.csv", "--output", f"s/{index}.json"
        )
    (workspace.path / "shards").rename(workspace.path / "private")
    workspace.run("provision", "job.toml", "--statistics", "s", "--output-directory", "kits")
    kits = workspace.path / "kits"
    for path in (kits / "authority-key.pem", *kits.rglob("private-key.pem")):
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
    authority_key = (kits / "authority-key.pem").read_bytes()
    assert not any(authority_key in path.read_bytes() for path in kits.glob("worker-*/*"))
    (kits / "authority-key.pem").unlink()
    assert "Check the address" in workspace.run("status", "kits", exit_code=1)

    workspace.set_step_seconds(2 * HOLD_SECONDS)
    workers = [start_worker(workspace, index, f"private/{index}.csv") for index in range(3)]
    wait_for_members(workspace, [0, 1, 2])
    assert workspace.run_json("audit", "kits/worker-2", "--wait-seconds", 120)["passed"]
    status = workspace.run_json("status", "kits/worker-1")
    assert [(w["index"], w["pid"]) for w in status["workers"]] == [(0, None), (1, None), (2, None)]
    duplicate = start_worker(workspace, 0, "private/0.csv")
    assert "in use by a running worker" in workspace.finish(duplicate, exit_code=2)

    workspace.run("stop", "state/0")
    workspace.finish(workers[0])
    workspace.run("export", "state/0", "--output", "partial.safetensors")
    stopped_round = int(workspace.read_metadata("partial.safetensors")["round"])
    assert stopped_round >= status["workers"][0]["round"]
    workers[0] = start_worker(workspace, 0, "private/0.csv")
    wait_for_members(workspace, [0, 1, 2])
    workspace.set_step_seconds(0)
    for index, worker in enumerate(workers):
        assert "model.safetensors" in workspace.finish(worker)
        weights = workspace.read_weights(f"state/{index}/model.safetensors")
        np.testing.assert_allclose(weights, 1 / 3, rtol=0.02)


def test_members_change_while_a_deployed_job_runs(workspace):
    site = create_site(workspace, 4)
    job_path = workspace.create_weight_job([2] * 4, ENDLESS_ROUNDS, site, column_count=5)
    provision_job(job_path, workspace.path / "kits")
    workspace.set_step_seconds(HOLD_SECONDS / 2)
    workers = [start_worker(workspace, index) for index in range(4)]
    wait_for_members(workspace, [0, 1, 2, 3])

    workspace.run("members", "add", "kits", "--address", *workspace.reserve_addresses(1))
    states = [read_durable_state(workspace.path / f"state/{index}") for index in range(4)]
    assert any(len(state.hard_state.amendments) == 1 for state in states)
    workspace.write_unit_shard("shards/4.csv", 4, 5)
    workers.append(start_worker(workspace, 4))
    wait_for_members(workspace, [0, 1, 2, 3, 4])

    workspace.run("members", "remove", "kits", 0)
    workspace.finish(workers[0])
    workspace.run("members", "revoke", "kits", 1)
    wait_for_members(workspace, [2, 3, 4])
    wait_until(
        lambda: (
            "revoked" in (workspace.path / "state/1/events.jsonl").read_text()
            or workers[1].poll() == 0
        )
    )
    workers[1].terminate()
    workspace.finish(workers[1])

    def is_revocation_everywhere():
        states = [read_durable_state(workspace.path / f"state/{index}") for index in (2, 3, 4)]
        return all(len(state.hard_state.amendments) == 3 for state in states)

    wait_until(is_revocation_everywhere)
    assert "revoked" in workspace.run("status", "kits/worker-1", exit_code=1)
    # A kit from before the changes reports the current members.
    assert [worker.index for worker in workspace.get_workers("kits/worker-2")] == [2, 3, 4]

    def get_settled_audit():
        """In a job of this length, the added worker needs many more rounds for its weight."""
        audit = audit_job(workspace.path / "kits", 0)
        return 4 in audit.added_workers and set(audit.missing_workers) <= {4} and audit

    audit = wait_until(get_settled_audit)
    assert not (audit.relative_error or audit.violations or audit.altered_sums)
    for worker in workers[2:]:
        worker.send_signal(signal.SIGINT)
        workspace.finish(worker)

    workspace.set_step_seconds(10 * HOLD_SECONDS)
    workers = [start_worker(workspace, index) for index in (2, 3, 4)]
    wait_for_members(workspace, [2, 3, 4])
    last_round = max(worker.round or 0 for worker in workspace.get_workers("kits")) + 600
    workspace.run("set", "kits", f"training.rounds={last_round}")
    workspace.set_step_seconds(0)
    for worker in workers:
        workspace.finish(worker)
    for index in (2, 3, 4):
        assert workspace.read_metadata(f"state/{index}/model.safetensors")["audit"] == "passed"


def test_members_change_the_objective_of_a_local_run(workspace):
    workspace.create_weight_job([20] * 4, rounds=600, data='weighting = "rows"', column_count=5)
    workspace.set_step_seconds(2 * HOLD_SECONDS)
    launcher = workspace.start(*TRAIN, "--json")
    workspace.wait_for_round(5)
    workspace.write_unit_shard("shards/4.csv", 4, 5, row_count=40)
    workspace.run("members", "add", "run", "--data", "shards/4.csv")
    workspace.run("members", "revoke", "run", 0)
    assert [worker.index for worker in workspace.wait_for_round(10)] == [1, 2, 3, 4]
    workspace.set_step_seconds(0)

    assert json.loads(workspace.finish(launcher))["audit"]["passed"]
    np.testing.assert_allclose(workspace.read_weights(), [0, 0.2, 0.2, 0.2, 0.4], atol=0.004)
    assert workspace.run_json(*TRAIN)["missing_workers"] == []


@pytest.fixture
def kits(workspace):
    workspace.create_fraud_job(1, rounds=50, tables=create_site(workspace, 1))
    provision_job(workspace.path / "job.toml", workspace.path / "kits")
    return workspace.path / "kits"


def run_only_worker(workspace, kits, data="shards/shard-0.parquet"):
    return run_worker(load_kit(kits / "worker-0"), workspace.path / data, workspace.path / "state")


def test_a_worker_refuses_a_foreign_state_directory_and_a_foreign_shard(workspace, kits):
    workspace.write_file("other.csv", "label,size\n1,2\n")
    with pytest.raises(InputError, match=r"other\.csv has none of the files"):
        run_only_worker(workspace, kits, "other.csv")
    paths = (workspace.path / "other.csv", workspace.path / "state")
    with pytest.raises(InputError, match=r"other\.csv.*column"):
        run_worker(load_kit(kits / "worker-0"), *paths, accept_new_data=True)
    assert not (workspace.path / "state/shard-identity.json").exists()
    assert run_only_worker(workspace, kits).is_finished
    provision_job(workspace.path / "job.toml", workspace.path / "other-kits")
    with pytest.raises(InputError, match="belongs to job"):
        run_only_worker(workspace, workspace.path / "other-kits")
    with pytest.raises(InputError, match="operator's kit"):
        run_worker(load_kit(kits), workspace.path / "shards", workspace.path / "state")


def test_a_failed_sync_stops_the_worker_before_it_publishes(workspace, kits, monkeypatch):
    sync, calls = DirectoryDisk.sync, []

    def fail_tenth_sync(disk, name):
        calls.append(name)
        if len(calls) == 10:
            raise OSError(5, "Input/output error")
        sync(disk, name)

    monkeypatch.setattr(DirectoryDisk, "sync", fail_tenth_sync)
    with pytest.raises(GradmeshError, match="cannot write or sync its log: Input/output error"):
        run_only_worker(workspace, kits)
    assert len(calls) == 10
    assert run_only_worker(workspace, kits).is_finished


def test_an_edited_manifest_or_a_foreign_amendment_is_refused(workspace, kits):
    other_kits = workspace.path / "other-kits"
    provision_job(workspace.path / "job.toml", other_kits)
    add_member(other_kits)
    shutil.copy(other_kits / "amendments.jsonl", kits)
    with pytest.raises(InputError, match="signature of the amendment"):
        load_kit(kits)
    path = kits / "worker-0/manifest.json"
    path.write_text(path.read_text().replace('"rounds":50', '"rounds":60'))
    with pytest.raises(InputError, match="signature of the manifest"):
        load_kit(path.parent)


def test_an_invalid_membership_change_signs_nothing(workspace, kits):
    add_member(kits)
    changes = {
        "did you mean 'east'": partial(add_member, kits, site="eats"),
        "--address": partial(add_member, kits, address="no-port"),
        "no worker 7": partial(remove_member, kits, 7),
        "authority-key.pem is missing": partial(remove_member, kits / "worker-0", 1),
    }
    add_member(kits)
    changes["cannot remove worker 0.*no dial path"] = partial(remove_member, kits, 0)
    for expected, change in changes.items():
        with pytest.raises(InputError, match=expected):
            change()
    assert load_kit(kits).create_membership().version == 2
    assert "gradmesh members deliver" in workspace.run("members", "remove", "kits", 1, exit_code=1)
