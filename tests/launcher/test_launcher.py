"""Stopping, resuming and failing of local runs."""

import json
import os
import pty
import re
import shutil
import signal
import time
from contextlib import suppress

import pytest

import gradmesh
from gradmesh.client.states import read_progress
from gradmesh.launcher.launcher import LaunchListener
from gradmesh.launcher.train import train_job
from gradmesh.worker.observer import Observer
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN, wait_until


def test_ctrl_c_stops_every_worker_and_the_same_command_resumes(workspace):
    workspace.create_weight_job([2] * 3, rounds=600)
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    launcher = workspace.start(*TRAIN, start_new_session=True)
    workspace.wait_for_round(2)
    os.killpg(launcher.pid, signal.SIGINT)

    assert "the same command resumes" in workspace.finish(launcher, exit_code=1)
    assert {(worker.state, worker.pid) for worker in workspace.get_workers()} == {("stopped", None)}
    lines = (workspace.path / "run/workers/0/events.jsonl").read_text().splitlines()
    assert json.loads(lines[-1])["event"] == "exit"
    assert not (workspace.path / "run/model.safetensors").exists()
    workspace.set_step_seconds(0)
    assert workspace.run_json(*TRAIN)["missing_workers"] == []


def test_a_running_job_answers_status_audit_and_export(workspace):
    workspace.create_fraud_job(rounds=ENDLESS_ROUNDS)
    launcher = workspace.start(*TRAIN)
    workers = workspace.wait_for_round(60)

    audit = workspace.run_json("audit", "run", "--wait-seconds", 120)
    assert (audit["mode"], audit["passed"], audit["relative_error"]) == ("online", True, 0)
    workspace.run("export", "run", "--worker", 2, "--output", "partial.safetensors")
    metadata = workspace.read_metadata("partial.safetensors")
    assert (metadata["is_final"], int(metadata["round"]) >= 60) == ("false", True)
    assert 0 < int(metadata["position"]) <= int(metadata["round"])

    os.kill(workers[1].pid, signal.SIGSTOP)
    wait_until(lambda: workspace.get_workers()[1].state == "unreachable")
    wait_until(lambda: workspace.get_workers()[1].applied_weight < 0.5)
    assert "stopped 4 running workers" in workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)
    report = gradmesh.audit_job("run")
    assert (report.mode, report.relative_error, report.violations) == ("offline", 0, ())
    assert 1 in report.missing_workers
    assert report.verdict == "incomplete" == gradmesh.export_model("run", "end.safetensors").audit


def test_export_names_a_worker_that_was_removed_from_a_stopped_run(workspace):
    workspace.create_weight_job([2] * 3, rounds=ENDLESS_ROUNDS)
    workspace.set_step_seconds(HOLD_SECONDS)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(5)
    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)

    gradmesh.remove_member(workspace.path / "run", 2)

    exported = gradmesh.export_model(workspace.path / "run", workspace.path / "model.safetensors")
    assert exported.removed_workers == {2: exported.round}


def stop_run_at_round(workspace, round_number):
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(round_number)
    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)


@pytest.mark.parametrize("action", ["remove", "revoke"])
def test_a_run_resumes_after_a_removal_without_a_waiver(workspace, monkeypatch, action):
    workspace.create_weight_job([2] * 3, rounds=600)
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    stop_run_at_round(workspace, 3)
    monkeypatch.setattr("gradmesh.client.members.plan_removal", lambda *_, **__: ())
    gradmesh.remove_member(workspace.path / "run", 2, action)
    workspace.set_step_seconds(0)

    assert workspace.run_json(*TRAIN)["missing_workers"] == []
    assert workspace.read_weights()[:3] == pytest.approx([0.5, 0.5, 0], abs=0.01)


def test_the_launcher_waives_no_rounds_that_only_a_former_member_has(workspace):
    workspace.create_weight_job([2] * 2, rounds=ENDLESS_ROUNDS)
    workspace.set_step_seconds(HOLD_SECONDS)
    state_directory = workspace.path / "run/workers/0"
    stop_run_at_round(workspace, 3)
    shutil.copytree(state_directory, "backup")
    stop_run_at_round(workspace, read_progress(state_directory).position + 10)
    shutil.rmtree(state_directory)
    shutil.move("backup", state_directory)
    gradmesh.remove_member(workspace.path / "run", 1, "revoke")

    launcher = workspace.start(*TRAIN)
    wait_until(lambda: "waiting for workers 1" in workspace.run("status", "run"))

    assert "gradmesh members waive" in workspace.run("status", "run")
    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)


def test_workers_answer_during_a_long_round(workspace):
    workspace.create_weight_job([2] * 2)
    workspace.set_step_seconds(3600)
    workspace.start(*TRAIN)
    wait_until(workspace.get_workers)
    # Only a worker's answer has a term.
    wait_until(lambda: "waiting for gradients" in workspace.run("status", "run"))
    status = workspace.run_json("status", "run")
    assert status["audit"] == "incomplete"
    assert [worker["round"] for worker in status["workers"]] == [0, 0]
    workspace.kill_everything()


