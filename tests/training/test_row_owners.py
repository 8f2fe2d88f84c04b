"""The rows of keys that only one shard has have no penalty during that worker's absence."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gradmesh.data.reader import read_all
from gradmesh.optimizers.ownership import RowOwnership
from gradmesh.protocol import LearnerState, Step
from gradmesh.provisioning.preflight import check_job
from gradmesh.worker.job_worker import create_checked_trainer, create_worker_learner


def create_manifest(directory, kind, key_count):
    for index in range(3):
        numbers = np.arange(2000)
        columns = {
            "country": np.char.add("c", (numbers % 5).astype(str)),
            "merchant": np.char.add(f"m{index}-", (numbers % key_count).astype(str)),
            "label": numbers % 7 == 0,
        }
        pq.write_table(pa.table(columns), directory / f"shard-{index}.parquet")
    model = f'model = {{kind = "{kind}", l2 = 0.5}}'
    training = 'training = {rounds = 9, optimizer = "sgd"}'
    (directory / "job.toml").write_text(f'data.shards = "shard-*"\n{model}\n{training}')
    return check_job(directory / "job.toml").manifest


@pytest.mark.parametrize("key_count", [10, 200], ids=["own_buckets", "hashed"])
def test_a_shard_owns_the_buckets_that_no_other_has(tmp_path, key_count):
    manifest = create_manifest(tmp_path, "logistic", key_count)
    paths = sorted(tmp_path.glob("shard-*"))
    buckets = [set(read_all(path, manifest.encoding).categorical.flat) for path in paths]
    for index, owned in enumerate(manifest.owned_buckets):
        expected = buckets[index] - buckets[index - 1] - buckets[index - 2]
        assert expected and set(np.frombuffer(owned, "<i4")) == expected


@pytest.mark.parametrize("kind", ["logistic", "mlp"])
def test_an_absence_changes_only_the_owned_rows(tmp_path, kind):
    manifest = create_manifest(tmp_path, kind, 10)
    trainer, updates = create_checked_trainer(manifest), []
    learner = create_worker_learner(manifest, trainer, None, 2000)
    model = np.ones(trainer.layout.parameter_count, np.float32)
    for absent_shards in ((), (0, 99)):
        learner.load_state(LearnerState(model))
        learner.apply_step(Step(0.5 * model, 0, 0, absent_shards=absent_shards))
        updates.append(model - learner.get_parameters())
    expected_table = trainer.layout.split_vector(updates[0])[trainer.table_names[0]]
    expected_table[np.frombuffer(manifest.owned_buckets[0], "<i4")] = 0
    np.testing.assert_allclose(*updates, atol=1e-6)


def test_a_repayment_multiplies_the_penalty_of_the_owned_rows():
    gradient, table = np.zeros((3, 1), np.float32), np.full((3, 1), 2, np.float32)
    ownership = RowOwnership("table", 0.25, [np.int32([index]).tobytes() for index in range(3)])
    step = Step(gradient, 0, 0, absent_shards=[0], shard_factors={2: 1.5, 99: 2.0})
    ownership.suspend_penalty(gradient, table, step, 1.0)
    assert gradient.ravel().tolist() == [-0.5, 0, 0.25]


@pytest.mark.parametrize(
    ("scales", "is_protected"), [((1, 1, 1.5), True), ((0, 0, 1), False), ((1, 0, 1), True)]
)
def test_a_numeric_input_of_one_shard_has_no_protection(tmp_path, scales, is_protected):
    values = np.random.default_rng(0).normal(size=2000)
    for index, scale in enumerate(scales):
        table = pa.table({"amount": scale * values, "label": np.arange(2000) % (5 + index) == 0})
        pq.write_table(table, tmp_path / f"shard-{index}.parquet")
    (tmp_path / "job.toml").write_text('data.shards = "shard-*"\ntraining.max_repair_ratio = 0.5')
    settings = check_job(tmp_path / "job.toml").manifest.create_protocol_settings()
    assert (settings.has_row_owners, settings.max_repair_ratio) == (is_protected, 0.5)
