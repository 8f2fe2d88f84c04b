"""An `sgd` job on real processes is central gradient descent on the documented objective."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import safetensors.numpy

from tests.workspace import TRAIN

L2 = 0.01


@pytest.mark.parametrize(("rounds", "is_converged"), [(20, False), (1000, True)])
def test_sgd_job_equals_central_gradient_descent(workspace, rounds, is_converged):
    generator, shards = np.random.default_rng(0), []
    for index, row_count in enumerate((100, 200, 500)):
        inputs = generator.normal(index / 4, [1, 0.3, 0.1], (row_count, 3))
        labels = inputs @ [1, -2, 3] - 1 > generator.logistic(size=row_count)
        columns = dict(zip("abc", inputs.T, strict=True)) | {"label": labels}
        pq.write_table(pa.table(columns), workspace.path / f"{index}.parquet")
        shards.append((np.c_[inputs, np.ones(row_count)], labels))

    def compute_gradient(model):
        terms = [(1 / (1 + np.exp(-x @ model)) - y) @ x / len(y) for x, y in shards]
        return np.mean(terms, axis=0) + L2 * model * [1, 1, 1, 0]

    expected = np.zeros(4)
    expected[3] = -np.log(1 / np.mean([labels.mean() for _, labels in shards]) - 1)
    for step in range(rounds):
        rate = min(1, (step + 1) / (0.02 * rounds + 1)) * (1 - step / rounds)
        expected -= rate * compute_gradient(expected)
    workspace.write_file(
        "job.toml",
        f'data = {{shards = "*.parquet", standardize = false}}\nmodel.l2 = {L2}\n'
        f'training = {{optimizer = "sgd", rounds = {rounds}}}\n'
        "network.liveness_timeout_seconds = 20",
    )
    workspace.run(*TRAIN)
    tensors = safetensors.numpy.load_file(workspace.path / "run/model.safetensors")
    model = np.r_[tensors["numeric.weight"], tensors["bias"]]
    np.testing.assert_allclose(model, expected, atol=0.002)
    assert (np.abs(compute_gradient(model)).max() < 1e-4) == is_converged
