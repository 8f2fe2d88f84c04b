"""The commands, their output and their exit codes."""

import re
import subprocess
import sys

import pyarrow.parquet as pq
import pytest
from sklearn.metrics import log_loss

from tests.workspace import TRAIN


def test_generate_train_and_use_the_model(workspace):
    workspace.run("generate", "d [x]", "--workers", 3, "--rows", 30_000, "--holdout-rows", 20_000)
    job_path = workspace.path / "d [x]/job.toml"
    job_path.write_text(job_path.read_text() + "[training]\nrounds = 300\n")
    assert "d [x]/shards/shard-2.parquet" in workspace.run("check", "d [x]/job.toml")
    report = workspace.run_json("train", job_path, "--output-directory", "run")

    workers = workspace.run_json("status", "run")["workers"]
    assert [(w["index"], w["round"], w["state"], w["pid"]) for w in workers] == [
        (index, 300, "finished", None) for index in range(3)
    ]
    assert len(re.findall(r"finished +300", workspace.run("status", "run"))) == 3
    assert "audit: passed; relative error 0" in workspace.run("audit", "run")

    holdout = "d [x]/holdout.parquet"
    metrics = workspace.run_json("evaluate", "run/model.safetensors", holdout)
    additions = {"calibration": metrics["calibration"], "groups": {}, "ranges": {}}
    assert metrics == report["metrics"] | additions
    assert metrics["roc_auc"] > 0.7
    workspace.run("export", "run", "--output", "model.safetensors")
    workspace.run("predict", "model.safetensors", holdout, "--output", "scores.parquet")
    labels = pq.read_table(workspace.path / holdout)["label"].to_numpy()
    scores = pq.read_table(workspace.path / "scores.parquet")["score"].to_numpy()
    assert log_loss(labels, scores) == pytest.approx(metrics["log_loss"])
    message = workspace.run("export", "run", "--worker", 3, "--output", "x", exit_code=2)
    assert "from 0 to 2" in message


def test_a_custom_model_is_scored_only_when_its_code_is_named(workspace):
    workspace.create_weight_job([2] * 2, rounds=20)
    workspace.run(*TRAIN)
    evaluate = ("evaluate", "run/model.safetensors", "shards/0.csv")
    assert "--factory" in workspace.run(*evaluate, exit_code=2)
    assert "0.69315" in workspace.run(*evaluate, "--factory", "unit_trainers:MeanTrainer")


def test_a_seed_reproduces_a_simulation(workspace):
    workspace.create_fraud_job(rounds=200)
    workspace.write_file("f.toml", 'faults = [{kind = "disk_loss", workers = [1], start = 0.3}]')
    simulate = ("simulate", "job.toml", "--faults", "f.toml", "--seed")
    reports = [workspace.run_json(*simulate, seed) for seed in (1, 1, 2)]
    assert reports[0] == reports[1] != reports[2]
    assert reports[0]["audit"]["passed"]
    assert reports[0]["audit"]["findings"][0]["kind"] == "lost_commits"


def test_a_failed_simulation_prints_its_replay_command(workspace):
    workspace.create_fraud_job(rounds=50)
    workspace.write_file("f.toml", 'faults = [{kind = "kill", workers = [0, 1, 2], start = 0.3}]')
    message = workspace.run("simulate", "job.toml", "--faults", "f.toml", "--seed", 7, exit_code=1)
    assert "replay: gradmesh simulate job.toml --faults f.toml --seed 7" in message


def test_the_demo_matches_central_training_and_leaves_no_file(workspace, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(workspace.path))
    output = workspace.run("demo")
    loss, central_loss = re.search(r"loss: ([\d.]+); central training: ([\d.]+)", output).groups()
    assert float(loss) < 1.01 * float(central_loss)
    assert "audit: passed" in output
    assert not list(workspace.path.iterdir())


@pytest.mark.parametrize(
    "command",
    [
        "train absent --output-directory run",
        "status absent",
        "audit absent",
        "stop absent",
        "export absent --output model",
        "evaluate absent data",
        "worker absent --data data --state-directory state",
        "members remove absent 0",
    ],
)
def test_a_missing_path_is_bad_input(workspace, command):
    assert workspace.run(*command.split(), exit_code=2).startswith("error: absent")
    assert not list(workspace.path.iterdir())


def test_help_imports_no_large_library():
    command = [sys.executable, "-X", "importtime", "-m", "gradmesh", "--help"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "provision" in result.stdout
    assert not re.findall(r"\| +(numpy|pyarrow|cryptography|rich)$", result.stderr, re.MULTILINE)
