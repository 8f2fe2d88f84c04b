"""Learners follow overrides, and a continuous one keeps a moving average."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gradmesh.client.report import evaluate_holdout
from gradmesh.data.batch import Batch
from gradmesh.data.config import DataConfig
from gradmesh.optimizers.config import TrainingConfig
from gradmesh.optimizers.schedule import compute_learning_rate
from gradmesh.protocol import MAX_ROUNDS, GradientTask, LearnerState, ProtocolSettings, Step
from gradmesh.provisioning.preflight import check_job
from gradmesh.training.config import ModelConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.learner import create_learner
from gradmesh.training.mlp import MlpTrainer
from gradmesh.training.moving_average import get_average
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler, create_worker_learner
from gradmesh.worker.shard_learner import ShardLearner
from tests.data.splits import open_worker, write_rows


class RecordingTrainer:
    """Its gradient is always 1."""

    layout = ParameterLayout([TensorSpec("weights", (2,))])

    def __init__(self):
        self.batches = []

    def create_parameters(self, seed):
        return np.zeros(2, np.float32)

    def compute_gradient(self, parameters, batch):
        self.batches.append(batch.numeric[:, 0].tolist())
        return 1.0, np.ones(2, np.float32)


def read_numbered_rows(step_index):
    numbers = np.arange(4 * step_index, 4 * step_index + 4, dtype=np.float32)
    return Batch(numbers[:, None], np.zeros((4, 0), np.int32), np.zeros(4, np.float32))


def create_recording_learner(**settings):
    config = TrainingConfig(batch_size=4, optimizer="sgd", learning_rate=0.5, **settings)
    trainer, source = RecordingTrainer(), SimpleNamespace(read_batch=read_numbered_rows)
    return create_learner(trainer, source, 1.0, config), trainer


def take_steps(learner, positions, overrides=None):
    for position in positions:
        learner.apply_step(Step(np.ones(2, np.float32), position, 0, overrides=overrides or {}))


def read_changed_batches(tmp_path, row_count, first_size, batch_size, cursor, minibatch_count):
    """Return the rows of each minibatch of a gradient, and the cursor after it."""
    write_rows(tmp_path, "a.parquet", range(row_count))
    overrides, trainer = {"training.batch_size": batch_size}, RecordingTrainer()
    settings = ProtocolSettings(rounds=9, local_steps=minibatch_count, batch_size=first_size)
    task = GradientTask(
        cursor, settings.apply_overrides(overrides).local_steps, 0, overrides=overrides
    )
    with open_worker(tmp_path, "identifier", first_size) as worker:
        learner = create_learner(trainer, worker.shard, 1.0, TrainingConfig(batch_size=first_size))
        gradient = ShardLearner(learner, worker.shard, DataConfig(shards=())).compute_gradient(task)
    return trainer.batches, gradient.next_step_index


@pytest.mark.parametrize(("batch_size", "cursor"), [(3, 14), (8, 16), (9, 18)])
def test_a_changed_batch_has_its_size_and_repeats_no_row(tmp_path, batch_size, cursor):
    batches, next_cursor = read_changed_batches(tmp_path, 100, 4, batch_size, 12, 2)
    assert next_cursor == cursor and list(map(len, batches)) == [batch_size] * 2
    assert len(set(np.ravel(batches))) == 2 * batch_size


@pytest.mark.parametrize("batch_size", [1, 3, 6])
def test_a_changed_batch_weights_the_rows_of_a_small_shard_equally(tmp_path, batch_size):
    batches, _ = read_changed_batches(tmp_path, 4, 4, batch_size, 0, 40)
    assert np.bincount(np.ravel(batches).astype(int)).tolist() == [10 * batch_size] * 4


@pytest.mark.parametrize("batch_size", [3, 7, 10, 35])
def test_a_changed_batch_skips_no_row(tmp_path, batch_size):
    cursor = 2 * (210 // batch_size) * -(-batch_size // 4)
    batches, _ = read_changed_batches(tmp_path, 210, 4, batch_size, cursor, 210 // batch_size)
    assert sorted(np.ravel(batches)) == list(range(210))


def test_a_step_has_the_rate_of_a_job_with_the_changed_keys():
    learner, _ = create_recording_learner(rounds=10, warmup_fraction=0)
    overrides = {"training.learning_rate": 0.25, "training.rounds": 40}
    take_steps(learner, [30], overrides)
    assert learner.get_parameters()[0] == -0.25 * (1 - 30 / 40)
    assert learner.compute_gradient(GradientTask(0, 1, 30, overrides=overrides)).rate == 0.125


@pytest.mark.parametrize("schedule", ["linear", "constant"])
def test_a_continuous_rate_is_constant_between_the_warm_up_and_the_decay(schedule):
    config = TrainingConfig(mode="continuous", rounds=10**6, learning_rate=1.0, schedule=schedule)
    positions = [40, 5000, 10**6 - 400, 10**6 - 100, 10**6]
    assert [compute_learning_rate(config, position) for position in positions] == [1, 1, 1, 0.25, 0]


def test_the_average_lags_by_half_of_the_decay_and_is_part_of_the_state():
    settings = {"mode": "continuous", "rounds": MAX_ROUNDS, "schedule": "constant"}
    (learner, _), (restarted, _) = (create_recording_learner(**settings) for _ in range(2))
    take_steps(learner, range(3003))
    state = learner.save_state()
    state = LearnerState(state.parameters, [b"".join(state.optimizer_parts)])
    assert np.array_equal(get_average(state), learner.average)
    restarted.load_state(state)
    for item in (learner, restarted):
        take_steps(item, range(3003, 4000))

    assert np.array_equal(restarted.average, learner.average)
    lag_rounds = (learner.average - learner.get_parameters()) / 0.5
    np.testing.assert_allclose(lag_rounds, 200, rtol=0.05)


def test_a_continuous_network_does_not_memorize_rare_keys(tmp_path):
    generator, row_count, key_count = np.random.default_rng(0), 150_000, 30_000
    effects = generator.normal(0, 1, key_count)
    for name in ("shard", "holdout"):
        values, keys = (
            generator.normal(size=row_count),
            generator.integers(key_count, size=row_count),
        )
        labels = generator.logistic(size=row_count) < values + effects[keys] - 2
        columns = {"value": values, "merchant": [f"m{key}" for key in keys], "label": labels}
        pq.write_table(pa.table(columns), tmp_path / f"{name}.parquet")
    tables = '[model]\nkind = "mlp"\n[training]\nmode = "continuous"\nvalidation_fraction = 0'
    (tmp_path / "job.toml").write_text(f'data.shards = "shard.parquet"\n{tables}')
    manifest = check_job(tmp_path / "job.toml").manifest
    trainer, sampler = (
        create_checked_trainer(manifest),
        create_sampler(manifest, 0, tmp_path / "shard.parquet"),
    )
    learner, losses = create_worker_learner(manifest, trainer, sampler, row_count), []
    for position in range(4000):
        gradient = learner.compute_gradient(GradientTask(2 * position, 2, position))
        learner.apply_step(Step(gradient.values, position, 0, tables=gradient.tables))
        if position % 1000 == 999:
            losses.append(
                evaluate_holdout(manifest, learner.average, tmp_path / "holdout.parquet").log_loss
            )
    assert losses[-1] < 1.01 * min(losses)


@pytest.mark.parametrize("key_count", [10, 2**16])
@pytest.mark.parametrize("optimizer", ["soap", "sgd"])
def test_a_step_during_the_penalty_warmup_is_that_of_a_lower_penalty(optimizer, key_count):
    def compute_step(l2, l2_warmup_rounds):
        config = TrainingConfig(optimizer=optimizer, l2_warmup_rounds=l2_warmup_rounds)
        trainer = MlpTrainer(ModelConfig(kind="mlp", l2=l2), encoding)
        learner = create_learner(trainer, source, 1.0, config, owned_buckets=[b"\3\0\0\0"])
        learner.load_state(LearnerState(np.ones(trainer.layout.parameter_count, np.float32) / 8))
        gradient = learner.compute_gradient(GradientTask(0, 1, 49))
        learner.apply_step(Step(gradient.values, 49, 0, absent_shards=[0], tables=gradient.tables))
        return learner.get_parameters()

    sizes = {"bucket_count": key_count, "categorical_count": 1, "numeric_count": 1}
    encoding = SimpleNamespace(**sizes, positive_rate=0.5, effective_row_count=1)
    batch = Batch(np.ones((2, 1), np.float32), np.int32([[1], [2]]), np.float32([0, 1]))
    source = SimpleNamespace(read_batch=lambda _: batch)
    np.testing.assert_array_equal(compute_step(0.5, 99), compute_step(0.125, 0))
    np.testing.assert_array_equal(compute_step(0.5, 49), compute_step(0.5, 0))
    assert (compute_step(0.5, 99) != compute_step(0.5, 0)).any()
