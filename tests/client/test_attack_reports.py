"""Attacks through `train --faults` and `simulate --faults`, and the reports that name attackers."""

import numpy as np

from gradmesh.protocol import InfluenceConfig
from tests.workspace import ENDLESS_ROUNDS, TRAIN, wait_until

WORKER_COUNT = 20
TRAIN_WITH_FAULTS = (*TRAIN, "--faults", "faults.toml")
SCALING = 'faults = [{kind = "gradient_scale", workers = [0], scale = 10, start = %s}]'


def test_train_exports_the_honest_result_and_names_the_attacker(workspace):
    workspace.create_weight_job([2] * WORKER_COUNT, rounds=200)
    workspace.write_file("faults.toml", SCALING % 0.1)

    report = workspace.run_json(*TRAIN_WITH_FAULTS)

    assert report["missing_workers"] == []
    assert [worker["index"] for worker in report["restricted_workers"]] == [0]
    attacker_weight, *weights = workspace.read_weights()
    assert 0.5 < attacker_weight * WORKER_COUNT < 1.05 * InfluenceConfig().limit
    expected = (1 - attacker_weight) / (WORKER_COUNT - 1)
    np.testing.assert_allclose(weights, expected, atol=0.1 / WORKER_COUNT)


def test_status_names_the_limited_worker(workspace):
    workspace.create_weight_job([2] * WORKER_COUNT, rounds=ENDLESS_ROUNDS)
    workspace.write_file("faults.toml", SCALING % (60 / ENDLESS_ROUNDS))
    process = workspace.start(*TRAIN_WITH_FAULTS)

    wait_until(lambda: any(w.effective_weight < 0.9 for w in workspace.get_workers()), "a clip")

    assert "worker 0 has an effective weight of 0." in workspace.run("status", "run")
    process.terminate()
    process.wait()


def test_simulate_flips_labels(workspace):
    workspace.create_fraud_job(worker_count=4, rounds=60)
    workspace.write_file("faults.toml", 'faults = [{kind = "label_flip", workers = [0]}]')

    honest = workspace.run_json("simulate", "job.toml")
    attacked = workspace.run_json("simulate", "job.toml", "--faults", "faults.toml")

    assert attacked["metrics"]["predicted_rate"] > 3 * honest["metrics"]["predicted_rate"]


def test_report_names_a_limited_worker_with_its_effective_weight(workspace):
    workspace.create_weight_job([2] * WORKER_COUNT, rounds=200)
    shard_path = workspace.path / "shards/0.csv"
    shard_path.write_text(shard_path.read_text().replace("1.0", "10.0"))

    output = workspace.run("simulate", "job.toml")

    assert "limited: worker 0 has an effective weight of 0." in output
