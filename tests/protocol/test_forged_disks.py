"""An attacker's disk can neither choose the exported model nor fail the offline audit."""

import dataclasses

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.audit.authenticity import StateVerifier
from gradmesh.audit.replay import audit_durable_states
from gradmesh.protocol import CheckpointId, EntryId, SignedHeader, Vector
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import run_simulator


@pytest.fixture(scope="module")
def simulator():
    return run_simulator(create_topology([20]), 10)


def forge_head(state, signatures=None, **changes):
    *entries, last = state.entries
    content = msgpack.encode(replace(last.header, **changes))
    signed = SignedHeader(content, signatures or last.signed.signatures)
    return dataclasses.replace(state, entries=[*entries, dataclasses.replace(last, signed=signed)])


def forge_base(state):
    base = CheckpointId(state.head.entry, bytes(32), 1)
    return dataclasses.replace(state, hard_state=replace(state.hard_state, base=base))


def forge_totals(state, share):
    contributions = tuple(replace(item, vector=Vector(share)) for item in state.contributions)
    return dataclasses.replace(state, contributions=contributions)


@pytest.mark.parametrize(
    "forge",
    [
        lambda state: forge_head(state, parent=EntryId(1, 999)),
        lambda state: forge_head(state, parent=EntryId()),
        lambda state: forge_head(state, term=0),
        lambda state: forge_head(state, term=2**40),
        lambda state: forge_head(state, dict([*state.entries[-1].signed.signatures.items()][:2])),
        forge_base,
    ],
)
def test_a_state_needs_its_signatures(simulator, forge):
    verifier = StateVerifier(simulator.scenario.settings, simulator.membership, KeyedHashSigner(0))
    states = simulator.read_states()
    assert all(map(verifier.is_authentic, states.values()))
    assert not verifier.is_authentic(forge(states[0]))


def test_a_round_input_that_no_entry_names_is_ignored(simulator):
    states = simulator.read_states()
    logged = next(state.round_input for state in states.values() if state.round_input)
    forged = replace(logged, parent=logged.parent._replace(index=99), rounding_checksum=1)
    states[0] = dataclasses.replace(states[0], round_input=forged)
    audit = audit_durable_states(states, simulator.membership)
    assert (audit.violations, audit.relative_error) == ((), 0)


@pytest.mark.parametrize("liar_count", [1, 2])
def test_false_logs_are_named_and_fail_the_audit_only_above_the_tolerance(simulator, liar_count):
    states = simulator.read_states()
    for index in range(liar_count):
        states[index] = forge_totals(states[index], states[9].contributions[-1].vector.share)
    audit = audit_durable_states(states, simulator.membership)
    assert sorted(audit.altered_sums) == list(range(liar_count))
    assert audit.verdict == ("failed" if liar_count > 1 else "incomplete")
    assert audit.relative_error > 0


def test_a_malformed_logged_share_only_prevents_the_replay(simulator):
    states = simulator.read_states()
    audit = audit_durable_states(
        states | {0: forge_totals(states[0], b"\x10")}, simulator.membership
    )
    assert (audit.violations, audit.relative_error) == ((), None)
