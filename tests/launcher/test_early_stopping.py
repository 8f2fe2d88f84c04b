"""A default job on real processes, with so few rows that the MLP overfits."""

import json
import subprocess
import sys

import pytest
from safetensors import safe_open

from gradmesh.data.synthetic import generate_dataset
from gradmesh.simulation import job_simulation as simulation


@pytest.fixture
def job_path(tmp_path):
    path = generate_dataset(tmp_path, worker_count=3, row_count=6000, positive_rate=0.2)
    tables = '[model]\nkind = "mlp"\nl2 = 0\n'
    path.write_text(f"{path.read_text()}\n{tables}")
    return path


def train_job(job_path, name):
    arguments = ["train", job_path, "--json", "--output-directory", job_path.parent / name]
    return json.loads(subprocess.check_output([sys.executable, "-m", "gradmesh", *arguments]))


def test_default_job_returns_the_model_from_before_it_overfits(job_path):
    stopped = train_job(job_path, "stopped")
    job_path.write_text(f"{job_path.read_text()}[training]\nrounds = 200\n")
    full = train_job(job_path, "full")
    assert stopped["best_round"] < 200 and full["best_round"] is None
    assert stopped["metrics"]["log_loss"] < full["metrics"]["log_loss"] / 2
    for name, expected in [("stopped", stopped["best_round"]), ("full", 200)]:
        with safe_open(job_path.parent / name / "model.safetensors", "np") as model_file:
            assert int(model_file.metadata()["position"]) == expected


def test_run_with_the_default_penalty_can_be_resumed(job_path):
    job_path.write_text(job_path.read_text().replace("l2 = 0\n", "[training]\nrounds = 20\n"))
    assert train_job(job_path, "run")["metrics"] == train_job(job_path, "run")["metrics"]


def test_job_with_a_fault_file_skips_no_round(job_path, monkeypatch):
    create_report, entry_counts = simulation.create_report, []

    def record_entry_count(states, *arguments):
        entry_counts.append(states[0].head.entry.index)
        return create_report(states, *arguments)

    monkeypatch.setattr(simulation, "create_report", record_entry_count)
    job_path.write_text(f"{job_path.read_text()}[training]\nrounds = 400\nearly_stopping = true\n")
    (faults_path := job_path.with_name("faults.toml")).write_text("")
    reports = [simulation.simulate_job(job_path, path) for path in (None, faults_path)]
    assert entry_counts[0] < 300 < 400 <= entry_counts[1]
    assert reports[0].best_round == reports[1].best_round < 200


def test_worker_that_misses_the_best_round_does_not_make_the_model_overfit(job_path):
    job_path.write_text(f"{job_path.read_text()}[training]\nrounds = 400\nearly_stopping = true\n")
    faults_path = job_path.with_name("faults.toml")
    faults_path.write_text('faults = [{kind = "kill", workers = [2], start = 0.01, end = 0.3}]')
    clean, faulty = (simulation.simulate_job(job_path, path) for path in (None, faults_path))
    assert faulty.audit.passed and faulty.extension_rounds and not faulty.missing_workers
    assert faulty.metrics.log_loss < 1.05 * clean.metrics.log_loss
