"""Open bugs of the clip in a user's loop, which a simulated learner imitates."""

from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import gradmesh
from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Gradient
from gradmesh.provisioning.kit import load_kit
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec

WORKER_COUNT, ROW_COUNT, BATCH_SIZE, FEATURE_COUNT = 20, 6400, 64, 8
IS_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


class LoopLearner(Optimizer):
    """A ReLU network with Adam at 0.01. Like a loop, it reports no predicted or true label rate."""

    def __init__(self, shard, rounds, widths, output_bias):
        shapes = pairwise([FEATURE_COUNT, *widths, 1])
        layout = ParameterLayout(
            [TensorSpec(f"w{i}", (a + 1, b)) for i, (a, b) in enumerate(shapes)]
        )
        config = TrainingConfig(
            rounds=rounds, optimizer="adam", schedule="constant", learning_rate=0.01
        )
        parameters, generator = np.zeros(layout.parameter_count, "f4"), np.random.default_rng(0)
        self.shard, self.matrices = shard, list(layout.split_vector(parameters).values())
        # The last row of a matrix has the biases.
        for matrix in self.matrices:
            matrix[:] = generator.uniform(-1, 1, matrix.shape) / np.sqrt(len(matrix) - 1)
        self.matrices[-1][-1] = output_bias
        super().__init__(layout, config, parameters, [], l2=0.0)

    def compute_gradient(self, task):
        start = task.step_index * BATCH_SIZE % ROW_COUNT
        values, labels = (array[start : start + BATCH_SIZE] for array in self.shard)
        labels, inputs, gradients = labels[:, None] * (not task.has_zero_labels), [], []
        for matrix in self.matrices:
            inputs.append(np.column_stack([values, np.ones(BATCH_SIZE)]))
            values = np.maximum(logits := inputs[-1] @ matrix, 0)
        errors = (np.exp(-np.logaddexp(0, -logits)) - labels) / BATCH_SIZE
        for matrix, values in zip(self.matrices[::-1], inputs[::-1], strict=True):
            gradients.insert(0, (values.T @ errors).ravel())
            errors = errors @ matrix[:-1].T * (values[:, :-1] > 0)
        loss = float(np.mean(np.logaddexp(0, logits) - labels * logits))
        return Gradient(np.concatenate(gradients, dtype="f4"), loss, task.step_index + 1)


def simulate_loop(directory, rates, has_statistics, rounds, widths, output_bias):
    """Return the audit of a job whose shards have the label rates `rates`."""
    shards, generator = [], np.random.default_rng(0)
    for index, rate in enumerate(rates):
        labels = generator.random(ROW_COUNT) < rate
        features = generator.normal(0.5 * labels[:, None], size=(ROW_COUNT, FEATURE_COUNT))
        columns = {f"f{i}": values for i, values in enumerate(features.T)} | {"label": labels}
        pq.write_table(pa.table(columns), directory / f"{index:02}.parquet")
        shards.append((features, labels))
    addresses = [f"127.0.0.1:{22000 + index}" for index in range(WORKER_COUNT)]
    (path := directory / "job.toml").write_text(
        'data.shards = "*.parquet"\n' * has_statistics
        + f'model.kind = "external"\ntraining = {{ rounds = {rounds}, local_steps = 1 }}\n'
        + f'[[sites]]\nname = "a"\nworkers = {WORKER_COUNT}\naddresses = {addresses}\n'
    )
    gradmesh.provision_job(path, directory / "kits")
    manifest = load_kit(directory / "kits/worker-0").manifest

    def create_learner(index):
        return LoopLearner(shards[index], rounds, widths, output_bias)

    inputs = manifest.create_protocol_settings(), manifest.sites, manifest.members
    simulator = Simulator(Scenario(*inputs, create_learner(0).get_parameters(), create_learner))
    simulator.run_until_finished()
    return simulator.audit()


@pytest.mark.parametrize("rate", [0.05, pytest.param(0.001, marks=IS_OPEN)])
def test_a_loop_without_statistics_names_no_worker_of_equal_shards(tmp_path, rate):
    """At the rate 0.001, one in 16 minibatches has a fraud."""
    output_bias = np.log(rate / (1 - rate))
    audit = simulate_loop(tmp_path, [rate] * WORKER_COUNT, False, 40, [16], output_bias)
    assert audit.clipped_workers == ()


@pytest.mark.parametrize("output_bias", [-4.2, pytest.param(0, marks=IS_OPEN)])
def test_the_first_scores_of_a_loop_get_no_hotspot_clipped(tmp_path, output_bias):
    """The bias -4.2 fits the job's label rate. From 0, the scores overshoot that rate."""
    rates = [0.1] + [0.01] * (WORKER_COUNT - 1)
    assert simulate_loop(tmp_path, rates, True, 50, [32, 32], output_bias).clipped_workers == ()
