"""Runs the tutorial once, and judges its models on rows that none of them has seen."""

import json
import re

import pyarrow.parquet as pq
from sklearn.metrics import log_loss

import gradmesh
from tests.docs.test_guides import TUTORIAL, extract_script, run_script


def test_the_month_follows_the_drift_and_undoes_the_bad_day(workspace):
    exit_code, output = run_script(workspace, extract_script(TUTORIAL.read_text()), 900)
    assert exit_code == 0 and "Traceback" not in output, output

    def compute_loss(path):
        gradmesh.predict_file(path, "tomorrow.parquet", "scores.parquet")
        labels = pq.read_table("tomorrow.parquet")["label"]
        return log_loss(labels, pq.read_table("scores.parquet")["score"])

    days = re.findall(r"^day (\d+): .* log loss ([\d.]+)", output, re.MULTILINE)
    losses = {int(day): float(loss) for day, loss in days}
    assert list(losses) == list(range(8, 31))
    assert losses[17] > 1.25 * losses[16] and losses[18] < 1.15 * losses[16]
    assert output.index("\nday 17:") < output.index("\nGradmeshLossRising")
    assert "\nGradmeshLossRising" not in output.partition("\nday 18:")[2]

    models = {(workspace.path / f"state-{i}/model.safetensors").read_bytes() for i in (0, 1, 3)}
    metadata = workspace.read_metadata("state-0/model.safetensors")
    assert len(models) == 1 and metadata["is_final"] == "true"
    assert int(metadata["position"]) < int(metadata["round"])
    assert json.loads(metadata["applied_weights"]).keys() == {"0", "1", "3"}
    final_loss = compute_loss("state-0/model.safetensors")
    assert final_loss < 0.8 * compute_loss("exports/day-08.safetensors")
    assert compute_loss("exports/day-30.safetensors") < 1.01 * final_loss
    assert compute_loss("february/model.safetensors") < 1.01 * final_loss
