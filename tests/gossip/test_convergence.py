"""The core computes push-pull gradient tracking, and reaches the exact optimum."""

import dataclasses

import numpy as np
import pytest

from gradmesh.gossip.messages import Reply, Request
from gradmesh.gossip.route_plan import RoutePlan
from gradmesh.gossip.testing.quadratic import QuadraticSolver, create_topology
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import NetworkConfig, ProtocolSettings, TrackingConfig
from gradmesh.simulation.faults import MessageFaults
from tests.gossip.cluster import create_scenario
from tests.gossip.lockstep import LockstepCluster

WORKER_COUNT = 6
LEARNING_RATE = 0.05
CENTERS = np.random.default_rng(1).normal(size=(WORKER_COUNT, 10))
CURVATURES = np.random.default_rng(2).uniform(0.2, 3, CENTERS.shape)
FREQUENT_REROUTING = NetworkConfig(reroute_rounds=7)
TOPOLOGIES = {
    "balanced": create_topology([WORKER_COUNT]),
    "gateways": create_topology([2, 4], {0: [0], 1: [0, 1]}, outbound_only=[4, 5]),
}


def create_quadratic_scenario(settings, topology, **options):
    return dataclasses.replace(
        create_scenario(settings=settings, topology=TOPOLOGIES[topology], **options),
        initial_model=np.zeros(CENTERS.shape[1]),
        create_solver=lambda i: QuadraticSolver(CENTERS[i], LEARNING_RATE, CURVATURES[i]),
    )


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_full_batch_training_reaches_the_optimum_under_message_faults(topology):
    settings = ProtocolSettings(rounds=1200, network=FREQUENT_REROUTING)
    messages = MessageFaults(loss_rate=0.1, duplicate_rate=0.1, reorder_rate=0.1)
    simulator = Simulator(create_quadratic_scenario(settings, topology, messages=messages))
    simulator.run()
    models = np.array(list(simulator.get_final_models().values()))
    optimum = (CURVATURES * CENTERS).sum(axis=0) / CURVATURES.sum(axis=0)
    assert len(models) == WORKER_COUNT
    assert np.linalg.norm(models - optimum, axis=1).max() < 1e-6


def read_matrices(messages, mixing_weights):
    """Return the pull and push matrices that the messages of one round define."""
    pulls, pushes = np.zeros((2, WORKER_COUNT, WORKER_COUNT))
    for sender, receiver, message in messages:
        if isinstance(message, Reply) and message.model:
            pulls[receiver, sender] += mixing_weights[receiver]
        if isinstance(message, Request) and message.push:
            pushes[receiver, sender] += 0.5
    pulls += np.diag(np.where(pulls.any(axis=1), 1 - mixing_weights, 1))
    pushes += np.diag(np.where(pushes.any(axis=0), 0.5, 1))
    return pulls, pushes


def iterate_push_pull(matrices, relayed_counts):
    """Yield the models after each round of push-pull, with one row for each worker."""
    models, gradients, trackers = np.zeros((3, *CENTERS.shape))
    weights, averages = np.ones((2, WORKER_COUNT, 1))
    for pulls, pushes in matrices:
        new_gradients = CURVATURES * (models - CENTERS)
        innovations, gradients = new_gradients - gradients, new_gradients
        averages = np.maximum(0.95 * averages + 0.05 * weights, np.maximum(weights / 2, 1))
        step_sizes = LEARNING_RATE / np.maximum(averages, relayed_counts[:, None])
        models = models - step_sizes * (trackers + innovations)
        yield models
        models = pulls @ models
        trackers = pushes @ (trackers + innovations)
        weights = pushes @ weights


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_cores_in_lockstep_reproduce_the_matrix_form(topology):
    tracking = TrackingConfig(smoothing=0, share_bits=64)
    settings = ProtocolSettings(rounds=1000, network=FREQUENT_REROUTING, tracking=tracking)
    scenario = create_quadratic_scenario(settings, topology)
    cluster, plan = LockstepCluster(scenario), RoutePlan(settings, scenario.create_membership())
    matrices, models = [], []
    for _ in range(100):
        matrices.append(read_matrices(cluster.run_round(), plan.mixing_weights))
        models.append([core.published.model for core in cluster.cores])
    for pulls, pushes in matrices:
        assert (pulls.sum(axis=1) == 1).all()
        assert (pushes.sum(axis=0) == 1).all()
    assert len({pushes.tobytes() for _, pushes in matrices}) > 10
    expected = list(iterate_push_pull(matrices, plan.relayed_counts))
    np.testing.assert_allclose(models, expected, rtol=0, atol=1e-9)
