import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest
import safetensors.torch
import torch

from examples.fraud_model import FraudModel
from gradmesh import encode_file
from gradmesh.client.export import export_model
from gradmesh.data.reader import read_all
from gradmesh.data.synthetic import generate_dataset
from gradmesh.pytorch import TorchTrainer, load_module
from gradmesh.simulation.job_simulation import simulate_job
from gradmesh.training.config import ModelConfig
from gradmesh.training.evaluation import evaluate_files
from gradmesh.training.model_file import load_model
from gradmesh.training.scoring import predict_file
from tests.pytorch.models import MixedModule
from tests.workspace import TRAIN

REPOSITORY = Path(__file__).parents[2]
FACTORY = "tests.pytorch.models:create_module"
RESTART = '[[faults]]\nkind = "kill"\nworkers = [1]\nstart = 0.3\nend = 0.5\n'
# The log loss of a model that predicts the positive rate of 0.1 for every row is 0.325.
MAX_LOG_LOSS = 0.29
# On the CPU, this imitates PyTorch's refusal of CUDA in a fork of a process that has used it.
DEVICE_MODEL = """
import os, torch
from tests.pytorch.models import MixedModule

DEVICE, PID = torch.ones(1, device="{device}").device, os.getpid()
if DEVICE.type == "cpu":
    torch.cuda._is_in_bad_fork = lambda: os.getpid() != PID

def create_module(config, encoding):
    assert not torch.cuda._is_in_bad_fork()
    return MixedModule(encoding).to(DEVICE)
"""


def write_job(directory, factory, training):
    job_path = generate_dataset(
        directory, worker_count=3, row_count=30_000, positive_rate=0.1, holdout_row_count=5000
    )
    with job_path.open("a") as file:
        # Without a regularizer, several epochs of these few rows overfit.
        file.write(f'[model]\nfactory = "{factory}"\nl2 = 1e-3\n[training]\n{training}\n')
    (directory / "faults.toml").write_text(RESTART)
    return job_path


def run_python(*arguments):
    command = [sys.executable, *map(str, arguments)]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def create_small_fraud_trainer(config, encoding):
    return TorchTrainer(config, lambda: FraudModel(encoding, bucket_count=4096))


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """A finished run on real processes, one of which was killed and restarted."""
    path = tmp_path_factory.mktemp("job")
    job_path = write_job(path, FACTORY, "rounds = 200\nbatch_size = 128")
    options = ["--output-directory", path / "run", "--faults", path / "faults.toml"]
    run_python("-m", "gradmesh", "train", job_path, *options)
    return path


def test_module_trains_and_passes_the_audit(directory):
    metrics = evaluate_files(
        directory / "run/model.safetensors",
        [directory / "holdout.parquet"],
        trusted_factory=FACTORY,
    )
    assert metrics.log_loss < MAX_LOG_LOSS
    assert json.loads(run_python("-m", "gradmesh", "audit", directory / "run", "--json"))["passed"]


def test_onnx_export_of_a_run_has_the_scores_of_predict(directory, tmp_path):
    onnxruntime = pytest.importorskip("onnxruntime")
    pytest.importorskip("onnxscript")
    model_path, data_path = directory / "run/model.safetensors", directory / "holdout.parquet"
    run_python("-m", "gradmesh", "export", directory / "run", "--output", tmp_path / "model.onnx")
    predict_file(model_path, data_path, tmp_path / "scores.parquet", FACTORY)
    session = onnxruntime.InferenceSession(tmp_path / "model.onnx")
    [inputs] = encode_file(model_path, data_path, FACTORY)
    expected = pyarrow.parquet.read_table(tmp_path / "scores.parquet")["score"]
    np.testing.assert_allclose(session.run(["score"], inputs)[0], expected, rtol=3e-5)


