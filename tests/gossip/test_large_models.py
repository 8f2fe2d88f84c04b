"""The compressed pulls and commits of large models, forced on for small ones."""

import dataclasses

import msgspec
import numpy as np
import pytest

from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks
from gradmesh.gossip.accounts import PushSent
from gradmesh.gossip.commits import CommitWriter
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import Generation, Push, Request, decode_message
from gradmesh.gossip.state import create_state, recover_state
from gradmesh.gossip.testing.quadratic import QuadraticSolver, create_topology
from gradmesh.kernels.shares import decode_share, encode_share
from gradmesh.protocol import TrackingConfig
from gradmesh.simulation.faults import DiskLoss, Kill, MessageFaults, Partition
from tests.gossip.cluster import (
    SHORT_NETWORK,
    WEIGHT_TOLERANCE,
    Cluster,
    create_scenario,
    create_settings,
    measure_weight_error,
    run_cluster,
)

COMPRESSED = TrackingConfig(large_model_parameters=1)
LOSSY = MessageFaults(loss_rate=0.1, duplicate_rate=0.1, reorder_rate=0.1)


def run_quadratic(centers, curvature, initial_model, *faults, rounds=400, bits=8, **options):
    tracking = msgspec.structs.replace(COMPRESSED, share_bits=bits)
    scenario = create_scenario(
        *faults, settings=create_settings(rounds, tracking=tracking), **options
    )
    cluster = Cluster(
        dataclasses.replace(
            scenario,
            initial_model=initial_model,
            create_solver=lambda index: QuadraticSolver(centers[index], 0.1, curvature),
        )
    )
    cluster.run()
    return cluster


def test_weight_test_passes_across_sites_with_outbound_only_workers():
    cluster = run_cluster(
        settings=create_settings(600, tracking=COMPRESSED),
        topology=create_topology([4, 4], outbound_only=(1, 2, 5)),
        learning_rate=0.05,
    )
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize("bits", [4, 8])
def test_coordinates_of_every_scale_converge_under_message_faults(bits):
    rng = np.random.default_rng(0)
    centers = rng.standard_normal((5, 5000)) * 10.0 ** rng.uniform(-3, 1, 5000)
    cluster = run_quadratic(centers, 1.0, np.zeros(5000), rounds=900, bits=bits, messages=LOSSY)
    for model in cluster.get_final_models().values():
        assert np.abs(model - centers.mean(axis=0)).max() < 1e-6
    cluster.assert_promises()


@pytest.mark.parametrize("bits", [4, 8])
def test_frozen_parameters_keep_their_bits_and_a_late_worker_adopts_the_result_exactly(bits):
    rng = np.random.default_rng(0)
    centers, initial_model = np.split(rng.standard_normal((6, 300), np.float32), [5])
    is_trained = np.arange(300) % 3 > 0
    cluster = run_quadratic(
        centers,
        is_trained.astype(np.float32),
        initial_model[0],
        Kill(workers=(1,), start=0.2, end=0.22),
        DiskLoss(workers=(2,), start=0.4),
        Partition(workers=(3,), start=0.8, end=1.1),
        bits=bits,
    )
    models = cluster.get_final_models()
    assert len(models) == 5
    for model in models.values():
        assert model[~is_trained].tobytes() == initial_model[0, ~is_trained].tobytes()
        assert np.linalg.norm(model - models[0]) < 1e-4 * np.linalg.norm(models[0])
    others = np.array([model for index, model in models.items() if index != 3])
    assert ((others.min(axis=0) <= models[3]) & (models[3] <= others.max(axis=0))).all()


def test_a_medium_model_logs_deltas_that_restore_the_published_model():
    generator = np.random.default_rng(0)
    state = create_state("job", 0, generator.standard_normal(5000, np.float32))
    writer = CommitWriter(state, TrackingConfig().large_model_parameters)
    records = [writer.begin_commit(Phase.TRAINING, has_round=False).record]
    for _ in range(3):
        model = state.model + 0.01 * generator.standard_normal(5000, np.float32)
        writer.update_model(model)
        records.append(writer.begin_commit(Phase.TRAINING, has_round=True).record)
    assert len(records[-1]) < 1.1 * 5000
    assert recover_state(records).model.tobytes() == writer.finish_commit().model.tobytes()
    assert state.model == pytest.approx(model, abs=1e-3)
    assert writer.take_exact_model() is model


