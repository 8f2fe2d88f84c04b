"""What an operator does to a deployed job: check, renew, upgrade, allow and stop."""

import asyncio
import re
import shutil
import socket
import stat
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest

from gradmesh.client import members, queries
from gradmesh.client.cluster import open_cluster
from gradmesh.client.kit_check import check_kit
from gradmesh.client.members import allow_member, renew_certificates
from gradmesh.client.queries import query_all_workers
from gradmesh.client.states import read_durable_state
from gradmesh.errors import InputError
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.provision import provision_job
from gradmesh.transport.certificates import certify_key
from gradmesh.worker.query_handler import Query
from tests.provisioning.test_deployment import create_site, start_worker, wait_for_members
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, wait_until


def provision_kits(workspace, worker_count=2, rounds=ENDLESS_ROUNDS, outbound_only=()):
    site = create_site(workspace, worker_count, outbound_only)
    job_path = workspace.create_weight_job([2] * worker_count, rounds, site)
    provision_job(job_path, workspace.path / "kits")
    workspace.set_step_seconds(HOLD_SECONDS)
    return workspace.path / "kits"


def start_workers(workspace, worker_count):
    workers = [start_worker(workspace, index) for index in range(worker_count)]
    wait_for_members(workspace, list(range(worker_count)))
    return workers


def wait_for_event(workspace, index, event, count=1):
    path = workspace.path / f"state/{index}/events.jsonl"
    wait_until(lambda: path.read_text().count(f'"event":"{event}"') >= count, event)


def test_a_readable_private_key_is_made_private_or_refused(workspace, monkeypatch, caplog):
    kits = provision_kits(workspace)
    paths = [kits / "authority-key.pem", kits / "private-key.pem"]
    for path in paths:
        path.chmod(0o644)
    renew_certificates(kits)
    assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o600, 0o600]
    assert "had mode 0644" in caplog.text

    def refuse_change(path, mode):
        raise OSError(30, "Read-only file system")

    paths[1].chmod(0o640)
    monkeypatch.setattr(Path, "chmod", refuse_change)
    with pytest.raises(InputError, match=r"private-key\.pem has mode 0640"):
        load_kit(kits)


def test_running_workers_load_renewed_certificates(workspace):
    kits = provision_kits(workspace)
    renew_certificates(kits, timedelta(days=5))
    workers = start_workers(workspace, 2)
    wait_for_event(workspace, 0, "certificate_expiring")

    shutil.copy(kits / "worker-1/certificate.pem", kits / "worker-0")
    wait_for_event(workspace, 0, "certificate_refused")
    assert check_kit(kits).failures == []

    workspace.run("members", "renew", "kits", "--days", 100)
    for index in range(2):
        wait_for_event(workspace, index, "certificate_renewed")
    for answer in check_kit(kits / "worker-1").answers:
        assert answer.certificate_expiry_time > datetime.now(UTC) + timedelta(days=99)
    assert "2 of the 2 workers" in workspace.run("check", "kits")
    assert "stopped 2" in workspace.run("stop", "kits")
    for worker in workers:
        workspace.finish(worker)


def test_an_expired_certificate_is_explained_and_renewable(workspace, monkeypatch):
    kits = provision_kits(workspace)
    with monkeypatch.context() as patch:
        patch.setattr(members, "certify_key", lambda *a: certify_key(*a[:3], timedelta(hours=-1)))
        renew_certificates(kits)
    messages = [
        workspace.run("check", "kits/worker-0", exit_code=1),
        workspace.finish(start_worker(workspace, 0), exit_code=1),
    ]
    for message in messages:
        assert "'worker 0' expired at" in message and "gradmesh members renew" in message
    renew_certificates(kits)
    assert check_kit(kits / "worker-0").expiry_time > datetime.now(UTC)


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (socket.gaierror(socket.EAI_NONAME, "Name or service not known"), "does not resolve"),
        (ConnectionRefusedError(), "nothing listens on that port"),
        (OSError(113, "No route to host"), "No route to host.*firewall rejects"),
        (None, "the port is blocked.*Open TCP port"),
    ],
    ids=["name", "closed", "rejected", "dropped"],
)
def test_check_names_the_cause_of_each_failed_connection(workspace, monkeypatch, error, expected):
    async def fail_to_connect(*_):
        if error is None:
            await asyncio.Event().wait()
        raise error

    kits = provision_kits(workspace)
    monkeypatch.setattr(asyncio.BaseEventLoop, "create_connection", fail_to_connect)
    monkeypatch.setattr(queries, "_TIMEOUT_SECONDS", 0.05)
    (failure,) = check_kit(kits / "worker-0").failures
    assert re.search(f"^Worker 1 at 127.0.0.1:.*{expected}", failure)


def test_workers_restart_one_at_a_time(workspace):
    provision_kits(workspace, 3, rounds=600)
    workspace.set_step_seconds(5 * HOLD_SECONDS)
    workers = start_workers(workspace, 3)
    for index in range(3):
        workspace.run("stop", f"kits/worker-{index}")
        workspace.finish(workers[index])
        other = (index + 1) % 3
        expected_round = workspace.get_workers("kits")[other].round + 5
        wait_until(lambda i=other, r=expected_round: workspace.get_workers("kits")[i].round > r)
        workers[index] = start_worker(workspace, index)
        wait_for_members(workspace, [0, 1, 2])
    workspace.set_step_seconds(0)
    for worker in workers:
        workspace.finish(worker)
    np.testing.assert_allclose(
        workspace.read_weights("state/0/model.safetensors"), 1 / 3, rtol=0.02
    )


def test_only_the_operator_stops_other_workers(workspace):
    kits = provision_kits(workspace, 3, outbound_only=[2])
    workers = start_workers(workspace, 3)
    cluster = open_cluster(kits / "worker-2")
    result = query_all_workers(cluster.kit, cluster.get_addresses(), Query(is_stop_request=True))
    assert len(result.answers) == 2
    assert '"event":"stop"' not in (workspace.path / "state/0/events.jsonl").read_text()

    message = workspace.run("stop", "kits", exit_code=1)
    assert "stopped 2 of 3" in message and "[2] accept no connection" in message
    workspace.run("stop", "state/2")
    for worker in workers:
        workspace.finish(worker)


def test_an_allowance_reaches_every_worker_and_can_be_lowered(workspace):
    kits = provision_kits(workspace, 2, outbound_only=[1])
    workers = start_workers(workspace, 2)
    workspace.run("members", "allow", "kits", 1, 4)
    wait_until(lambda: read_durable_state(workspace.path / "state/1").hard_state.amendments)
    assert [worker.index for worker in workspace.get_workers("kits")] == [0, 1]
    for worker in workers:
        worker.terminate()
        workspace.finish(worker)

    allow_member(kits, 1, 4)
    allow_member(kits, 1, 2)
    for index, allowance in ((1, float("nan")), (0, 0.5), (7, 2.0)):
        with pytest.raises(InputError, match=f"worker {index} is"):
            allow_member(kits, index, allowance)
    membership = load_kit(kits).create_membership()
    assert (membership.version, membership.allowances) == (2, {1: 2.0})


def test_the_only_worker_with_an_address_needs_a_successor(workspace):
    with pytest.raises(InputError, match="no other member has an address"):
        members.remove_member(provision_kits(workspace, 2, outbound_only=[1]), 0)
