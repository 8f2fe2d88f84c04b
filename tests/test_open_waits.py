"""Known issues: a quorum that waits, and a returned worker whose repair exceeds the limit."""

import pytest

from gradmesh.simulation.faults import Pause, PowerLoss, Slow
from tests.progress.logs import JobLog
from tests.protocol.cluster import count_rounds, create_simulator, get_head_index, run_to_position
from tests.protocol.operations import WAIT_SECONDS, start_job, start_workers, stop_workers
from tests.protocol.test_slow_links import create_job

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_rebooted_quorum_trains_while_a_member_is_down():
    simulator = start_job(3)
    stop_workers(simulator, [2])
    simulator.queue.run_for(2)
    head_index = get_head_index(simulator)
    stop_workers(simulator, [0, 1], PowerLoss)
    start_workers(simulator, [0, 1])
    simulator.queue.run_for(WAIT_SECONDS)
    assert get_head_index(simulator) > head_index + 5


def test_no_returned_worker_is_named_after_long_absences_of_several():
    log = JobLog(4, 200)
    for index in range(4):
        while log.plan.position < 190 and log.plan.needs_gradients:
            log.append_round([index])
        log.append_rounds(11)
    assert not log.finish_job().missing_workers


def test_a_slow_worker_does_not_set_the_pace_of_a_small_job():
    run_to_position(simulator := create_simulator("flat", 10**6), 20)
    regular_count = count_rounds(simulator, 2)
    simulator.inject_fault(Slow(workers=(3,), speed=0.02))
    simulator.queue.run_for(5)
    assert count_rounds(simulator, 2) > regular_count / 2


def test_a_returned_worker_on_a_narrow_link_stops_no_small_job_for_a_start_timeout():
    simulator = create_job("worker", 300)
    run_to_position(simulator, 20)
    simulator.inject_fault(pause := Pause(workers=(3,)))
    run_to_position(simulator, 120)
    simulator.limit_links(0.5)
    simulator.remove_fault(pause)
    seconds = simulator.scenario.settings.network.start_timeout_seconds
    simulator.queue.run_for(seconds / 2)
    assert count_rounds(simulator, seconds) > 0
