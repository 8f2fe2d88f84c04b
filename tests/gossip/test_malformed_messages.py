"""Mutations of real messages must not crash a worker or damage its log."""

import copy
import random

import msgspec
import numpy as np
import pytest

from gradmesh.gossip.messages import (
    Generation,
    Notice,
    Receipt,
    Request,
    decode_message,
    encode_message,
)
from gradmesh.gossip.state import recover_state
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.protocol import GenerationConfig, Log
from tests.gossip.cluster import create_scenario, create_settings
from tests.gossip.lockstep import LockstepCluster

CASE_COUNT = 250
BOUNDARY_INTEGERS = (0, 1, 2, 3, 256, 2**31 - 1, 2**32, 2**63, 2**64 - 2, 2**64 - 1, -1)
# Extreme integers, NaN and the largest finite value, in the widths of table and model fields.
BOUNDARY_BYTES = (
    b"\xff" * 8,
    b"\xfe" + b"\xff" * 7,
    b"\xff\xff\xff\x7f",
    b"\x00\x00\x00\x80",
    bytes(8),
    np.finfo(np.float64).max.tobytes(),
)


@pytest.fixture(scope="module")
def running_cluster():
    """A cluster 12 rounds before its end, and the messages of its latest rounds."""
    generations = GenerationConfig(audit_rounds=5, absence_rounds=5, reset_interval_rounds=2)
    settings = create_settings(rounds=24, generations=generations)
    cluster = LockstepCluster(create_scenario(settings=settings, topology=create_topology([3])))
    rounds = [cluster.run_round() for _ in range(12)]
    return cluster, [message for messages in rounds[-3:] for message in messages]


def iterate_fields(values):
    for index, value in enumerate(values):
        yield values, index
        if isinstance(value, list):
            yield from iterate_fields(value)


def mutate_value(value, rng):
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return rng.choice((*BOUNDARY_INTEGERS, max(value - 1, 0), min(value + 1, 2**64 - 1)))
    if isinstance(value, bytes):
        offset = rng.randrange(0, len(value) + 1, 4)
        patch = rng.choice((*BOUNDARY_BYTES, rng.randbytes(1)))
        mutated = value[:offset] + patch + value[offset + len(patch) :]
        return mutated[: len(value) if rng.random() < 0.9 else offset]
    return rng.choice((None, [], [b"\x00"], b"\x00"))


def mutate_message(sender, receiver, message, rng):
    message, header = copy.deepcopy(message), message.header
    if rng.random() < 0.2:
        body = message.push if isinstance(message, Request) else message.receipt
        addresses = (sender, header.incarnation, receiver, header.peer_incarnation)
        message.header.notices = [Notice(1, 3, *addresses, body or Receipt())]
    values = msgspec.msgpack.decode(encode_message(message))
    for _ in range(rng.randint(1, 3)):
        fields = list(iterate_fields(values))
        weights = [5 if isinstance(parent[index], bytes) else 1 for parent, index in fields]
        ((parent, index),) = rng.choices(fields, weights)
        parent[index] = mutate_value(parent[index], rng)
    payload = msgspec.msgpack.encode(values)
    return mutate_value(payload, rng) if rng.random() < 0.1 else payload


def run_mutated_case(running_cluster, seed):
    """Return whether the mutated message was well typed."""
    rng = random.Random(seed)
    sender, receiver, message = rng.choice(running_cluster[1])
    try:
        mutated = decode_message(mutate_message(sender, receiver, message, rng))
    except ValueError:
        return False
    cluster = copy.deepcopy(running_cluster[0])
    cluster.cores[receiver].handle_message(sender, mutated, cluster.now)
    for _ in range(20):
        cluster.run_round()
    for core, records in zip(cluster.cores, cluster.logs, strict=True):
        msgspec.json.encode(core.get_status(cluster.now))
        assert np.isfinite(recover_state(records).model).all()
    return True


@pytest.mark.filterwarnings("ignore:.*encountered in:RuntimeWarning")
def test_mutated_message_raises_nothing_and_leaves_a_finite_recoverable_state(running_cluster):
    well_typed_count = sum(run_mutated_case(running_cluster, seed) for seed in range(CASE_COUNT))
    assert well_typed_count > CASE_COUNT / 3


def test_incarnation_without_a_successor_is_ignored(running_cluster):
    cluster, messages = copy.deepcopy(running_cluster)
    sender, receiver, message = messages[0]
    incarnation = cluster.cores[receiver].published.incarnation
    message.header.peer_incarnation = 2**64 - 2
    cluster.cores[receiver].handle_message(sender, message, cluster.now)
    cluster.run_round()
    assert recover_state(cluster.logs[receiver]).incarnation == incarnation


def test_generation_number_without_a_successor_is_ignored(running_cluster):
    cluster, messages = copy.deepcopy(running_cluster)
    sender, receiver, message = next(m for m in messages if m[2].model)
    message.header.generation = Generation(2**31 - 1)
    message.header.peer_incarnation += 1
    cluster.cores[receiver].handle_message(sender, message, cluster.now)
    for _ in range(50):
        cluster.run_round()
    assert max(recover_state(log).ledger.generation.number for log in cluster.logs) <= 1


@pytest.mark.parametrize("model", [b"\x00", np.full(3, np.nan).tobytes()], ids=["size", "nan"])
def test_malformed_model_is_reported(running_cluster, model):
    cluster, messages = copy.deepcopy(running_cluster)
    sender, receiver, message = next(m for m in messages if m[2].model)
    message.model = model
    cluster.cores[receiver].handle_message(sender, message, cluster.now)
    actions = cluster.cores[receiver].poll(cluster.now)
    assert [action.event for action in actions if isinstance(action, Log)] == ["invalid_message"]
