"""Known issues that belong to no other test file. docs/known-issues.md has a line for each."""

import pytest

from gradmesh.errors import DivergenceError
from tests.compatibility import test_earlier_absences as earlier_absences
from tests.data.splits import apply_change, open_worker, read_rows, write_rows
from tests.protocol.cluster import run_simulator
from tests.protocol.slow_jobs import get_model
from tests.protocol.test_divergence import replace_gradients


@pytest.mark.xfail(strict=True, raises=DivergenceError, reason="a total has a fixed range")
def test_a_job_continues_after_one_very_large_gradient(monkeypatch):
    replace_gradients(monkeypatch, 1e11, lambda task: task.step_index == 0)
    assert run_simulator("pair", 100).audit().verdict == "passed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no worker keeps deleted rows")
def test_steps_after_a_restore_have_the_rows_of_expired_files(tmp_path):
    write_rows(tmp_path, "a.csv", range(640))
    with open_worker(tmp_path, "identifier") as worker:
        expected = read_rows(worker.shard, range(10))
        write_rows(tmp_path, "b.csv", range(1000, 1640))
        (tmp_path / "shard/a.csv").unlink()
        apply_change(worker, 100)
    with open_worker(tmp_path, "identifier") as worker:
        assert read_rows(worker.shard, range(10)) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that release has no record of it")
def test_an_unrecorded_absence_under_release_0_4_0_is_repaired_or_named(monkeypatch):
    monkeypatch.setattr(earlier_absences, "estimate_debts", lambda *_: [])
    simulator = earlier_absences.run_upgraded_job(300, 240, range(200, 230))
    model = get_model(simulator)
    assert model.min() > 0.98 * model.max() or simulator.audit().verdict != "passed"
