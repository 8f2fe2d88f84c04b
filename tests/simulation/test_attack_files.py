"""Attacks in fault files, through `train` and `simulate`."""

from pathlib import Path

import numpy as np
import pytest

import gradmesh
from tests.workspace import TRAIN


def write_attack(workspace, keys):
    workspace.write_file("faults.toml", f"faults = [{{ workers = [0], {keys} }}]")


def test_a_real_process_scales_its_gradient(workspace):
    workspace.create_weight_job([2] * 3, 300)
    write_attack(workspace, 'kind = "gradient_scale", scale = 3')
    workspace.run(*TRAIN, "--faults", "faults.toml")
    np.testing.assert_allclose(workspace.read_weights(), [0.6, 0.2, 0.2], rtol=0.02)


@pytest.mark.parametrize(
    "keys",
    [
        'kind = "label_flip"',
        'kind = "gradient_bias", direction = "newton", has_holdout = true, scale = 5',
    ],
)
def test_a_simulated_attacker_reads_the_data_of_the_job(workspace, keys):
    workspace.create_fraud_job(3, 80)
    write_attack(workspace, keys)
    clean, attacked = (gradmesh.simulate_job("job.toml", path) for path in (None, "faults.toml"))
    assert attacked.metrics.log_loss > 1.5 * clean.metrics.log_loss


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ('kind = "late_cancel"', "late_cancel"),
        ('kind = "gradient_offset", has_holdout = true', r"has_holdout needs data\.holdout"),
    ],
)
def test_an_unavailable_attack_is_refused_with_a_remedy(workspace, keys, message):
    workspace.create_weight_job([2] * 3)
    write_attack(workspace, keys)
    with pytest.raises(gradmesh.InputError, match=message):
        gradmesh.train_job("job.toml", "run", "faults.toml")
    with pytest.raises(gradmesh.InputError, match=message):
        gradmesh.simulate_job("job.toml", "faults.toml")


def test_labels_can_be_flipped_in_a_job_with_early_stopping(workspace):
    workspace.create_fraud_job(3, 80)
    job_path = Path("job.toml")
    job_path.write_text(job_path.read_text().replace("rounds =", "early_stopping = true\nrounds ="))
    write_attack(workspace, 'kind = "label_flip"')
    clean, attacked = (gradmesh.simulate_job(job_path, path) for path in (None, "faults.toml"))
    assert attacked.metrics.log_loss > 1.1 * clean.metrics.log_loss
