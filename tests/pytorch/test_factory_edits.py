"""Weights are never used with other code than they were trained with."""

import itertools
import sys

import pytest

import gradmesh
from gradmesh.errors import InputError
from gradmesh.provisioning.preflight import check_job
from gradmesh.pytorch import load_module
from gradmesh.worker.job_worker import create_checked_trainer

FACTORY = "edited_model:create_trainer"
SOURCE = """
import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as compute_loss
from gradmesh.pytorch import TorchTrainer

class Model(nn.Module):
    def __init__(self, encoding):
        super().__init__()
        self.keys = nn.EmbeddingBag(encoding.bucket_count, 4)
        self.layers = nn.Sequential(
            nn.Linear(encoding.numeric_count + 4, 16), nn.BatchNorm1d(16), nn.ReLU(),
            nn.Dropout(0.1), nn.Linear(16, 1),
        )
        nn.init.normal_(self.keys.weight, std=0.1)

    def forward(self, numeric, categorical):
        return self.layers(torch.cat([numeric, self.keys(categorical)], 1))

def create_trainer(config, encoding):
    return TorchTrainer(config, lambda: Model(encoding), loss_function=compute_loss)
"""
_edit_counts = itertools.count()


def write_source(directory, old="", new=""):
    assert old in SOURCE
    # Python's bytecode cache misses an edit that keeps the size, within one second.
    (directory / "edited_model.py").write_text(SOURCE.replace(old, new) + "#" * next(_edit_counts))


@pytest.fixture
def job_path(workspace, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    monkeypatch.delitem(sys.modules, "edited_model", raising=False)
    tables = f'[model]\nfactory = "{FACTORY}"\n'
    path = workspace.create_fraud_job(worker_count=1, rounds=20, tables=tables)
    write_source(path.parent)
    return path


@pytest.mark.parametrize(
    ("old", "new", "is_refused"),
    [
        ("nn.ReLU()", "nn.Tanh()", True),
        ("nn.ReLU()", "nn.GELU()", True),
        ("[numeric, self.keys(categorical)]", "[self.keys(categorical), numeric]", True),
        ("bucket_count, 4)", "bucket_count, 4, mode='sum')", True),
        ("=compute_loss)", "=lambda x, y: compute_loss(x, y, pos_weight=torch.tensor(9)))", True),
        ("cat([numeric,", "cat([numeric.abs(),", True),
        ("cat([numeric,", "cat([numeric.clamp(-3, 3),", True),
        ("import torch", "import torch  # A comment.", False),
        ("std=0.1", "std=0.01", False),
        ("numeric, categorical):", "numeric, categorical):\n        assert len(numeric)", False),
    ],
)
def test_a_job_refuses_code_that_computes_other_values(job_path, old, new, is_refused):
    manifest = check_job(job_path).manifest
    write_source(job_path.parent, old, new)
    check_job(job_path)
    if is_refused:
        with pytest.raises(InputError, match="other scores or another loss"):
            create_checked_trainer(manifest)
    else:
        assert create_checked_trainer(manifest).layout.parameter_count


def test_a_model_of_positive_inputs_is_compared_on_those(job_path):
    write_source(job_path.parent, "cat([numeric,", "cat([numeric.log1p(),")
    manifest = check_job(job_path).manifest
    assert not manifest.probe.has_signed_inputs and create_checked_trainer(manifest)


def test_a_model_with_random_scores_is_not_compared(job_path):
    write_source(job_path.parent, "cat([numeric,", "cat([numeric + torch.rand_like(numeric),")
    assert check_job(job_path).manifest.probe is None


def test_a_run_and_its_model_need_their_own_code(job_path, tmp_path, monkeypatch):
    def evaluate_model(name):
        path, holdout_path = tmp_path / name / "model.safetensors", "holdout.parquet"
        return gradmesh.evaluate_files(path, job_path.parent / holdout_path, None, None, FACTORY)

    first = gradmesh.train_job(job_path, tmp_path / "first")
    write_source(job_path.parent, "nn.ReLU()", "nn.Tanh()")
    for use_model in (
        lambda: gradmesh.train_job(job_path, tmp_path / "first"),
        lambda: gradmesh.export_model(tmp_path / "first", tmp_path / "export.safetensors"),
        lambda: load_module(tmp_path / "first/model.safetensors", FACTORY),
        lambda: evaluate_model("first"),
    ):
        with pytest.raises(InputError, match="computes other scores"):
            use_model()
    second = gradmesh.train_job(job_path, tmp_path / "second")
    assert evaluate_model("second").log_loss == second.metrics.log_loss != first.metrics.log_loss
    (tmp_path / "caller").mkdir()
    write_source(tmp_path / "caller")
    monkeypatch.chdir(tmp_path / "caller")
    assert evaluate_model("first").log_loss == first.metrics.log_loss
