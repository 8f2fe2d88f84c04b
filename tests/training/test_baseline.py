"""A model that is no better than a constant score is reported."""

import subprocess

import numpy as np
import pytest

from gradmesh.client.model_quality import check_quality
from gradmesh.monitoring.quality import SiteQuality
from gradmesh.training.baseline import check_score_range
from gradmesh.training.config import ModelConfig
from gradmesh.training.logistic import LogisticTrainer
from tests.training.problems import create_encoding

MESSAGE = "no better than a constant score"


@pytest.mark.parametrize(("weight", "is_reported"), [(1e-5, True), (0.1, False)])
def test_the_score_range_is_relative_to_a_rare_label(caplog, weight, is_reported):
    trainer = LogisticTrainer(ModelConfig(), encoding := create_encoding())
    parameters = np.full(trainer.layout.parameter_count, weight, np.float32)
    parameters[-1] = -12
    check_score_range(trainer, parameters, encoding)
    assert (MESSAGE in caplog.text) == is_reported


@pytest.mark.parametrize(("log_loss", "is_reported"), [(0.9, True), (0.5, False)])
def test_the_quality_is_compared_over_all_sites(caplog, log_loss, is_reported):
    # The loss of a constant is 0.69 over both sites, and 0.33 within each.
    rates = {"east": 0.1, "west": 0.9}
    check_quality([SiteQuality(50, log_loss, None, None, 0, r, r, s, 1) for s, r in rates.items()])
    assert (MESSAGE in caplog.text) == is_reported


@pytest.mark.parametrize(("l2", "is_reported"), [(10, True), (0.001, False)])
def test_commands_report_a_constant_model(workspace, l2, is_reported):
    tables = f'[model]\nkind = "mlp"\nl2 = {l2}\n'
    job_path = workspace.create_fraud_job(worker_count=1, rounds=200, tables=tables)
    text = job_path.read_text()
    workspace.write_file("plain.toml", text.replace('holdout = "holdout.parquet"', ""))
    assert "holdout.parquet" in text
    for arguments in (
        ("train", "job.toml", "--output-directory", "run"),
        ("train", "plain.toml", "--output-directory", "plain"),
        ("export", "plain", "--output", "export.safetensors"),
        ("evaluate", "export.safetensors", "holdout.parquet"),
    ):
        output = workspace.finish(workspace.start(*arguments, stderr=subprocess.STDOUT))
        assert (MESSAGE in output) == is_reported, arguments