def test_a_round_sends_two_bytes_for_each_parameter():
    centers = np.random.default_rng(0).standard_normal((5, 40_000), np.float32)
    cluster = run_quadratic(centers, 1.0, np.zeros(40_000, np.float32), rounds=150)
    round_count = sum(worker.round_count for worker in cluster.workers.values())
    # The consensus phase and the control data account for the rest.
    assert 2 < cluster.sent_bytes / round_count / 40_000 < 2.6


def test_four_bits_nearly_halve_the_bytes_of_a_round():
    centers = np.random.default_rng(0).standard_normal((5, 40_000), np.float32)
    cluster = run_quadratic(centers, 1.0, np.zeros(40_000, np.float32), rounds=150, bits=4)
    round_count = sum(worker.round_count for worker in cluster.workers.values())
    assert 1 < cluster.sent_bytes / round_count / 40_000 < 1.6


class MeteredCluster(Cluster):
    cross_site_bytes = 0

    def transmit(self, sender, receiver, is_request, payload):
        message = decode_message(payload)
        push = message.push if isinstance(message, Request) else None
        if self._sites[sender] != self._sites[receiver]:
            self.cross_site_bytes += len(message.model or b"") + len(push.share if push else b"")
        super().transmit(sender, receiver, is_request, payload)


@pytest.mark.parametrize("cap", [0.025, None])
def test_cross_site_cap_holds_and_changes_no_weight(cap):
    network = msgspec.structs.replace(SHORT_NETWORK, cross_site_mbit_per_second=cap)
    settings = create_settings(900, network=network)
    scenario = create_scenario(
        settings=settings, topology=create_topology([3, 3]), learning_rate=0.03
    )
    cluster = MeteredCluster(scenario)
    cluster.run()
    mbit_per_second = cluster.cross_site_bytes * 8e-6 / cluster.queue.now / 6
    assert (mbit_per_second < 0.025) == (cap is not None)
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


def test_unequal_step_counts_change_no_weight():
    centers = np.eye(5)

    class RepeatingSolver(QuadraticSolver):
        def run_steps(self, task):
            results = []
            for _ in range(2 ** int(self.center.argmax())):
                results.append(super().run_steps(task))
                task = dataclasses.replace(task, model=results[-1].model)
            gradient = np.mean([result.gradient for result in results], axis=0)
            return dataclasses.replace(results[-1], gradient=gradient, step_count=len(results))

    scenario = create_scenario(settings=create_settings(600, tracking=COMPRESSED))
    cluster = Cluster(
        dataclasses.replace(scenario, create_solver=lambda i: RepeatingSolver(centers[i], 0.01))
    )
    cluster.run()
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


@pytest.mark.parametrize("size", [1000, MIN_CHUNK_BYTES])
def test_deltas_restore_the_published_model_and_accumulate_small_steps(size):
    state = create_state("job", 0, np.zeros(size, np.float32))
    state.solver_state = b"moments"
    writer = CommitWriter(state, large_model_parameters=1)
    # The small step is below the resolution of a delta that also holds the large one.
    step = np.resize(np.float32([1, 1e-3]), size)
    records = []
    for _ in range(6):
        record = writer.begin_commit(Phase.TRAINING, has_round=True).record
        assert isinstance(record, Chunks) == (size == MIN_CHUNK_BYTES)
        records.append(bytes(record))
        published = writer.finish_commit()
        writer.update_model((writer.take_exact_model() if records[1:] else state.model) + step)
    recovered = recover_state(records)
    assert recovered.model.tobytes() == published.model.tobytes()
    assert recovered.solver_state == b"moments"
    assert len(records[-1]) < 1.02 * size + 200
    assert writer.take_exact_model() == pytest.approx(6 * step, rel=1e-5)


@pytest.mark.parametrize("push_count", [1, 9])
@pytest.mark.parametrize("is_read_early", [False, True])
def test_a_checkpoint_in_flight_does_not_see_later_shares(push_count, is_read_early):
    state = create_state("job", 0, np.zeros(MIN_CHUNK_BYTES, np.float32))
    ledger, size = state.ledger, len(state.smoothed_gradient)
    share = encode_share(np.ones(size), 8)
    expected = -push_count * decode_share(share, size)
    record = state.encode_checkpoint(gradient_bits=8)
    for peer in range(push_count):
        ledger.accounts.incarnations[peer] = 1
        ledger.record_entry(PushSent(peer, Push(1, 0, Generation(), 0, share)))
    if is_read_early:
        assert np.array_equal(ledger.balance, expected)
    assert not recover_state([bytes(record)]).ledger.balance.any()
    del record
    assert np.array_equal(ledger.balance, expected)
