"""A worker that alters vector copies, or pushes through several parents, harms no honest one."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import decode_packet
from gradmesh.protocol.wire.messages import VectorCopy, encode_packet
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_settings, create_simulator, run_to_position

TOPOLOGY, ROUND_COUNT = create_topology([9, 9, 9]), 60
# About twice the simulated time of the job without an attacker.
MAX_JOB_SECONDS = 8


def assert_honest_weights(simulator, attacker):
    weights, audit = np.delete(simulator.get_final_models()[0], attacker), simulator.audit()
    np.testing.assert_allclose(weights, weights.mean(), rtol=0.02)
    assert not audit.violations
    assert {*audit.missing_workers, *audit.clipped_workers, *audit.altered_sums} <= {attacker}


@pytest.mark.parametrize("has_own_digest", [False, True])
def test_altered_copies_change_no_honest_weight(has_own_digest):
    def alter_copy(message):
        if not isinstance(message, VectorCopy) or not message.vector:
            return message
        share = bytes(message.vector.share)
        vector = replace(message.vector, share=share[:1] + bytes([share[1] ^ 1]) + share[2:])
        altered.append(vector)
        return replace(
            message, vector=vector, digest=(vector if has_own_digest else message).digest
        )

    def transmit(sender, receiver, is_request, payload):
        if sender == attacker:
            packet = decode_packet(bytes(payload))
            packet.messages = tuple(map(alter_copy, packet.messages))
            payload = encode_packet(packet)
        Simulator.transmit(simulator, sender, receiver, is_request, payload)

    settings = replace(create_settings(ROUND_COUNT), min_large_parameter_count=0)
    simulator, altered = create_simulator(TOPOLOGY, settings=settings), []
    run_to_position(simulator, 3)
    attacker = next(
        index
        for index, worker in simulator.workers.items()
        if worker.node.roles.router.children and worker.get_status().term.leader != index
    )
    simulator.transmit = transmit
    simulator.run_until_finished()
    assert altered
    assert_honest_weights(simulator, attacker)


@pytest.mark.parametrize("attacker", [22, 4, 9])
def test_a_worker_with_several_parents_neither_stalls_the_job_nor_removes_a_worker(attacker):
    faults = [{"kind": "gradient_scale", "workers": [attacker], "scale": 1, "extra_pushes": 3}]
    simulator = create_simulator(TOPOLOGY, ROUND_COUNT, faults)
    while not simulator.is_finished:
        assert simulator.queue.now < MAX_JOB_SECONDS
        simulator.step()
    assert_honest_weights(simulator, attacker)
    model = simulator.get_final_models()[0]
    assert model[attacker] < 1.02 * np.median(model)
