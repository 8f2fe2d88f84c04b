"""Each worker's own held-out loss, with the default `l2`, under absences and removals."""

import numpy as np
import pytest

from gradmesh.protocol import Amendment, Member
from tests.protocol.private_key_jobs import run_job, write_shards


@pytest.mark.parametrize(
    ("worker_count", "optimizer", "schedule", "rounds", "early_stopping", "kind", "start", "end"),
    [
        (5, "soap", "linear", 200, False, "kill", 0.1, 0.9),
        (5, "soap", "cosine", 100, True, "pause", 0.0, 0.8),
        (5, "adam", "constant", 100, False, "stall", 0.3, 0.95),
        (5, "adamw", "quadratic", 100, True, "kill", 0.2, 0.7),
        (5, "momentum", "quartic", 200, False, "pause", 0.0, 0.6),
        (5, "sgd", "linear", 200, False, "kill", 0.05, 0.7),
        (20, "soap", "linear", 30, False, "kill", 0.0, 0.9),
    ],
)
def test_a_returned_worker_has_its_fault_free_loss(
    tmp_path, worker_count, optimizer, schedule, rounds, early_stopping, kind, start, end
):
    write_shards(tmp_path, worker_count)
    training = {"optimizer": optimizer, "schedule": schedule, "rounds": rounds}
    training["early_stopping"] = early_stopping
    fault = {"kind": kind, "workers": [2], "start": start, "end": end}
    losses, report = run_job(tmp_path, training, [fault])
    np.testing.assert_allclose(losses, run_job(tmp_path, training).losses, rtol=0.02)
    assert report.audit.verdict == "passed"


@pytest.mark.parametrize(("optimizer", "early_stopping"), [("soap", True), ("momentum", False)])
def test_a_removed_workers_training_remains_until_a_restore(tmp_path, optimizer, early_stopping):
    write_shards(tmp_path, 5)
    training = {"optimizer": optimizer, "rounds": 100, "early_stopping": early_stopping}
    member = Member(2, "default")
    expected = run_job(tmp_path, training, amendments=[(-1, Amendment(1, "remove", member))])
    amendments = [(0.7, Amendment(1, "remove", member)), (0.7, Amendment(2, "restore", member))]
    losses, report = run_job(tmp_path, training, amendments=amendments[:1])
    assert losses[2] < 0.99 * expected.losses[2] and report.extension_rounds == 0
    assert list(report.audit.removed_workers) == [2] and report.audit.verdict == "passed"
    losses, report = run_job(tmp_path, training, amendments=amendments)
    np.testing.assert_allclose(losses, expected.losses, rtol=0.02)
    assert not report.audit.removed_workers and report.audit.verdict == "passed"
