"""A custom trainer's gradient must have one value for each parameter."""

import pytest

import gradmesh
from gradmesh.errors import InputError
from tests.workspace import TRAIN


@pytest.mark.parametrize(
    ("result", "expected_message"),
    [
        ("0.0, parameters.reshape(2, 2)", r"returned shape \(2, 2\), expected \(4,\)"),
        ("0.0, parameters[:3]", "3 values for 4 parameters"),
        ("parameters", "must return a pair"),
        ("batch.labels, parameters", "must return a pair"),
    ],
)
def test_check_and_train_refuse_a_malformed_gradient(workspace, result, expected_message):
    job_path = workspace.create_weight_job([2], column_count=4)
    with (workspace.path / "unit_trainers.py").open("a") as file:
        file.write(f"MeanTrainer.compute_gradient = lambda _, parameters, batch: ({result})\n")

    with pytest.raises(InputError, match=expected_message):
        gradmesh.check_job(job_path)
    assert "compute_gradient" in workspace.run(*TRAIN, exit_code=2)