@pytest.mark.parametrize("worker_index", [0, 1])
def test_export_keeps_frozen_tied_and_buffer_tensors(directory, worker_index, tmp_path):
    path = tmp_path / "model.safetensors"
    export_model(directory / "run", path, worker_index)
    saved, module = load_model(path, FACTORY), load_module(path, FACTORY)
    initial = saved.trainer.create_module(saved.trainer.create_parameters(0))
    assert torch.equal(module.frozen.weight, initial.frozen.weight)
    assert module.first.weight is module.second.weight
    assert not torch.equal(module.first.weight, initial.first.weight)
    assert module.norm.running_mean.all() and (module.norm.running_var > 0).all()
    missing, unexpected = safetensors.torch.load_model(
        MixedModule(saved.encoding), path, strict=False
    )
    assert (set(missing), set(unexpected)) == ({"permutation"}, set())


def test_predict_equals_the_loaded_module(directory, tmp_path):
    model_path, data_path = directory / "run/model.safetensors", directory / "holdout.parquet"
    predict_file(model_path, data_path, tmp_path / "scores.parquet", FACTORY)
    batch = read_all(data_path, load_model(model_path, FACTORY).encoding)
    module = load_module(model_path, FACTORY)
    logits = module(torch.tensor(batch.numeric), torch.tensor(batch.categorical))
    scores = pyarrow.parquet.read_table(tmp_path / "scores.parquet")["score"]
    np.testing.assert_allclose(scores, logits.detach().sigmoid()[:, 0], atol=1e-5)


def test_workers_can_use_cuda_although_the_launcher_has_used_it(tmp_path, device):
    job_path = write_job(tmp_path, "device_model:create_module", "rounds = 60")
    (tmp_path / "device_model.py").write_text(DEVICE_MODEL.format(device=device))
    (tmp_path / "faults.toml").write_text("[messages]\nloss_rate = 0.01")
    options = ["--output-directory", tmp_path / "run", "--faults", tmp_path / "faults.toml"]
    report = json.loads(run_python("-m", "gradmesh", "train", job_path, *options, "--json"))
    assert report["audit"]["passed"]
    assert report["metrics"]["log_loss"] < MAX_LOG_LOSS


def test_simulation_with_dropout_and_a_restart_is_reproducible(tmp_path):
    job_path = write_job(tmp_path, FACTORY, "rounds = 40\nbatch_size = 64")
    first, second = (simulate_job(job_path, tmp_path / "faults.toml") for _ in range(2))
    assert first.audit.passed
    assert first.metrics == second.metrics


def test_fraud_example_learns_with_a_smaller_table(tmp_path):
    factory = "tests.pytorch.test_commands:create_small_fraud_trainer"
    training = "rounds = 20\nlocal_steps = 8\nbatch_size = 64"
    reports = [
        simulate_job(write_job(tmp_path / str(seed), factory, f"{training}\nseed = {seed}"))
        for seed in range(8)
    ]
    assert all(report.audit.passed for report in reports)
    losses = [report.metrics.log_loss for report in reports]
    assert max(losses) < 0.255


def test_fraud_example_has_40_million_parameters(directory):
    encoding = load_model(directory / "run/model.safetensors", FACTORY).encoding
    layout = TorchTrainer(ModelConfig(), lambda: FraudModel(encoding)).layout
    assert layout.parameter_count == pytest.approx(40e6, rel=0.01)


def test_other_packages_do_not_import_torch():
    modules = "gradmesh.cli.main, gradmesh.launcher.train, gradmesh.training.scoring"
    assert run_python("-c", f"import sys, {modules}; print('torch' in sys.modules)") == "False\n"


CLAMPED_MODEL = """
import torch

class Model(torch.nn.Linear):
    def __init__(self, config, encoding):
        super().__init__(encoding.numeric_count, 1)

    def forward(self, numeric, categorical):
        self.weight.data.clamp_(min=0)
        return super().forward(numeric)
"""


def test_a_module_that_writes_in_forward_is_exported_from_its_newest_checkpoint(workspace):
    workspace.create_fraud_job(2, rounds=1000, tables='[model]\nfactory = "clamped:Model"\n')
    workspace.write_file("clamped.py", CLAMPED_MODEL)
    workspace.set_gate(100)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(98)
    launcher.terminate()
    workspace.finish(launcher, 1)

    workspace.run("export", "run", "--output", "model.safetensors")

    assert 0 < int(workspace.read_metadata("model.safetensors")["position"]) <= 100
