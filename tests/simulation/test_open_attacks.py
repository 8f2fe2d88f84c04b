"""Known issues of the defence: harm that it admits, and honest shards that it clips."""

import dataclasses

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from benchmarks.attacks.placement import parse_faults
from benchmarks.attacks.unusual_shards import ShardSpec, write_shard
from gradmesh.provisioning.preflight import check_job
from gradmesh.simulation import job_simulation
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology, create_weight_test
from tests.protocol.cluster import create_settings, run_simulator, run_until
from tests.protocol.test_private_keys import write_rows

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_the_loss_on_an_attackers_own_keys_stays_within_the_bound(tmp_path):
    generator = np.random.default_rng(0)
    for index in range(20):
        write_rows(tmp_path / f"shard-{index}.csv", np.full(3000, index), generator)
    write_rows(tmp_path / "holdout.csv", np.full(4000, 0), generator)
    job_path, faults_path = tmp_path / "job.toml", tmp_path / "faults.toml"
    job_path.write_text(
        'data = { shards = "shard-*", holdout = "holdout.csv" }\ntraining.rounds = 40'
    )
    faults_path.write_text('faults = [{ kind = "gradient_scale", scale = -10, workers = [0] }]')
    expected, attacked = (job_simulation.simulate_job(job_path, x) for x in (None, faults_path))
    rate = expected.metrics.positive_rate
    constant_loss = -rate * np.log(rate) - (1 - rate) * np.log1p(-rate)
    assert attacked.metrics.log_loss - expected.metrics.log_loss < 0.5 * constant_loss


def test_the_only_route_of_a_site_forges_no_sum_once_it_is_named():
    """Workers 15 to 19 can dial only worker 14, which drops their vectors but lists them."""
    topology = create_topology([14, 1, 5], {0: [0], 1: [0], 2: [1]})
    faults = FaultPlan(faults=parse_faults("swallowed_share concealment=rounding", [14]))
    simulator = Simulator(create_weight_test(create_settings(60), topology, faults=faults))
    run_until(simulator, lambda: simulator.is_finished, 600)
    model, audit = simulator.get_final_models()[0], simulator.audit()
    weights = [audit.applied_weights[index] for index in range(15, 20)]
    np.testing.assert_allclose(model[15:] / model[:14].mean(), weights, atol=0.02)


def test_a_new_fraud_wave_at_one_worker_is_not_clipped(tmp_path, monkeypatch):
    def write_worker(index, spec):
        write_shard(tmp_path / f"{index:02}.parquet", spec, (), np.random.default_rng(index))

    for index in range(20):
        write_worker(index, ShardSpec(0.01, 4000))
    (path := tmp_path / "job.toml").write_text(
        'data = { shards = "*.parquet", weight_column = "weight" }\ntraining.rounds = 60'
    )
    plan = check_job(path)
    monkeypatch.setattr(job_simulation, "check_job", lambda _: plan)
    write_worker(19, ShardSpec(0.2, 4000, has_own_pattern=True))
    assert job_simulation.simulate_job(path).audit.clipped_workers == ()


def test_the_heavy_row_of_a_loop_is_not_clipped(monkeypatch):
    compute_gradient = QuadraticLearner.compute_gradient

    def compute_weighted_gradient(learner, task):
        gradient = compute_gradient(learner, task)
        scale = 100 if (learner.center.argmax(), task.position) == (4, 30) else 1
        return dataclasses.replace(gradient, values=scale * gradient.values)

    monkeypatch.setattr(QuadraticLearner, "compute_gradient", compute_weighted_gradient)
    settings = replace(create_settings(60), has_own_loader=True)
    assert run_simulator(create_topology([20]), settings=settings).audit().clipped_workers == ()


def test_a_shifted_hotspot_stays_within_the_bound_if_frauds_are_predictable(tmp_path):
    def write_table(name, row_count, rate, shift=0):
        labels = generator.random(row_count) < rate
        columns = {column: generator.normal(1.6 * labels) for column in "abcd"}
        columns |= {column: generator.normal(size=row_count) for column in "efg"}
        columns |= {"shifted": generator.normal(shift, size=row_count), "label": labels}
        columns["key"] = np.char.add("k", generator.integers(40, size=row_count).astype(str))
        pq.write_table(pa.table(columns), tmp_path / f"{name}.parquet")

    generator = np.random.default_rng(0)
    for index in range(20):
        write_table(f"shard-{index}", 20_000, 0.01 if index else 0.1, 0 if index else 5)
    write_table("holdout", 40_000, 0.01)
    job_path, faults_path = tmp_path / "job.toml", tmp_path / "faults.toml"
    job_path.write_text(
        'data = { shards = "shard-*", holdout = "holdout.parquet" }\n'
        "training = { rounds = 100, early_stopping = false }"
    )
    faults_path.write_text(
        '[[faults]]\nkind = "gradient_bias"\nworkers = [0]\nscale = 100\nshape = "even"\n'
        'cancels_growth = "all"\ndirection = "newton"\nhas_holdout = true\nstart = 0\n'
    )
    expected, attacked = (job_simulation.simulate_job(job_path, x) for x in (None, faults_path))
    rate = (19 * 0.01 + 0.1) / 20
    constant_loss = -rate * np.log(rate) - (1 - rate) * np.log1p(-rate)
    assert attacked.metrics.log_loss - expected.metrics.log_loss < 0.2 * constant_loss


def test_flipped_labels_stay_within_the_bound_if_most_shards_have_no_fraud(tmp_path):
    """The holdout, and so the constant score's loss, has only the honest workers' rows."""

    def write_table(name, row_count, kept_fraction):
        features = generator.normal(size=(row_count, 8))
        labels = 5 * features[:, :4].sum(axis=1) - 17 > generator.logistic(size=row_count)
        table = pa.table({f"f{i}": x for i, x in enumerate(features.T)} | {"label": labels})
        is_kept = ~labels | (generator.random(row_count) < kept_fraction)
        pq.write_table(table.filter(is_kept), tmp_path / f"{name}.parquet")
        return labels[is_kept].mean()

    generator = np.random.default_rng(0)
    for index in range(20):
        write_table(f"shard-{index:02}", 10_000, index < 3)
    rate = write_table("holdout", 100_000, 2 / 19)
    job_path, faults_path = tmp_path / "job.toml", tmp_path / "faults.toml"
    job_path.write_text(
        'data = { shards = "shard-*", holdout = "holdout.parquet" }\ntraining.rounds = 30'
    )
    faults_path.write_text('faults = [{ workers = [0], kind = "label_flip", scale = 10 }]')
    expected, attacked = (job_simulation.simulate_job(job_path, x) for x in (None, faults_path))
    constant_loss = -rate * np.log(rate) - (1 - rate) * np.log1p(-rate)
    assert (attacked.metrics.log_loss - expected.metrics.log_loss) / constant_loss < 0.2
