"""No message of one member raises anything but ValueError, or makes honest workers disagree."""

import math
import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Push, decode_message
from gradmesh.protocol.exchange.transcripts import sign_push
from gradmesh.protocol.exchange.versions import Delta, RoundTimes
from gradmesh.protocol.signatures import sign_struct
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
    fields, signer = msgspec.structs.asdict(struct), KeyedHashSigner(index)
    weights = [len(msgspec.msgpack.encode(value)) ** 0.7 for value in fields.values()]
    [name] = rng.choices(list(fields), weights)
    value = None if rng.random() < 0.05 else mutate_value(fields[name], rng, index)
    struct = replace(struct, **{name: value})
    if name == "signature" or fields.get("index", index) != index:
        return struct
    if isinstance(struct, Push) and isinstance(struct.share, bytes | memoryview | None):
        return sign_push(signer, struct)
    return sign_struct(signer, struct) if "index" in fields else struct


def run_mutated_job(seed, rate=0.3):
    """The seed selects the attacker among the first leaders, their co-signers and aggregators."""
    rng, network = random.Random(seed), {"reroute_rounds": 4, "start_timeout_seconds": 0.5}
    topology = create_topology([10, 10], {0: [0], 1: [0, 1]}) if seed % 2 else "six_sites"
    simulator = create_simulator(topology, 30, network=network, seed=seed)
    attacker, transmit = seed // 2 % len(simulator.workers), simulator.transmit

    def transmit_mutated(sender, receiver, is_request, payload):
        if sender == attacker and rng.random() < rate:
            payload = msgspec.msgpack.encode(mutate_value(decode_message(payload), rng, attacker))
        transmit(sender, receiver, is_request, payload)

    simulator.transmit = transmit_mutated
    honest = [worker for worker in simulator.workers.values() if worker.index != attacker]
    run_until(simulator, lambda: all(worker.has_final_model() for worker in honest))
    return simulator, attacker, honest


@pytest.mark.parametrize("seed", range(2))
def test_mutated_messages_harm_no_honest_worker(seed):
    simulator, attacker, honest = run_mutated_job(seed)
    states = simulator.read_states()
    models = np.array([states[worker.index].version.state.model for worker in honest])
    assert np.isfinite(models).all() and (models == models[0]).all()
    for log in (log for worker in honest for _, log in worker.events):
        if log.event in ("invalid_message", "refused_version"):
            assert f" {attacker}: " in log.message


@pytest.mark.parametrize("field", ["times", "validation_losses", "contributions"])
def test_a_delta_cannot_inflate_the_tally(field):
    data = b"\xff" * 150_000
    delta = Delta(**{field: RoundTimes(late=data) if field == "times" else data})
    with pytest.raises(ValueError, match="length <="):
        msgspec.msgpack.decode(msgspec.msgpack.encode(delta), type=Delta)
