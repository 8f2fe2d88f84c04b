"""Known issues: a quorum that waits, and a returned worker whose repair exceeds the limit."""

import pytest

from gradmesh.simulation.faults import PowerLoss
from tests.progress.logs import JobLog
from tests.protocol.cluster import get_head_index
from tests.protocol.operations import WAIT_SECONDS, start_job, start_workers, stop_workers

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
