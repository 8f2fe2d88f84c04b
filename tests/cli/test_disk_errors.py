"""A disk error is reported with its file, and without a traceback."""

import errno
import fcntl
import io
import os
import sys
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest

import gradmesh
from gradmesh.client.run_directory import RunDirectory
from gradmesh.errors import GradmeshError, report_file_errors
from gradmesh.launcher import launcher, processes
from gradmesh.provisioning.kit import AMENDMENTS_FILE_NAME, Kit
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.files import sync_directory, write_atomically
from gradmesh.worker.event_log import EventLog, read_event_messages
from gradmesh.worker.kit_amendments import KitAmendmentWriter
from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import provision_weight_job


def raise_error(_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def test_a_failed_sync_names_the_file(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", raise_error)
    with pytest.raises(OSError) as error:
        write_atomically(tmp_path / "amendments.jsonl", b"")
    assert error.value.filename == str(tmp_path / "amendments.jsonl")


def test_the_event_log_prints_no_traceback_on_a_full_disk(tmp_path, capsys):
    event_log = EventLog(tmp_path, 0)
    with open("/dev/full", "wb") as full_device:
        os.dup2(full_device.fileno(), event_log._file.stream.fileno())
    event_log.write_event("start", "step 0")
    event_log.close()
    assert "Traceback" not in capsys.readouterr().err


def test_unreadable_amendments_do_not_end_a_running_worker(tmp_path):
    (tmp_path / AMENDMENTS_FILE_NAME).mkdir()
    event_log = EventLog(tmp_path, 0)
    writer = KitAmendmentWriter(Kit(0, None, None, b"", directory=tmp_path), event_log)
    writer.write_amendments((b"{}",))
    event_log.close()
    assert len(list(read_event_messages(tmp_path, "kit_outdated"))) == 1


def test_a_failed_write_of_the_amendments_is_repeated(tmp_path, monkeypatch):
    monkeypatch.setattr("gradmesh.worker.kit_amendments._RETRY_SECONDS", 0)
    (path := tmp_path / AMENDMENTS_FILE_NAME).mkdir()
    event_log = EventLog(tmp_path, 0)
    writer = KitAmendmentWriter(Kit(0, None, None, b"", directory=tmp_path), event_log)
    for _ in range(2):
        writer.write_amendments((b"{}",))
    path.rmdir()

    writer.write_amendments((b"{}",))

    event_log.close()
    assert path.read_bytes() == b"{}\n"
    assert len(list(read_event_messages(tmp_path, "kit_outdated"))) == 1


def test_a_worker_that_cannot_write_its_error_records_its_exit_code(tmp_path, monkeypatch):
    run = RunDirectory(tmp_path)
    run.process_table.clear_row(0)
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(processes, "_redirect_output", raise_error)
        patch.setattr(sys, "stderr", SimpleNamespace(write=raise_error))
        processes.run_local_worker(run, 0, None, None)
    assert run.process_table.rows[0]["exit_code"] == 1


@pytest.mark.parametrize("name", ["commits-0000000000.log", "events.jsonl", "shard-identity.json"])
def test_a_failed_read_names_the_file(workspace, name):
    provision_weight_job(workspace, 1, 20)
    Path("state/0").mkdir(parents=True)
    # Address 0 is not mapped, so open() succeeds and read() fails with EIO.
    Path("state/0", name).symlink_to("/proc/self/mem")

    message = workspace.finish(start_worker(workspace, 0), exit_code=1)

    assert f"state/0/{name}: Input/output error" in message


@pytest.mark.parametrize("function_name", ["pwritev", "fdatasync"])
def test_a_failed_commit_names_the_file(tmp_path, monkeypatch, function_name):
    with closing(DirectoryDisk(tmp_path)) as disk:
        monkeypatch.setattr(os, function_name, lambda *_: raise_error(None))
        with pytest.raises(OSError) as error:
            disk.write("commits-0000000000.log", 0, b"record")
            disk.sync("commits-0000000000.log")
    assert str(tmp_path / "commits-0000000000.log") in str(error.value)


def test_a_failed_directory_sync_names_the_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", raise_error)
    with pytest.raises(OSError) as error:
        sync_directory(tmp_path)
    assert error.value.filename == str(tmp_path)


@pytest.mark.parametrize(
    ("module", "function_name", "error_number"),
    [(os, "lockf", errno.ENOLCK), (fcntl, "fcntl", errno.EINVAL), (os, "fsync", errno.EINVAL)],
)
def test_an_unsupported_call_names_the_remedy(
    tmp_path, monkeypatch, module, function_name, error_number
):
    def refuse_call(*_):
        raise OSError(error_number, os.strerror(error_number))

    with monkeypatch.context() as patch:
        patch.setattr(module, function_name, refuse_call)
        with pytest.raises(GradmeshError, match="use a file system that"), report_file_errors():
            DirectoryDisk(tmp_path)
    DirectoryDisk(tmp_path).close()


def test_the_launcher_names_a_full_disk_that_has_kept_a_worker_from_writing(workspace, monkeypatch):
    workspace.create_weight_job([2])
    workspace.write_file("crash-0", "")
    monkeypatch.setattr(launcher, "MAX_CONSECUTIVE_FAILURES", 1)
    full_disk = SimpleNamespace(TemporaryFile=lambda **_: io.FileIO("/dev/full", "w"))
    monkeypatch.setattr(launcher, "tempfile", full_disk)
    with pytest.raises(GradmeshError, match="No space left on device; check the disk"):
        gradmesh.train_job("job.toml", "run")
