"""Each worker's own held-out loss, with the default `l2`, under absences and removals."""

import numpy as np
import pytest

from gradmesh.protocol import Amendment
from gradmesh.provisioning.preflight import check_job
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
def test_a_removed_worker_has_the_loss_of_one_that_never_trained(
    tmp_path, optimizer, early_stopping
):
    write_shards(tmp_path, 5)
    training = {"optimizer": optimizer, "rounds": 100, "early_stopping": early_stopping}
    expected = run_job(tmp_path, training, [{"kind": "kill", "workers": [2], "start": 0.0}])
    removal = Amendment(1, "remove", check_job(tmp_path / "job.toml").manifest.members[2])
    losses, report = run_job(tmp_path, training, amendments=[(0.7, removal)])
    np.testing.assert_allclose(losses, expected.losses, rtol=0.02)
    assert report.audit.verdict == "passed"
