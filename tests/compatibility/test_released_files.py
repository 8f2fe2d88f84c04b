"""Files that each release wrote open whole, also if their job is never resumed."""

import json
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet
import pytest
import safetensors.numpy

import gradmesh
from gradmesh.monitoring.history import HISTORY_FILE_NAME, read_history
from gradmesh.provisioning.kit import load_kit
from tests.compatibility.archives import GOSSIP_RELEASES, RELEASES, extract_job, read_files

for_each_release = pytest.mark.parametrize("release", RELEASES)


def assert_equal_scores():
    scores = [pyarrow.parquet.read_table(f"{name}.parquet")["score"] for name in ("new", "scores")]
    np.testing.assert_allclose(*scores, rtol=1e-4)


@for_each_release
def test_a_model_and_an_export_of_its_log_score_as_they_did(workspace, release):
    progress = extract_job("deployed_worker", release)[Path("state")]
    expected = json.loads(Path("evaluation.json").read_text())

    gradmesh.export_model("state", "new.safetensors")

    for name in ("model", "new"):
        gradmesh.predict_file(f"{name}.safetensors", "holdout.parquet", "new.parquet")
        assert_equal_scores()
    metadata = workspace.read_metadata("new.safetensors")
    assert int(metadata["round"]) == progress["round" if release in GOSSIP_RELEASES else "position"]
    assert metadata["applied_weights"] == '{"0":1.0}'
    assert metadata.get("has_unverified_weights") == (None if release >= "0.5.0" else "true")
    merged = gradmesh.merge_histogram_files(["histogram.json"])
    assert merged.log_loss == pytest.approx(expected["log_loss"])


def test_a_module_with_buffers_scores_as_it_did(workspace):
    pytest.importorskip("torch")
    extract_job("module_run")
    arguments = ("holdout.parquet", "--output", "new.parquet", "--factory", "my_model:Model")

    workspace.run("predict", "stopped.safetensors", *arguments)

    assert_equal_scores()


@for_each_release
def test_a_job_file_and_its_statistics_give_the_same_encoding(workspace, release):
    extract_job("deployed_worker", release)

    plan = gradmesh.provision_job("job.toml", "new-kits", "sites")

    assert plan.manifest.encoding == load_kit(Path("kits")).manifest.encoding


@pytest.mark.parametrize("release", GOSSIP_RELEASES)
@pytest.mark.parametrize("name", ["amended_run", "attacked_run"])
def test_commands_read_a_stopped_run_without_changing_it(workspace, release, name):
    progresses = extract_job(name, release)
    logs = read_files("run")

    status, audit = gradmesh.get_job_status("run"), gradmesh.audit_job("run")
    gradmesh.write_report("run", "report.html")
    workspace.run("export", "run", "--output", "model.safetensors")

    for worker in status.workers:
        stored_round = progresses[Path(f"run/workers/{worker.index}")]["round"]
        assert (worker.round, worker.state) == (stored_round, "stopped")
    assert audit.verdict == ("incomplete" if name == "amended_run" else "passed")
    assert audit.relative_error is None
    assert audit.has_unverified_weights
    metadata = workspace.read_metadata("model.safetensors")
    assert int(metadata["round"]) >= np.median([worker.round for worker in status.workers])
    # `amended_run` has removed worker 0 and added worker 4.
    assert (metadata["is_final"], metadata["audit"]) == ("false", audit.verdict)
    assert metadata["missing_workers"] == ("[4]" if name == "amended_run" else "[]")
    assert list(json.loads(metadata["removed_workers"])) == (["0"] if name == "amended_run" else [])
    assert read_files("run") == logs


@for_each_release
def test_a_history_keeps_its_samples(workspace, release):
    extract_job("deployed_worker", release)
    stored = msgspec.msgpack.decode(Path("state", HISTORY_FILE_NAME).read_bytes())

    samples = read_history(Path("state"), stored["job_id"]).samples
    gradmesh.write_report("state", "report.html")

    verdict_index = 5 if release in GOSSIP_RELEASES else 4
    expected = [(row[0], row[3], row[verdict_index]) for row in stored["samples"]]
    assert [(s.round, s.site_losses, s.verdict) for s in samples] == expected != []


def test_a_finished_run_exports_the_result_that_it_had(workspace):
    extract_job("fraud_run")

    assert gradmesh.export_model("finished", "new.safetensors").is_finished

    names = ("new.safetensors", "finished/model.safetensors")
    np.testing.assert_equal(*map(safetensors.numpy.load_file, names))
