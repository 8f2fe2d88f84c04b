"""The limit on a hotspot, which depends on the label rates and on a real model's gradients."""

import numpy as np
import pytest

from gradmesh.data.batch import Batch
from gradmesh.gossip.clock import compute_limits, compute_snapshot_index
from gradmesh.gossip.influence.declarations import DeclarationMonitor
from gradmesh.gossip.influence.throttle import OutflowThrottle
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.gossip.testing.scenario import Scenario
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.kernels.vectors import summarize_vector
from gradmesh.protocol import ProtocolSettings
from gradmesh.provisioning.allowances import compute_allowances
from gradmesh.simulation import faults
from gradmesh.training.config import TrainingConfig
from gradmesh.training.label_shift import LabelShifter
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.sensitivity import SensitivityEstimator, select_rows
from gradmesh.training.solver import create_solver

FEATURE_COUNT = 16
ROUND_COUNT = 400
HOTSPOT = 7
LABEL_RATES = np.where(np.arange(20) == HOTSPOT, 0.3, 0.03)


class LogisticTrainer:
    layout = ParameterLayout([TensorSpec("weights", (FEATURE_COUNT,))])

    def predict(self, parameters, batch):
        return 1 / (1 + np.exp(-batch.numeric @ parameters))

    def compute_gradient(self, parameters, batch):
        errors = self.predict(parameters, batch) - batch.labels
        return 0.0, errors @ batch.numeric / len(errors)


class Shard:
    """The first feature is constant, and the others are noise."""

    row_count = 256

    def __init__(self, index):
        self._index = index
        self.positive_count = LABEL_RATES[index] * self.row_count

    def read_batch(self, step_index):
        generator = np.random.default_rng([self._index, step_index])
        features = generator.standard_normal((self.row_count, FEATURE_COUNT), np.float32)
        features[:, 0] = 1
        labels = generator.random(self.row_count) < LABEL_RATES[self._index]
        return Batch(features, np.zeros((self.row_count, 0), np.int32), labels.astype(np.float32))


def train_job(*fault_list, has_label_deviation=True):
    """Return the predicted label rate over the true one, and the quarantined workers."""
    shards = [Shard(index) for index in range(len(LABEL_RATES))]
    allowances = compute_allowances(shards, [1.0] * len(shards), limit=3.0)
    if not has_label_deviation:
        allowances = [allowance._replace(label_deviation=0.0) for allowance in allowances]
    sites, members = create_topology([10, 10])
    config = TrainingConfig(rounds=ROUND_COUNT, learning_rate=0.03, local_steps=1)
    simulator = Simulator(
        Scenario(
            ProtocolSettings(rounds=ROUND_COUNT),
            sites,
            [allowances[member.index].apply_to(member) for member in members],
            -3 * np.eye(FEATURE_COUNT, dtype=np.float32)[0],
            lambda index: create_solver(LogisticTrainer(), shards[index], config),
            faults=faults.FaultPlan(faults=fault_list),
        )
    )
    simulator.run()
    predicted_rate = 1 / (1 + np.exp(-simulator.get_final_models()[0][0]))
    members = simulator.workers[0].get_status().members
    return predicted_rate / LABEL_RATES.mean(), [m.index for m in members if m.quarantine_reason]


def test_honest_hotspot_counts_in_full():
    assert train_job() == (pytest.approx(1, abs=0.03), [])


def test_scaled_hotspot_is_held_at_its_honest_influence_only_with_its_label_deviation(monkeypatch):
    attack = faults.GradientScale(scale=10, workers=(HOTSPOT,), start=0)
    assert train_job(attack) == (pytest.approx(1, abs=0.1), [HOTSPOT])
    # Without the label deviation, only the gradient that the attacker declares can convict it.
    monkeypatch.setattr(DeclarationMonitor, "_check_gradient", lambda *_: None)
    assert train_job(attack, has_label_deviation=False)[0] > 1.3


def test_hotspot_has_no_allowance_against_its_label_deviation(monkeypatch):
    monkeypatch.setattr(OutflowThrottle, "compute_label_shift", lambda *_: 0.0)
    ratio, quarantined = train_job(faults.GradientScale(scale=-10, workers=(HOTSPOT,), start=0.1))
    assert quarantined == [HOTSPOT]
    assert ratio == pytest.approx(LABEL_RATES[0] / LABEL_RATES.mean(), rel=0.1)


def test_label_rate_of_a_quarantined_hotspot_is_restored():
    """The other shards alone have 0.69 of the job's label rate."""
    attack = faults.SwallowedShare(workers=(HOTSPOT,), start=0.1)
    assert train_job(attack) == (pytest.approx(1, abs=0.1), [HOTSPOT])


def test_label_shift_is_complete_although_most_minibatches_have_no_positive_row():
    trainer, model = LogisticTrainer(), np.zeros(FEATURE_COUNT, np.float32)
    shifter, changes = LabelShifter(trainer), []
    for step_index in range(1000):
        batch = select_rows(Shard(0).read_batch(step_index), np.arange(Shard.row_count) < 16)
        gradient = trainer.compute_gradient(model, batch)[1]
        changes.append(np.zeros_like(model) + shifter.compute_change(model, batch, gradient, 0.005))
    assert np.mean(changes, axis=0)[0] == pytest.approx(-0.005, rel=0.03)


def test_noise_does_not_inflate_the_sensitivity():
    model = np.zeros(FEATURE_COUNT, np.float32)
    estimates = []
    for index in range(HOTSPOT):
        estimator, shard = SensitivityEstimator(LogisticTrainer()), Shard(index)
        assert estimator.add_batch(model, shard.read_batch(0)) is None
        estimates += [estimator.add_batch(model, shard.read_batch(i)) for i in range(1, 9)][2:]
    assert np.median(np.linalg.norm(estimates, axis=1)) == pytest.approx(1, abs=0.03)
    expected = summarize_vector(-np.eye(FEATURE_COUNT)[0]).projection
    assert np.mean(estimates, axis=0) @ expected > 0.9


@pytest.mark.parametrize(
    ("member_count", "expected"), [(100, [10, 50, 90, 130]), (900, [10, 50, 130, 290, 330, 650])]
)
def test_large_cluster_takes_early_snapshots(member_count, expected):
    limits = compute_limits(ProtocolSettings(rounds=2000), member_count)
    indexes = [compute_snapshot_index(p, 2000, limits) for p in range(expected[-1] + 1)]
    assert np.searchsorted(indexes, range(1, indexes[-1] + 1)).tolist() == expected
