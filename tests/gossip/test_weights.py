"""With default settings, every worker has the same weight in the objective."""

import numpy as np
import pytest

from gradmesh.gossip.actions import Send
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.messages import Reply, Request
from gradmesh.gossip.testing.quadratic import create_topology, create_weight_test
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import ProtocolSettings
from gradmesh.simulation.cluster import SimulationError
from gradmesh.simulation.faults import FaultPlan, Kill, MessageFaults, Partition, Pause, Slow
from gradmesh.simulation.scenario import Timing
from tests.gossip.cluster import (
    WEIGHT_TOLERANCE,
    create_scenario,
    measure_weight_error,
    run_cluster,
)

DEFAULT_SETTINGS = ProtocolSettings(rounds=1500)
# A message between sites takes three rounds.
WIDE_AREA = Timing(remote_latency_seconds=0.03)
SITE_RULES = {
    "ring": {0: [0, 1], 1: [1, 2], 2: [2, 3], 3: [3, 0]},
    "star": {0: [0], 1: [1, 0], 2: [2, 0], 3: [3, 0]},
    "chain": {0: [0], 1: [1, 0], 2: [2, 1], 3: [3, 2]},
}


def assert_equal_weights(topology, **options):
    simulator = Simulator(create_weight_test(DEFAULT_SETTINGS, topology, **options))
    simulator.run()
    assert measure_weight_error(simulator) < WEIGHT_TOLERANCE
    assert simulator.audit().passed
    models = np.array(list(simulator.get_final_models().values()))
    distance = np.linalg.norm(models - models[0], axis=1).max()
    assert distance < DEFAULT_SETTINGS.tracking.consensus_tolerance


def test_weights_are_equal_with_half_the_workers_outbound_only():
    assert_equal_weights(create_topology([8], outbound_only=[1, 3, 5, 7]))


def test_weights_are_equal_with_a_site_that_accepts_no_connection():
    assert_equal_weights(create_topology([3, 4], outbound_only=[3, 4, 5, 6]), timing=WIDE_AREA)


@pytest.mark.parametrize("speed", [1 / 3, 1 / 10])
def test_weights_are_equal_with_slow_workers(speed):
    faults = FaultPlan(faults=(Slow(workers=(1, 5), speed=speed),))
    assert_equal_weights(create_topology([7], outbound_only=[5]), faults=faults)


@pytest.mark.parametrize("layout", SITE_RULES)
def test_weights_are_equal_for_sites_with_one_way_rules_and_delay(layout):
    assert_equal_weights(create_topology([2, 3, 1, 2], SITE_RULES[layout]), timing=WIDE_AREA)


def test_transient_faults_cause_no_reset_and_keep_weights_equal():
    cluster = run_cluster(
        Kill(workers=(1,), start=0.2, end=0.2),
        Kill(workers=(0, 4), start=0.4, end=0.43),
        Pause(workers=(2,), start=0.5, end=0.55),
        Partition(sites=("site-1",), start=0.6, end=0.68),
        Kill(workers=tuple(range(6)), start=0.75, end=0.75),
        settings=DEFAULT_SETTINGS,
        topology=create_topology([4, 2], outbound_only=[3]),
        messages=MessageFaults(loss_rate=0.05, duplicate_rate=0.05, reorder_rate=0.05),
        learning_rate=0.05,
    )
    assert cluster.get_resets() == []
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


def test_weight_test_detects_a_worker_that_keeps_its_gradient():
    class GradientHidingCore(WorkerCore):
        def finish_round(self, result, now):
            if self.get_status(now).index == 0:
                result.gradient[:] = 0
            super().finish_round(result, now)

    cluster = run_cluster(core_type=GradientHidingCore)
    assert measure_weight_error(cluster) > WEIGHT_TOLERANCE


class CallbackCore(WorkerCore):
    """Has a planted bug: it dials each worker that it replies to."""

    def poll(self, now):
        actions = super().poll(now)
        replies = [a for a in actions if isinstance(a, Send) and isinstance(a.message, Reply)]
        return actions + [Send(a.peer, Request(a.message.header, 1, False)) for a in replies]


@pytest.mark.parametrize(
    "topology",
    [create_topology([2], outbound_only=[1]), create_topology([1, 1], {0: [0], 1: [1, 0]})],
    ids=["outbound_only", "site_rule"],
)
def test_simulator_detects_a_dial_against_the_rules(topology):
    with pytest.raises(SimulationError, match="worker 0 used a link to 1, which it may not dial"):
        Simulator(create_scenario(topology=topology, core_type=CallbackCore)).run()
