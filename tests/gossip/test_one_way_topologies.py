"""The defence must not slow honest jobs on sites with one-way rules."""

import dataclasses

import numpy as np

from gradmesh.gossip.audit.applied_weights import measure_applied_weights
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.testing.quadratic import QuadraticSolver, create_topology, create_weight_test
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import ProtocolSettings
from tests.gossip.cluster import measure_weight_error

SITE_COUNT = 6
NOISE_DIMENSION = 128


class NoisySolver:
    def __init__(self, index):
        self._rng = np.random.default_rng(index)

    def run_steps(self, task):
        return QuadraticSolver(self._rng.standard_normal(NOISE_DIMENSION), 0.05).run_steps(task)


def create_chain(site_size, **settings):
    dials = {site: [site, max(site - 1, 0)] for site in range(SITE_COUNT)}
    topology = create_topology([site_size] * SITE_COUNT, dials, range(1, site_size * SITE_COUNT, 2))
    return create_weight_test(ProtocolSettings(**settings), topology)


def test_link_limits_keep_the_effective_node_count_of_a_small_core():
    scenario = dataclasses.replace(
        create_chain(10, rounds=400),
        initial_model=np.zeros(NOISE_DIMENSION),
        create_solver=NoisySolver,
    )
    simulator = Simulator(scenario)
    while simulator.progress < 0.55:
        simulator.step()
    traces = {index: worker.core.get_trace() for index, worker in simulator.workers.items()}
    measured = measure_applied_weights(traces, scenario.settings.tracking, first_round=80)
    assert measured.effective_node_count > 0.88 * len(traces)


def test_chain_reaches_equal_weights_without_oscillation():
    simulator = Simulator(create_chain(6, rounds=400))
    simulator.run()
    assert measure_weight_error(simulator) < 0.01


def test_large_cluster_has_joined_before_the_clock_leaves_the_first_rounds():
    simulator = Simulator(create_chain(50, rounds=400))
    while simulator.progress < 0.02:
        simulator.step()
    assert all(worker.phase == Phase.TRAINING for worker in simulator.workers.values())
