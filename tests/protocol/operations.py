"""An operator who stops, starts and amends a simulated job, and observes what follows."""

from gradmesh.protocol import Amendment, Member
from gradmesh.simulation.faults import Kill
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, get_head_index, run_to_position, run_until

NETWORK = {"liveness_timeout_seconds": 0.5, "start_timeout_seconds": 2}
WAIT_SECONDS = 10


def start_job(worker_count, rounds=10_000):
    topology = create_topology([worker_count])
    simulator = create_simulator(topology, rounds, network=NETWORK, added_worker_count=5)
    run_to_position(simulator, 10)
    return simulator


def stop_workers(simulator, indexes, fault_type=Kill):
    faults = [fault_type(workers=(index,), end=1.0) for index in indexes]
    for fault in faults:
        simulator.inject_fault(fault)


def start_workers(simulator, indexes):
    for fault in list(simulator.schedule.injected_faults):
        if fault.workers[0] in indexes:
            simulator.remove_fault(fault)


def amend_job(simulator, action, index, waived_indexes=(), receivers=None):
    membership = simulator.membership
    member = Member(index, next(iter(membership.sites)))
    amendment = Amendment(membership.version + 1, action, member, waived_indexes=waived_indexes)
    simulator.scenario.amendments.append((-1, amendment))
    simulator.step()
    for receiver in simulator.membership.members if receivers is None else receivers:
        simulator.workers[receiver].apply_amendments(simulator.membership.signed_amendments)


def assert_waits_for(simulator, index, expected):
    simulator.queue.run_for(WAIT_SECONDS / 2)
    head_index, worker = get_head_index(simulator), simulator.workers[index]
    simulator.queue.run_for(WAIT_SECONDS)
    run_until(simulator, lambda: worker.get_status().term.required_workers, WAIT_SECONDS)
    assert get_head_index(simulator) == head_index
    assert worker.get_status().term.required_workers == expected


def assert_resumes(simulator, indexes, min_round):
    """The first entry that the workers commit from now on must continue from `min_round`."""
    stored = filter(None, (worker.read_state() for worker in simulator.workers.values()))
    earlier_ids = {item.id for state in stored for item in state.entries}
    workers, rounds = [simulator.workers[index] for index in indexes], {}

    def has_resumed():
        for node in (worker.node for worker in workers if worker.get_position()):
            if node.committed_state.entry not in earlier_ids:
                rounds.setdefault(node.index, node.committed_state.plan.round)
        return len(rounds) == len(workers)

    run_until(simulator, has_resumed, WAIT_SECONDS)
    assert min(rounds.values()) >= min_round