@pytest.mark.parametrize(
    ("trigger", "expected", "start_count", "exit_code"),
    [
        ("crash-1", "10 times without completing a round", 10, 1),
        ("diverge-1", "learning_rate", 1, 4),
    ],
)
def test_a_worker_that_cannot_train_fails_the_run(
    workspace, trigger, expected, start_count, exit_code
):
    workspace.create_weight_job([2] * 3, rounds=ENDLESS_ROUNDS)
    workspace.set_step_seconds(HOLD_SECONDS)
    workspace.write_file(trigger, "")

    message = workspace.run(*TRAIN, exit_code=exit_code).partition("error: ")[2]

    assert message.startswith("worker 1") and expected in message
    events = (workspace.path / "run/workers/1/events.jsonl").read_text()
    assert events.count('"event":"start"') == start_count


def test_a_finished_run_is_only_reported_and_a_changed_one_is_refused(workspace):
    job_path = workspace.create_fraud_job(worker_count=2, rounds=40)
    report = workspace.run_json(*TRAIN)
    log_path = workspace.path / "run/workers/0/events.jsonl"
    events, job = log_path.read_text(), job_path.read_text()
    shard = workspace.path / "shards/shard-0.parquet"
    shard.touch()
    assert workspace.run_json(*TRAIN) == report
    assert log_path.read_text() == events

    job_path.write_text(job.replace("rounds = 40", "rounds = 50"))
    assert "training.rounds was 40 and is now 50" in workspace.run(*TRAIN, exit_code=2)
    job_path.write_text(job)
    shard.rename(shard.with_name("shard-2.parquet"))
    shard.with_name("shard-1.parquet").write_bytes(b"other rows")
    message = workspace.run(*TRAIN, exit_code=2)
    for difference in ("0.parquet was removed", "2.parquet was added", "1.parquet changed"):
        assert difference in message


def test_a_hard_link_to_a_known_file_does_not_prevent_a_resume(workspace):
    job_path = workspace.create_fraud_job(worker_count=1, rounds=20)
    (directory := workspace.path / "shards/0").mkdir()
    path = (workspace.path / "shards/shard-0.parquet").rename(directory / "day-1.parquet")
    job_path.write_text(re.sub(r"(?m)^shards = .*", 'shards = "shards/*"', job_path.read_text()))
    report = workspace.run_json(*TRAIN)
    (directory / "current.parquet").hardlink_to(path)
    assert workspace.run_json(*TRAIN) == report


def test_files_of_other_programs_in_the_output_directory_survive(workspace):
    workspace.create_fraud_job(worker_count=1, rounds=20)
    other_path = workspace.write_file("run/kits/notes.txt", "not a kit")
    assert "choose another output directory" in workspace.run(*TRAIN, exit_code=2)
    other_path = other_path.rename(workspace.path / "run/notes.txt")
    (workspace.path / "run/kits").rmdir()
    assert workspace.run_json(*TRAIN)["audit"]["passed"]
    assert other_path.read_text() == "not a kit"


def test_a_terminal_gets_a_progress_bar(workspace, monkeypatch):
    monkeypatch.setenv("TERM", "xterm")
    monkeypatch.setenv("COLUMNS", "120")
    workspace.create_fraud_job(worker_count=2, rounds=40)
    controller, terminal = pty.openpty()
    launcher = workspace.start(*TRAIN, stderr=terminal)
    os.close(terminal)
    screen = b""
    with open(controller, "rb", buffering=0) as stream, suppress(OSError):
        while data := stream.read(4096):
            screen += data
    assert "audit: passed" in workspace.finish(launcher)
    assert b"\x1b[" in screen and b"round 40/40" in screen


def test_no_worker_trains_before_the_last_has_loaded(workspace):
    tables = "[network]\nliveness_timeout_seconds = 1.0\nstart_timeout_seconds = 1.0"
    job_path = workspace.create_weight_job([2] * 3, rounds=100, tables=tables)
    loaded_path, early_path = workspace.path / "loaded", workspace.path / "early"

    class SlowLoader(Observer):
        def __init__(self, index):
            if index == 2:
                time.sleep(2.5)
                loaded_path.touch()

        def observe_send(self, peer, payload):
            if not loaded_path.exists():
                early_path.touch()

    report = train_job(job_path, workspace.path / "run", create_observer=SlowLoader)
    assert report.missing_workers == ()
    assert not early_path.exists()


def test_a_worker_that_is_suspended_while_it_loads_holds_no_other(workspace):
    tables = "[network]\nliveness_timeout_seconds = 1.0\nstart_timeout_seconds = 1.0"
    job_path = workspace.create_weight_job([2] * 5, rounds=100, tables=tables)
    rounds_while_suspended = []

    def suspend_last_worker(index):
        if index == 4:
            os.kill(os.getpid(), signal.SIGSTOP)
        return Observer()

    class Resumer(LaunchListener):
        def show_progress(self, progress):
            if progress.round >= 5 and not rounds_while_suspended:
                workers = workspace.get_workers()
                rounds_while_suspended.extend(worker.round for worker in workers)
                os.kill(workers[4].pid, signal.SIGCONT)

    workspace.set_step_seconds(HOLD_SECONDS)
    train_job(
        job_path, workspace.path / "run", listener=Resumer(), create_observer=suspend_last_worker
    )
    assert max(rounds_while_suspended[:4]) >= 5 and rounds_while_suspended[4] == 0
