"""Snapshots with the optimizer's state do not exclude a worker behind a slow link."""

import pytest

from gradmesh.protocol.messages import decode_message
from gradmesh.simulation.faults import Kill
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import assert_equal_weights, create_settings, run_until
from tests.protocol.slow_links import SlowLinkSimulator, count_vectors
from tests.protocol.test_slow_links import finish_job

DISTANT_INDEX = 3


class DenseStateSimulator(SlowLinkSimulator):
    """A dense model's state has the size of seven pushes, and twice that with a savepoint."""

    @staticmethod
    def count_vectors(payload):
        count = count_vectors(payload)
        if version := decode_message(payload).version:
            state_count = 7 * bool(version.optimizer_state or version.ancestor_state)
            count += state_count + (2 + state_count) * bool(version.savepoint)
        return count


def create_job(vector_seconds, round_seconds):
    topology = create_topology([4], outbound_only=[DISTANT_INDEX])
    scenario = create_weight_test(
        create_settings(100), topology, timing=Timing(round_seconds=round_seconds)
    )
    return DenseStateSimulator(scenario, [DISTANT_INDEX], vector_seconds=vector_seconds)


def restart_distant_worker(simulator):
    run_until(simulator, lambda: (simulator.workers[0].get_position() or 0) >= 18, 1000)
    simulator.inject_fault(fault := Kill(workers=(DISTANT_INDEX,)))
    simulator.queue.run_for(5)
    simulator.remove_fault(fault)


EXCEEDS_WAIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no wait is that long")


@pytest.mark.parametrize("vector_seconds", [2.5, 3.5, pytest.param(5.5, marks=EXCEEDS_WAIT)])
def test_a_worker_that_skips_versions_is_in_every_step(vector_seconds):
    finish_job(simulator := create_job(vector_seconds, round_seconds=0.01))
    assert not simulator.count_omissions()


@pytest.mark.parametrize(
    ("vector_seconds", "round_seconds"),
    [(1.8, 0.04), (3.5, 0.04), (1.4, 0.2), pytest.param(3.5, 0.2, marks=EXCEEDS_WAIT)],
)
def test_a_restarted_worker_regains_its_weight(vector_seconds, round_seconds):
    restart_distant_worker(simulator := create_job(vector_seconds, round_seconds))
    finish_job(simulator)
    assert_equal_weights(simulator)
