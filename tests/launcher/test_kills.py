"""SIGKILL of workers, of the launcher and of everything, followed by the same command."""

import json
import os
import random
import shutil
import signal
import socket
import time

import numpy as np
import pytest

from gradmesh.client.audit import audit_job
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_durable_state
from gradmesh.client.stop import send_signal
from gradmesh.launcher import run_setup
from gradmesh.provisioning import kit
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN, wait_until


class RoundWatcher:
    """Fails if a round falls."""

    def __init__(self, workspace):
        self._workspace = workspace
        self.rounds = {}

    def check_workers(self):
        workers = self._workspace.get_workers()
        for worker in workers:
            assert worker.round >= self.rounds.get(worker.index, 0)
            self.rounds[worker.index] = worker.round
        return workers

    def wait_for_round(self, round_number):
        wait_until(lambda: self.check_workers() and min(self.rounds.values()) >= round_number)


def check_offline_audit(workspace):
    """The sums are exact, and only a worker that some logged step lacks may be missing."""
    states = (read_durable_state(path) for path in (workspace.path / "run/workers").iterdir())
    head = max((state.head for state in states), key=lambda head: head.entry.index)
    absent = set(np.flatnonzero(head.ledger.workers["missed_count"]).tolist())
    exit_code = 3 if audit_job(workspace.path / "run").underweighted_workers else 0
    audit = workspace.run_json("audit", "run", exit_code=exit_code)
    assert (audit["mode"], audit["relative_error"], audit["altered_sums"]) == ("offline", 0, [])
    assert audit["missing_workers"] == audit["underweighted_workers"]
    assert absent.issuperset(audit["missing_workers"])


@pytest.mark.parametrize("seed", range(3))
def test_random_kills_end_with_an_exact_audit_and_no_round_going_back(workspace, seed):
    rng, watcher = random.Random(seed), RoundWatcher(workspace)
    tables = "[network]\noutbound_only = [4]\n"
    workspace.create_weight_job([2] * 5, rounds=500, tables=tables)
    workspace.set_step_seconds(0.001)
    launcher = workspace.start(*TRAIN, "--json")
    victims = rng.sample(["worker", "worker", "launcher", "everything", "everything"], 5)
    # The last kill is at the final version.
    for victim, round_number in zip(
        victims, [*sorted(rng.sample(range(1, 460), 4)), 500], strict=True
    ):
        watcher.wait_for_round(round_number)
        pids = [worker.pid for worker in watcher.check_workers() if worker.pid]
        time.sleep(rng.uniform(0, 0.05))
        if victim == "worker":
            for pid in rng.sample(pids, min(len(pids), 2)):
                send_signal(pid, signal.SIGKILL)
            continue
        launcher.kill()
        launcher.wait()
        if victim == "everything":
            workspace.kill_everything()
            check_offline_audit(workspace)
        watcher.check_workers()
        launcher = workspace.start(*TRAIN, "--json")
    report = json.loads(workspace.finish(launcher))

    assert (report["audit"]["verdict"], report["audit"]["relative_error"]) == ("passed", 0)
    assert {(w.state, w.round) for w in watcher.check_workers()} == {
        ("finished", 500 + report["extension_rounds"])
    }
    np.testing.assert_allclose(workspace.read_weights(), 1 / 5, rtol=0.002)


def test_workers_outlive_the_launcher_and_the_next_one_adopts_them(workspace):
    workspace.create_weight_job([2] * 4, rounds=ENDLESS_ROUNDS)
    workspace.set_step_seconds(HOLD_SECONDS / 10)
    launcher = workspace.start(*TRAIN)
    before = workspace.wait_for_round(10)
    assert "in use by another `gradmesh train`" in workspace.run(*TRAIN, exit_code=2)
    launcher.kill()
    workspace.wait_for_round(workspace.get_workers()[0].round + 50)
    send_signal(before[3].pid, signal.SIGKILL)
    wait_until(lambda: workspace.get_workers()[3].state == "stopped")

    audit = workspace.run_json("audit", "run", "--wait-seconds", 0, exit_code=3)
    assert (audit["mode"], audit["passed"]) == ("online", False)
    assert 3 in audit["missing_workers"]

    launcher = workspace.start(*TRAIN)
    after = workspace.wait_for_round(workspace.get_workers()[0].round + 50)
    assert [w.pid for w in after[:3]] == [w.pid for w in before[:3]]
    workspace.run("stop", "run")
    assert "adopted 3 running workers" in workspace.finish(launcher, exit_code=1)


def test_status_never_goes_back_when_every_other_source_is_lost(workspace):
    workspace.create_weight_job([2] * 3, rounds=ENDLESS_ROUNDS)
    workspace.start(*TRAIN)
    workspace.wait_for_round(30)
    workspace.kill_everything()
    shutil.rmtree(workspace.path / "run/workers/1")
    (workspace.path / "run/processes-3.table").unlink()

    worker = workspace.run_json("status", "run")["workers"][1]
    assert (worker["state"], worker["pid"]) == ("stopped", None)
    assert worker["round"] is None
    assert workspace.run_json("audit", "run", exit_code=3)["missing_workers"] == [1]


def test_a_resumed_run_does_not_need_its_previous_ports(workspace):
    workspace.create_weight_job([2] * 3, rounds=ENDLESS_ROUNDS)
    workspace.start(*TRAIN)
    workspace.wait_for_round(10)
    port = int(RunDirectory(workspace.path / "run").process_table.rows["port"][0])
    with socket.socket() as other_program:
        other_program.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        workspace.kill_everything()
        other_program.bind(("127.0.0.1", port))
        other_program.listen()
        other_program.setblocking(False)
        launcher = workspace.start(*TRAIN)
        workspace.wait_for_round(workspace.get_workers()[0].round + 50)
        launcher.terminate()
        workspace.finish(launcher, exit_code=1)
        with pytest.raises(BlockingIOError):
            other_program.accept()


class Interruption(BaseException):
    pass


def test_the_set_up_resumes_after_an_interruption_at_any_write(workspace, monkeypatch):
    job_path = workspace.create_fraud_job(worker_count=2, rounds=20)
    remaining_writes = [0]

    def open_until_interrupted(path, flags, *arguments, **keywords):
        remaining_writes[0] -= bool(flags & os.O_EXCL)
        if remaining_writes[0] < 0:
            raise Interruption
        return open_file(path, flags, *arguments, **keywords)

    open_file = os.open
    monkeypatch.setattr(os, "open", open_until_interrupted)
    # The record, the authority's key, and four files in each of three kits.
    for write_count in range(14):
        run = RunDirectory(workspace.path / f"run-{write_count}")
        remaining_writes[0] = write_count
        with pytest.raises(Interruption), run_setup.open_run(job_path, run):
            pass
        remaining_writes[0] = 100
        with run_setup.open_run(job_path, run):
            directories = [run.kits_directory, *run.kits_directory.glob("worker-*")]
            kits = [kit.load_kit(directory) for directory in directories]
        assert (len(kits), remaining_writes[0]) == (3, 100 - 14)
        assert len({(k.credentials.authority_pem, k.signed_manifest) for k in kits}) == 1


@pytest.mark.parametrize("name", ["lock", "kits/worker-0", "workers"])
def test_sigkill_during_the_set_up_is_resumable(workspace, name):
    workspace.create_fraud_job(rounds=50)
    launcher = workspace.start(*TRAIN)
    while launcher.poll() is None and not (workspace.path / "run" / name).exists():
        time.sleep(0.0005)
    launcher.kill()
    launcher.wait()
    assert workspace.run_json(*TRAIN)["audit"]["passed"]
