"""A custom trainer's gradient must have one value for each parameter."""

from types import SimpleNamespace

import numpy as np
import pytest

import gradmesh
from gradmesh.errors import InputError
from gradmesh.training.learner import _MinibatchGradientSource
from tests.workspace import TRAIN


@pytest.mark.parametrize("value_count", [1, 7])
def test_a_gradient_of_another_size_is_refused(value_count):
    trainer = SimpleNamespace(compute_gradient=lambda *_: (0.0, np.ones(value_count)))
    batch_source = SimpleNamespace(read_batch=lambda _: SimpleNamespace(labels=np.ones(4)))
    task = SimpleNamespace(model=np.zeros(3, np.float32), step_index=0, step_count=1)

    with pytest.raises(InputError, match=f"{value_count} values for 3 parameters"):
        _MinibatchGradientSource(trainer, batch_source, 1.0).compute_gradient(task)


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
