"""The checks of the campaigns in benchmarks/faults can fail."""

import json
from collections import Counter

import gradmesh
from benchmarks.faults import private_features, promises


def test_the_weight_check_finds_a_worker_that_the_model_lacks(workspace):
    addresses = iter(workspace.reserve_addresses(3))
    private_features.create_job(
        workspace.path, {"a": (3, "a")}, addresses, 100, "start_timeout_seconds = 2"
    )
    workspace.write_file("faults.toml", 'faults = [{ kind = "kill", workers = [2] }]')
    gradmesh.train_job("job.toml", "run", "faults.toml")
    weights = private_features.compute_model_weights(workspace.path, "run/model.safetensors")
    assert weights.round(1).tolist() == [1.5, 1.5, 0]


def test_the_client_check_finds_each_broken_promise(tmp_path):
    healthy = {"worker_rounds": {0: 5}, "status_rounds": {0: 6}, "verdicts": [], "findings": []}
    broken = healthy | {
        "verdicts": ["failed"],
        "findings": [[0, "lost_commits"], [1, "lost_commits"]],
    }
    path = tmp_path / "client.jsonl"
    path.write_text(f"{json.dumps(healthy)}\n{json.dumps(broken)}\n")
    assert list(promises.check_client_answers(path, {1}, Counter())) == [
        "worker_rounds: worker 0 has round 5 after 6",
        "a client got the audit verdict 'failed'",
        "worker 0 reported the finding lost_commits",
    ]
