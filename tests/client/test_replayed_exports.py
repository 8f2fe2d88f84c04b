"""An export from a directory replays the log with the learner that the worker has."""

from pathlib import Path

import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.client.authority import open_authority
from gradmesh.provisioning.manifest import sign_document
from tests.launcher.test_changed_runs import list_shards
from tests.workspace import ENDLESS_ROUNDS, TRAIN


def train_until_round(workspace, round_number):
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(round_number)
    gradmesh.stop_job("run")
    workspace.finish(launcher, exit_code=1)


def test_a_sparse_job_whose_manifest_has_no_tensors_is_exported(workspace):
    rows = "".join(f"k{row % 20_000},{row % 2}\n" for row in range(60_000))
    workspace.write_file("shard.csv", f"key,label\n{rows}")
    tables = f"max_bucket_count = 65536\n[training]\nrounds = {ENDLESS_ROUNDS}"
    workspace.write_file("job.toml", f'[data]\nshards = "shard.csv"\n{tables}')
    list_shards()
    with open_authority(Path("run")) as (cluster, authority):
        assert any(tensor.is_sparse for tensor in cluster.kit.manifest.tensors)
        signed_manifest = sign_document(authority, replace(cluster.kit.manifest, tensors=()))
    for path in Path("run/kits").rglob("manifest.json"):
        path.write_bytes(signed_manifest)
    train_until_round(workspace, 100)

    gradmesh.export_model("run", "model.safetensors")

    assert gradmesh.evaluate_files("model.safetensors", ["shard.csv"]).roc_auc > 0.6


def test_the_effective_node_count_follows_changed_local_steps(workspace):
    workspace.create_weight_job([2] * 2, 60, "local_steps = 1\n")
    list_shards()
    gradmesh.change_settings("run", {"local_steps": 4})
    workspace.run(*TRAIN)
    assert gradmesh.measure_run_weights("run").effective_node_count == pytest.approx(2, rel=0.2)
