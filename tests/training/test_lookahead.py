"""A waiting worker adds minibatches to its next gradient of the sparse tables."""

import dataclasses
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Gradient, GradientTask, LearnerState, Step, TableRows, TensorProfile
from gradmesh.protocol.reduce.contributor import Contributor, Pace
from gradmesh.provisioning.preflight import check_job
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.learner import create_learner
from gradmesh.training.lookahead import LookaheadLearner
from tests.optimizers.steps import create_config
from tests.protocol.cluster import create_settings
from tests.protocol.parents import CONTEXT, create_context
from tests.training.problems import create_batch, create_encoding

ENCODING = create_encoding(key_count=1 << 15)
ROUNDS, WORKER_COUNT, CURSOR_COUNT = 40, 4, 400


def create_module_trainer():
    torch = pytest.importorskip("torch")
    from gradmesh.pytorch import TorchTrainer

    class Network(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.table = torch.nn.Embedding(ENCODING.bucket_count, 8)
            self.layers = torch.nn.Sequential(torch.nn.BatchNorm1d(16), torch.nn.Linear(16, 1))

        def forward(self, numeric, categorical):
            return self.layers(self.table(categorical).flatten(1))

    return TorchTrainer(ModelConfig(), Network)


def create_built_in_trainer():
    return create_trainer(ModelConfig(kind="mlp", l2=0.01), ENCODING)


def create_test_learner(trainer, lookahead_steps):
    source = SimpleNamespace(read_batch=lambda index: create_batch(ENCODING, 3, seed=index))
    config = create_config(local_steps=2, lookahead_steps=lookahead_steps)
    return create_learner(trainer, source, 1.0, config)


def apply_gradient(learner, gradient, position):
    tables = [rows._replace(values=rows.values.copy()) for rows in gradient.tables]
    learner.apply_step(Step(gradient.values.copy(), position, 0, gradient.usage, tables=tables))


def expand_table(gradient):
    [rows] = gradient.tables
    assert (np.diff(rows.indexes) > 0).all()
    table = np.zeros((ENCODING.bucket_count, rows.values.shape[1]))
    table[rows.indexes] = rows.values
    return table


@pytest.mark.parametrize("create", [create_built_in_trainer, create_module_trainer])
def test_only_the_table_has_the_minibatches_of_the_previous_model(create):
    learner = create_test_learner(create(), 3)
    first = learner.compute_gradient(GradientTask(0, 2, 0))
    initial = learner.save_state()
    assert [first.lookahead.compute_part() for _ in range(3)] == [True, True, False]
    np.testing.assert_array_equal(learner.get_parameters(), initial.parameters)
    apply_gradient(learner, first, 0)
    learner.compute_gradient(GradientTask(2, 1, 1, has_zero_labels=True))
    actual = learner.compute_gradient(GradientTask(2, 2, 1))

    reference = create_test_learner(create(), 0)
    stale = reference.compute_gradient(GradientTask(2, 3, 0))
    reference.load_state(learner.save_state())
    fresh = reference.compute_gradient(GradientTask(5, 2, 1))
    assert (actual.next_step_index, actual.lookahead.used_count) == (7, 3)
    np.testing.assert_array_equal(actual.values, fresh.values)
    expected = (3 * expand_table(stale) + 2 * expand_table(fresh)) / 5
    np.testing.assert_allclose(expand_table(actual), expected, rtol=1e-4, atol=1e-7)


@pytest.mark.parametrize("event", ["load", "two steps", "same cursor"])
def test_a_lookahead_of_another_model_or_cursor_is_discarded(event):
    learner = create_test_learner(create_built_in_trainer(), 3)
    first, cursor = learner.compute_gradient(GradientTask(0, 2, 0)), 2 * (event != "same cursor")
    assert first.lookahead.compute_part()
    for position in range(1 + (event == "two steps")):
        apply_gradient(learner, first, position)
    if event == "load":
        learner.load_state(learner.save_state())
    assert not first.lookahead.compute_part()
    assert learner.compute_gradient(GradientTask(cursor, 2, 1)).next_step_index == cursor + 2


class CountingLearner:
    """Its table has a row for each minibatch, with its uses and the sum of its models' ages."""

    def __init__(self, index):
        self.index, self.model = index, np.zeros(1 + 2 * WORKER_COUNT * CURSOR_COUNT)

    def compute_gradient(self, task):
        indexes = self.index * CURSOR_COUNT + task.step_index + np.arange(task.step_count)
        rows = TableRows(indexes, np.tile([1, self.model[0]], (task.step_count, 1)))
        return Gradient(np.ones(1), 1.0, task.step_index + task.step_count, tables=[rows])

    def apply_step(self, step):
        [(indexes, values)], table = step.tables, self.model[1:].reshape(-1, 2)
        table[indexes, 0] += 1
        table[indexes, 1] += self.model[0] - values[:, 1] / values[:, 0]
        self.model[0] += 1

    def get_parameters(self):
        return self.model

    def save_state(self):
        return LearnerState(self.model.copy())

    def load_state(self, state):
        self.model = state.parameters.copy()


@pytest.mark.parametrize("has_faults", [False, True])
def test_each_minibatch_of_a_job_counts_once_and_is_at_most_one_step_old(has_faults):
    tensors = TensorProfile(1, 1), TensorProfile(WORKER_COUNT * CURSOR_COUNT, 2, is_sparse=True)
    settings = replace(create_settings(ROUNDS, share_bits=64), tensors=tensors, max_total_age=0)
    kills = [
        {"kind": "kill", "workers": [i], "start": 0.2 * i + 0.1, "end": 0.2 * i + 0.15}
        for i in range(WORKER_COUNT)
    ]
    scenario = create_weight_test(
        settings,
        create_topology([2, 2]),
        faults=msgspec.convert({"faults": kills * has_faults}, FaultPlan),
        timing=Timing(round_seconds=0.05, remote_latency_seconds=0.05),
    )
    config = TrainingConfig(lookahead_steps=6)
    simulator = Simulator(
        dataclasses.replace(
            scenario,
            initial_model=CountingLearner(0).model,
            create_learner=lambda index: LookaheadLearner(CountingLearner(index), config),
        )
    )
    simulator.run_until_finished()
    counts, ages = simulator.get_final_models()[0][1:].reshape(WORKER_COUNT, -1, 2).round(3).T
    for row in counts.T:
        assert row.sum() >= 4 * ROUNDS and (row[: int(row.sum())] == 1).all()
    assert set(ages[counts > 0]) == {0, 1}


@pytest.mark.parametrize(
    ("site_sizes", "rounds", "tables", "expected"),
    [
        ([10, 10], 5, "", 6),
        ([10, 10], 20, "", 3),
        ([10, 10], 100, "", 0),
        ([20], 5, "", 0),
        ([2, 2], 5, "", 0),
        ([2, 2], 5, "training.lookahead_steps = 9", 9),
        ([10, 10], 5, "tracking.overlap = true", 0),
    ],
)
def test_the_default_reads_only_spare_rows_of_a_large_job_across_sites(
    tmp_path, monkeypatch, site_sizes, rounds, tables, expected
):
    monkeypatch.setattr("gradmesh.training.built_in.MIN_SPARSE_ROW_COUNT", 1)
    for index in range(sum(site_sizes)):
        keys = np.random.default_rng(index).integers(50, size=200 + 100 * index)
        columns = {"key": np.char.add("k", keys.astype(str)), "label": keys % 2}
        pq.write_table(pa.table(columns), tmp_path / f"{index:02}.parquet")
    hosts = [[f"site{i}-{j}:7400" for j in range(size)] for i, size in enumerate(site_sizes)]
    sites = [f'name = "s{i}", workers = {len(h)}, addresses = {h}' for i, h in enumerate(hosts)]
    (tmp_path / "job.toml").write_text(
        f'sites = [{{{"}, {".join(sites)}}}]\ndata.shards = "*.parquet"\n'
        f"training.rounds = {rounds}\ntraining.batch_size = 2\n{tables}"
    )
    assert check_job(tmp_path / "job.toml").manifest.job.training.lookahead_steps == expected


@pytest.mark.parametrize(
    ("gradient_seconds", "delay_seconds", "expected_count"),
    [(0.2, 0.3, 6), (0.2, 5.0, 6), (1.0, 1.1, 2), (1.6, 1.7, 0)],
    ids=["fast", "fast_in_a_long_round", "slow", "late"],
)
def test_no_part_starts_that_would_delay_the_next_step(
    gradient_seconds, delay_seconds, expected_count
):
    """A round takes 2 s, and a part half as long as the gradient."""
    tensors = TensorProfile(1, 1), TensorProfile(WORKER_COUNT * CURSOR_COUNT, 2, is_sparse=True)
    settings = replace(CONTEXT.settings, tensors=tensors, local_steps=2)
    learner = LookaheadLearner(CountingLearner(0), TrainingConfig(local_steps=2, lookahead_steps=6))
    context = create_context(CONTEXT.roster.membership, settings, len(learner.get_parameters()))
    contributor, count = Contributor(settings, 0, learner, None), 0
    action = contributor.start_gradient(context, Pace(0.4, 2.0), 0.0)
    action.finish(action.run(), gradient_seconds)
    while action := contributor.start_lookahead(Pace(0.4, 2.0, 0.0, delay_seconds)):
        count, delay_seconds = count + 1, delay_seconds + gradient_seconds / 2
        action.finish(action.run(), delay_seconds)
    assert count == expected_count
