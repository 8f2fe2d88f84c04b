"""`status` names the worker that slows a job, and does not show a slow one as unreachable."""

import pytest

from gradmesh.client.descriptions import describe_wait
from gradmesh.client.status import JobStatus
from gradmesh.simulation.faults import Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, run_to_position

SLOW_INDEX = 4


def start_job(speed):
    faults = [{"kind": "slow", "workers": [SLOW_INDEX], "speed": speed}] * (speed < 1)
    simulator = create_simulator(create_topology([5], None, [SLOW_INDEX]), 100_000, faults)
    run_to_position(simulator, 5)
    return simulator


def sample_statuses(simulator, sample_count):
    for _ in range(sample_count):
        simulator.queue.run_for(0.5)
        yield simulator.workers[0].get_status()


def test_a_worker_with_a_slow_disk_is_named_until_it_recovers():
    simulator = start_job(speed=1.0)
    worker = simulator.workers[SLOW_INDEX]
    worker.timing = Timing(sync_seconds=0.3)
    *_, status = sample_statuses(simulator, 10)
    assert status.term.slow_workers == (SLOW_INDEX,)
    job = JobStatus(
        job_id="", total_rounds=1, audit=None, term=status.term, quorum_size=3, workers=[]
    )
    assert describe_wait(job).startswith("slowed by workers 4:")
    worker.timing = Timing()
    *_, status = sample_statuses(simulator, 36)
    assert not status.term.slow_workers


def test_a_worker_at_a_third_of_the_speed_is_not_named():
    assert not any(status.term.slow_workers for status in sample_statuses(start_job(0.33), 10))


@pytest.mark.parametrize("speed", [0.002, 0.0003])
def test_a_very_slow_worker_is_training_and_named(speed):
    simulator = start_job(speed=1.0)
    simulator.inject_fault(Slow(workers=(SLOW_INDEX,), speed=speed))
    statuses = list(sample_statuses(simulator, 30))
    assert {status.members[SLOW_INDEX].state for status in statuses} == {"training"}
    assert (SLOW_INDEX,) in {status.term.slow_workers for status in statuses}
