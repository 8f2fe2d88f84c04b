"""A deployed job with the default model and training settings, in which a worker starts late."""

import json

import numpy as np
import pytest

import gradmesh
from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import wait_for_status
from tests.workspace import TRAIN

LATE_INDEX, START_ROUND = 1, 1800
LABELS = np.array([[key == 0 and row < 40 for row in range(50)] for key in range(10)])


def provision_merchant_job(workspace, worker_count):
    """The shards are equal except for their ten merchants' names. The first has 80% fraud."""
    for index in range(worker_count):
        rows = (
            f"site{index}-merchant{key},{row % 5 - 2},{int(label)}\n"
            for (key, row), label in np.ndenumerate(LABELS)
        )
        workspace.write_file(f"shards/{index}.csv", "merchant,amount,label\n" + "".join(rows))
    addresses = json.dumps(workspace.reserve_addresses(worker_count))
    job_path = workspace.write_file(
        "job.toml",
        'data.shards = "shards/*"\n'
        f'[[sites]]\nname = "east"\nworkers = {worker_count}\naddresses = {addresses}\n',
    )
    gradmesh.provision_job(job_path, workspace.path / "kits")


def compute_fraud_scores(workspace, model_name):
    workspace.run("predict", model_name, "shards", "--output", "scores.csv")
    scores = np.loadtxt(workspace.path / "scores.csv", skiprows=1)
    return scores.reshape(-1, *LABELS.shape)[:, 0].mean(axis=1)


@pytest.mark.parametrize("worker_count", [4, 6])
def test_a_worker_that_starts_near_the_end_has_the_fault_free_scores(workspace, worker_count):
    provision_merchant_job(workspace, worker_count)
    # The remaining rounds can take less time than the start of a process.
    workspace.set_gate(START_ROUND + 2)
    workers = [start_worker(workspace, i) for i in range(worker_count) if i != LATE_INDEX]
    wait_for_status(workspace, lambda status: (status.workers[0].round or 0) >= START_ROUND)

    late_worker = start_worker(workspace, LATE_INDEX)
    wait_for_status(workspace, lambda status: status.workers[LATE_INDEX].state != "unreachable")
    workspace.set_gate(None)

    for worker in (*workers, late_worker):
        workspace.finish(worker)
    model_name = f"state/{LATE_INDEX}/model.safetensors"
    assert json.loads(workspace.read_metadata(model_name)["missing_workers"]) == []
    # The workers validate on different rows, so their scores differ without a fault too.
    workspace.run(*TRAIN)
    expected = compute_fraud_scores(workspace, "run/model.safetensors")
    np.testing.assert_allclose(compute_fraud_scores(workspace, model_name), expected, rtol=0.02)
