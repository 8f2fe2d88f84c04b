"""A worker's entries state only what its current log has synced."""

from gradmesh.simulation.faults import DiskCorruption
from gradmesh.simulation.scenario import Timing
from gradmesh.verification.history import History, check_history
from gradmesh.verification.history.events import PushSent, Start, Write
from tests.protocol.cluster import create_simulator, find_leader, run_to_position


def test_the_first_entry_after_a_corrupt_log_has_no_round_or_nonce():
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
    start_index = events.index(Start(()), event_count)
    entries = [event.entries[0] for event in events[start_index:] if isinstance(event, PushSent)]
    assert (entries[0].round, entries[0].nonce) == (0, 0)
    synced_round = max(event.round for event in events[:start_index] if isinstance(event, Write))
    assert next(entry.round for entry in entries if entry.nonce) >= synced_round > 0
