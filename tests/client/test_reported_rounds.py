"""The record that keeps the rounds of `status` from falling."""

import pytest

from gradmesh.client.status import WorkerSummary, _merge_reported_rounds


@pytest.fixture(autouse=True)
def set_state_home(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state-home"))


def report_round(directory, round_number):
    worker = WorkerSummary(index=0, round=round_number, state="training", site="east")
    _merge_reported_rounds({0: worker}, directory, "job")
    return worker.round


def test_an_unwritable_record_still_applies(tmp_path, caplog):
    report_round(tmp_path, 10)
    # Unlike a file mode, a directory at that path also stops the root user.
    (tmp_path / "reported-rounds.lock").unlink()
    (tmp_path / "reported-rounds.lock").mkdir()

    assert report_round(tmp_path, 5) == 10
    assert "cannot write" in caplog.text


def test_a_corrupt_record_is_reported_and_replaced(tmp_path, caplog):
    (tmp_path / "reported-rounds.json").write_text("{")

    assert [report_round(tmp_path, number) for number in (10, 5)] == [10, 10]
    assert caplog.text.count("cannot read") == 1


def test_a_round_does_not_fall_without_a_writable_record(tmp_path):
    (tmp_path / "reported-rounds.lock").mkdir()

    assert [report_round(tmp_path, number) for number in (10, 5)] == [10, 10]
    (tmp_path / "reported-rounds.lock").rmdir()
    assert report_round(tmp_path, 5) == 10


@pytest.mark.xfail(strict=True, reason="status has no writable directory for its record")
def test_a_round_does_not_fall_without_any_writable_directory(tmp_path):
    (tmp_path / "reported-rounds.lock").mkdir()
    (tmp_path / "state-home").touch()

    assert [report_round(tmp_path, number) for number in (10, 5)] == [10, 10]
