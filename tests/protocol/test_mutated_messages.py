"""No message of one member raises anything but ValueError, or makes honest workers disagree."""

import math
import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import SignedHeader, Vote, compute_digest, decode_packet
from gradmesh.protocol.wire.messages import Notice, ViewChange
from gradmesh.protocol.wire.signatures import Envelope, sign_statement
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, run_until

INTEGERS = [0, 1, 2, 19, 20, 4095, 2**16, 2**31 - 1, 2**32, 2**62 - 1, 2**64 - 1]
FLOATS = [0.0, -1.0, 5e-324, 1e15, 1e300, math.inf, -math.inf, math.nan]


def mutate_value(value, rng, index):
    """Change one part of `value`, and renew the signatures that worker `index` can make."""
    if isinstance(value, msgspec.Struct):
        return mutate_struct(value, rng, index)
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return rng.choice([abs(value - 1), (value + 1) % 2**64, rng.choice(INTEGERS)])
    if isinstance(value, float):
        return rng.choice(FLOATS)
    if isinstance(value, bytes | memoryview):
        data, count = bytes(value), max(0, len(value) - 1)
        tails = [b"", b"\xff" * 512, data[1:] * 2, b"\xff" * count, rng.randbytes(count)]
        return rng.choice([b"", *(data[:1] + tail for tail in tails)])
    if isinstance(value, dict) and value:
        return dict([*value.items()][1:]) | {rng.choice(INTEGERS): rng.choice([*value.values()])}
    if isinstance(value, tuple) and value:
        items, position = list(value), rng.randrange(len(value))
        items[position] = mutate_value(items[position], rng, index)
        return rng.choices([tuple(items), value[1:], value * 2, value[::-1]], [6, 1, 1, 1])[0]
    return rng.choice([*INTEGERS, *FLOATS, b"", b"\x10", ()])


def mutate_struct(struct, rng, index):
    signer = KeyedHashSigner(index)
    if isinstance(struct, Envelope) and rng.random() < 0.8:
        for statement_type in (Vote, ViewChange, Notice):
            if signer.verify(index, statement_type.__name__, struct.content, struct.signature):
                statement = msgspec.msgpack.decode(struct.content, type=statement_type)
                return sign_statement(signer, index, mutate_struct(statement, rng, index))
    if isinstance(struct, SignedHeader) and rng.random() < 0.8:
        signed = replace(
            struct, content=msgspec.msgpack.encode(mutate_struct(struct.header, rng, index))
        )
        signature = signer.sign("Header", compute_digest(signed.content))
        return replace(signed, signatures=struct.signatures | {index: signature})
    fields = msgspec.structs.asdict(struct)
    weights = [len(msgspec.msgpack.encode(value)) ** 0.7 for value in fields.values()]
    [name] = rng.choices(list(fields), weights)
    value = None if rng.random() < 0.05 else mutate_value(fields[name], rng, index)
    return replace(struct, **{name: value})


def run_mutated_job(seed, rate=0.3):
    """The seed selects the attacker among the first leaders, their co-signers and aggregators."""
    rng, network = random.Random(seed), {"reroute_rounds": 4, "start_timeout_seconds": 0.5}
    topology = create_topology([10, 10], {0: [0], 1: [0, 1]}) if seed % 2 else "six_sites"
    simulator = create_simulator(topology, 30, network=network, seed=seed)
    attacker, transmit = seed // 2 % len(simulator.workers), simulator.transmit

    def transmit_mutated(sender, receiver, is_request, payload):
        if sender == attacker and rng.random() < rate:
            payload = msgspec.msgpack.encode(mutate_value(decode_packet(payload), rng, attacker))
        transmit(sender, receiver, is_request, payload)

    simulator.transmit = transmit_mutated
    honest = [worker for worker in simulator.workers.values() if worker.index != attacker]
    run_until(simulator, lambda: all(worker.has_final_model() for worker in honest))
    return simulator, attacker, honest


@pytest.mark.parametrize("seed", range(2))
def test_mutated_messages_harm_no_honest_worker(seed):
    _, attacker, honest = run_mutated_job(seed)
    models = np.array([worker.final_model for worker in honest])
    assert np.isfinite(models).all() and (models == models[0]).all()
    for log in (log for worker in honest for _, log in worker.events):
        if log.event in ("invalid_message", "refused_version"):
            assert f" {attacker}: " in log.message
