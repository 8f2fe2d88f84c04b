"""Histories in files, and the command that checks them."""

import shutil
import signal
import subprocess
import sys
from functools import partial

import pytest

from gradmesh.errors import InputError
from gradmesh.simulation.faults import DiskLoss, Kill
from gradmesh.verification.gossip_history import FileRecorder, History, check_history
from gradmesh.verification.gossip_history.events import RoundPublished, Start
from gradmesh.verification.gossip_history.files import read_histories
from tests.gossip.history.scenarios import create_simulator, run_job

FAULTS = (Kill(workers=(0,), start=0.3, end=0.4), DiskLoss(workers=(1,), start=0.5))


@pytest.fixture(scope="module")
def history_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("history")
    run_job(create_simulator(partial(FileRecorder, directory), *FAULTS))
    return directory


def read_events(*directories):
    return {index: list(events) for index, events in read_histories(directories).items()}


def run_command(*arguments):
    command = [sys.executable, "-m", "gradmesh.verification.gossip_history", *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def test_files_hold_the_same_events_as_memory(history_directory):
    history = History()
    run_job(create_simulator(history.create_observer, *FAULTS))
    assert read_events(history_directory) == history.events


def test_worker_may_move_to_another_directory(history_directory, tmp_path):
    first, second = shutil.copytree(history_directory, tmp_path / "first"), tmp_path / "second"
    second.mkdir()
    (first / "1-000001.history").rename(second / "1-000000.history")
    assert read_events(first, second) == read_events(history_directory)


def test_torn_tail_leaves_a_prefix(history_directory, tmp_path):
    events = read_events(history_directory)[2]
    content = (history_directory / "2-000000.history").read_bytes()
    for length in range(600):
        (tmp_path / "2-000000.history").write_bytes(content[:length])
        prefix = read_events(tmp_path)[2]
        assert prefix == events[: len(prefix)]
    assert len(prefix) > 10


def test_last_event_survives_sigkill(tmp_path):
    script = (
        "import os, sys; from gradmesh.verification.gossip_history import FileRecorder;"
        "recorder = FileRecorder(sys.argv[1], 7); recorder.observe_start([]);"
        "recorder.observe_status(3); os.kill(os.getpid(), 9)"
    )
    assert subprocess.run([sys.executable, "-c", script, tmp_path]).returncode == -signal.SIGKILL
    assert read_events(tmp_path) == {7: [Start(None), RoundPublished(3)]}


@pytest.mark.parametrize("content", [b"another format", b"gradmesh history 1\nnot zlib"])
def test_unreadable_file_is_named(tmp_path, content):
    (tmp_path / "0-000000.history").write_bytes(content)
    with pytest.raises(InputError, match=r"0-000000\.history"):
        check_history([tmp_path])


def test_command_exit_codes(history_directory, tmp_path):
    passed = run_command(history_directory, "--damaged-disk", "1", "--expect-delivery")
    assert (passed.returncode, passed.stdout.splitlines()[-1]) == (0, "violations: 0")
    failed = run_command(history_directory)
    assert failed.returncode == 1
    assert "worker 1 restarted without its synced record" in failed.stdout
    refused = run_command(tmp_path)
    assert refused.returncode == 2
    assert str(tmp_path) in refused.stderr
