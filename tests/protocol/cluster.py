"""Simulated weight tests."""

import msgspec
import numpy as np

from gradmesh.protocol import NetworkConfig, ProtocolSettings, TrackingConfig, create_status
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test

TOPOLOGIES = {
    "single": create_topology([1]),
    "pair": create_topology([2]),
    "flat": create_topology([6]),
    "outbound_only": create_topology([6], outbound_only=[0, 1, 2, 3, 4]),
    "two_levels": create_topology([30]),
    "six_sites": create_topology([5] * 6),
    "one_way": create_topology([8, 8], {0: [0], 1: [0, 1]}),
    "chain": create_topology([4, 4, 4, 4], {0: [0], 1: [0, 1], 2: [1, 2], 3: [2]}),
    "ring": create_topology([5, 5, 5], {0: [1], 1: [2], 2: [0]}),
    "neutral_zone": create_topology([3] + [4] * 6, {i: [0, i] for i in range(7)}),
}


def create_settings(rounds, share_bits=16, **network):
    return ProtocolSettings(
        rounds=rounds,
        local_steps=2,
        network=NetworkConfig(**network),
        tracking=TrackingConfig(share_bits=share_bits),
    )


def create_simulator(topology, rounds=300, faults=(), messages=None, network=None, **options):
    plan = msgspec.convert({"faults": list(faults), "messages": messages or {}}, FaultPlan)
    settings = options.pop("settings", None) or create_settings(rounds, **(network or {}))
    topology = TOPOLOGIES[topology] if isinstance(topology, str) else topology
    return Simulator(create_weight_test(settings, topology, faults=plan, **options))


def run_simulator(*arguments, **options):
    simulator = create_simulator(*arguments, **options)
    simulator.run_until_finished()
    return simulator


def list_events(simulator, name):
    workers = simulator.workers.values()
    return [log.message for worker in workers for _, log in worker.events if log.event == name]


def get_final_state(simulator):
    """Return a `JobState` whose plan is final."""
    states = (worker.read_state() for worker in simulator.workers.values())
    return next(state.committed for state in states if state and state.committed.plan.is_final)


def assert_equal_weights(simulator, missing=(), excluded=()):
    """`missing` workers must be named by the audit, and `excluded` ones have no rows."""
    models = list(simulator.get_final_models().values())
    assert len({model.tobytes() for model in models}) == 1
    weights = np.delete(models[0], [*missing, *excluded])
    np.testing.assert_allclose(weights / weights.mean(), 1, atol=0.02)
    assert abs(models[0].sum() - 1) < 0.02
    audit = simulator.audit()
    assert (audit.violations, audit.altered_sums, audit.missing_workers) == ((), (), tuple(missing))
    assert not list_events(simulator, "invalid_message") + list_events(simulator, "refused_version")


def run_until(simulator, is_reached, timeout_seconds=120):
    deadline = simulator.queue.now + timeout_seconds
    while not is_reached():
        assert simulator.queue.now < deadline, f"not reached in {timeout_seconds} simulated seconds"
        simulator.step()


def run_exactly_until(simulator, is_reached):
    """Stop before any message that follows from the condition has arrived."""
    deadline = simulator.queue.now + 60
    while not is_reached():
        assert simulator.queue.now < deadline
        simulator.queue.run_for(simulator.scenario.timing.sync_seconds / 10)


def run_to_position(simulator, position):
    workers = simulator.workers.values()
    run_until(simulator, lambda: any((w.get_position() or 0) >= position for w in workers))


def list_nodes(simulator):
    return [worker.node for worker in simulator.workers.values() if worker.node]


def find_newest_node(simulator):
    return max(list_nodes(simulator), key=lambda node: node.state.entry)


def get_head_index(simulator):
    return find_newest_node(simulator).state.entry.index


def count_rounds(simulator, seconds):
    """Run for `seconds`, and return the number of steps that the job has taken meanwhile."""
    previous_round = find_newest_node(simulator).state.plan.round
    simulator.queue.run_for(seconds)
    return find_newest_node(simulator).state.plan.round - previous_round


def apply_fault(simulator, fault, seconds):
    simulator.inject_fault(fault)
    simulator.queue.run_for(seconds)
    simulator.remove_fault(fault)


def find_leader(simulator):
    return create_status(find_newest_node(simulator)).term.leader


def get_term(node):
    """Return the term of the newest entry that `node` has."""
    return node.state.entry.term


def block_messages(simulator, is_blocked):
    """`is_blocked` gets the dialer and the listener of each message's connection."""

    def transmit(sender, receiver, is_request, payload):
        if not is_blocked(*((sender, receiver) if is_request else (receiver, sender))):
            Simulator.transmit(simulator, sender, receiver, is_request, payload)

    simulator.transmit = transmit


def isolate_workers(simulator, indexes):
    block_messages(simulator, lambda dialer, listener: (dialer in indexes) != (listener in indexes))
