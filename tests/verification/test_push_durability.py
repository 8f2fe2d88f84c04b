"""A worker's votes and rounds state only what its current log has synced."""

from gradmesh.simulation.faults import DiskCorruption
from gradmesh.simulation.scenario import Timing
from gradmesh.verification.history import History, check_history
from gradmesh.verification.history.events import RoundPublished, Start
from tests.protocol.cluster import create_simulator, find_leader, run_to_position


def test_a_worker_with_a_corrupt_log_and_a_slow_disk_catches_up_before_it_publishes():
    history, timing = History(), Timing(sync_seconds=0.05)
    simulator = create_simulator(
        "flat",
        network={"reroute_rounds": 3},
        timing=timing,
        create_observer=history.create_observer,
    )
    run_to_position(simulator, 10)
    index = (find_leader(simulator) + 1) % len(simulator.workers)
    event_count = len(history.events[index])
    simulator.inject_fault(fault := DiskCorruption(workers=(index,)))
    run_to_position(simulator, 20)
    simulator.remove_fault(fault)
    run_to_position(simulator, 30)
    assert not check_history(history, damaged_disks={index}).violations
    events = history.events[index]
    start_index = next(i for i, e in enumerate(events) if i >= event_count and isinstance(e, Start))
    earlier, later = (
        [event.round for event in part if isinstance(event, RoundPublished)]
        for part in (events[:start_index], events[start_index:])
    )
    assert later[0] >= earlier[-1] > 0
