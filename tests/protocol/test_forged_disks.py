"""An attacker's disk can neither choose the exported model nor fail the offline audit."""

import dataclasses

import pytest
from msgspec.structs import replace

from gradmesh.audit.replay import audit_durable_states
from gradmesh.protocol import StateVerifier
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import run_simulator


@pytest.fixture(scope="module")
def simulator():
    return run_simulator(create_topology([20]), 10)


def forge_header(state, **changes):
    version = dataclasses.replace(state.version, header=replace(state.version.header, **changes))
    return dataclasses.replace(state, version=version, final=None)


def forge_final(state, **changes):
    return dataclasses.replace(state, final=replace(state.final, **changes))


def forge_totals(state, share):
    return dataclasses.replace(state, totals=tuple(replace(t, share=share) for t in state.totals))


@pytest.mark.parametrize(
    "forge",
    [
        lambda state: forge_header(state, number=999),
        lambda state: forge_header(state, number=0),
        lambda state: forge_header(state, term=0),
        lambda state: forge_header(state, term=2**40),
        lambda state: forge_header(state, cosignatures=()),
        lambda state: forge_final(state, entries=state.final.entries[:5]),
    ],
)
def test_a_state_needs_its_signatures(simulator, forge):
    verifier = StateVerifier(simulator.scenario.settings, simulator.membership, KeyedHashSigner(0))
    states = simulator.read_states()
    assert all(map(verifier.is_authentic, states.values()))
    assert not verifier.is_authentic(forge(states[0]))


def test_a_root_input_that_no_version_names_is_ignored(simulator):
    states = simulator.read_states()
    logged = next(state.root_input for state in states.values() if state.root_input)
    forged = replace(logged, parent=logged.parent._replace(number=99), rounding_checksum=1)
    states[0] = dataclasses.replace(states[0], root_input=forged)
    audit = audit_durable_states(states, range(20))
    assert (audit.violations, audit.relative_error) == ((), 0)


@pytest.mark.parametrize("liar_count", [1, 2])
def test_false_logs_are_named_and_fail_the_audit_only_above_the_tolerance(simulator, liar_count):
    states = simulator.read_states()
    for index in range(liar_count):
        states[index] = forge_totals(states[index], states[9].totals[-1].share)
    audit = audit_durable_states(states, range(20))
    assert sorted(audit.altered_sums) == list(range(liar_count))
    assert audit.verdict == ("failed" if liar_count > 1 else "incomplete")
    assert audit.relative_error > 0


def test_a_malformed_logged_share_only_prevents_the_replay(simulator):
    states = simulator.read_states()
    audit = audit_durable_states(states | {0: forge_totals(states[0], b"\x10")}, range(20))
    assert (audit.violations, audit.relative_error) == ((), None)
