"""Roots that sign two chains in one term get only one of them certified."""

import dataclasses

import pytest
from msgspec.structs import replace

from gradmesh.protocol import Amendment, Entry, Membership
from gradmesh.protocol.exchange.versions import Header, Version, encode_version
from gradmesh.protocol.exchange.votes import Votes
from gradmesh.protocol.membership.roster import Rosters
from gradmesh.protocol.messages import LinkState, Message, decode_message, encode_message
from gradmesh.protocol.signatures import sign_struct
from gradmesh.simulation.attacks.versions import replace_model
from gradmesh.simulation.faults import Kill
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, list_cores, list_events, run_until


def sign_conflicting_proposal(proposal, roster):
    version = replace_model(proposal, 2 * proposal.state.model)
    term, number = proposal.id.term, proposal.id.number + 1
    header = replace(proposal.header, number=number, digest=version.compute_digest())
    cosigners = roster.list_cosigners(term)[: roster.signature_count - 1]
    signatures = tuple((i, sign_struct(KeyedHashSigner(i), header).signature) for i in cosigners)
    header = sign_struct(KeyedHashSigner(roster.get_leader(term)), header)
    return dataclasses.replace(version, header=replace(header, cosignatures=signatures))


def fork_last_term(excluded_count, has_restart=False, **options):
    """The leader hides its proposal from some workers, sends another one to all, and exits."""
    simulator = create_simulator(create_topology([20]), 8, **options)
    transmit = simulator.transmit

    def withhold_proposal(sender, receiver, is_request, payload):
        message = decode_message(payload)
        is_proposal = message.version and message.version.header.is_proposal
        if not (message.final or (is_proposal and receiver in excluded)):
            transmit(sender, receiver, is_request, payload)

    excluded, simulator.transmit = [], withhold_proposal
    run_until(simulator, lambda: any(c.root and c.root.has_stepped for c in list_cores(simulator)))
    cores = list_cores(simulator)
    leader = next(core for core in cores if core.root)
    excluded += [core.index for core in cores if not (core.root or core.cosigner)][:excluded_count]
    run_until(simulator, lambda: leader.relay.version.header.is_proposal)
    simulator.queue.run_for(0.5)
    proposal, roster = leader.relay.version, leader.control.election.roster
    simulator.inject_fault(Kill(workers=(leader.index,)))
    simulator.transmit = transmit
    if has_restart:
        simulator.inject_fault(kill := Kill(workers=tuple(range(20))))
        simulator.remove_fault(kill)
    other = sign_conflicting_proposal(proposal, roster)
    message = Message(1, 1, 0, LinkState(0), other.id, version=encode_version(other, None))
    pending = set(roster.members) - {leader.index}
    while pending := pending - {
        index for index in pending if deliver_message(simulator, leader.index, index, message)
    }:
        simulator.queue.run_for(0.001)
    return simulator, leader


def deliver_message(simulator, sender, receiver, message):
    if core := simulator.workers[receiver].core:
        simulator.workers[receiver].receive(sender, False, bytes(encode_message(message)))
    return core is not None


@pytest.mark.parametrize(("excluded_count", "has_restart"), [(0, False), (0, True), (4, False)])
def test_a_withheld_certificate_names_the_only_final_model(excluded_count, has_restart):
    simulator, leader = fork_last_term(excluded_count, has_restart)
    assert leader.is_finished
    simulator.run_until_finished()
    models = simulator.get_final_models()
    assert (len(models), len({model.tobytes() for model in models.values()})) == (20, 1)


def test_two_halves_with_conflicting_proposals_wait_until_the_leader_is_revoked():
    simulator, leader = fork_last_term(10, amendments=[])
    simulator.queue.run_for(5)
    assert not simulator.get_final_models()
    assert f"revoke worker {leader.index}" in list_events(simulator, "conflicting_version")[0]
    revocation = Amendment(1, "revoke", simulator.membership.members[leader.index])
    simulator.scenario.amendments.append((-1, revocation))
    simulator.run_until_finished()
    models = simulator.get_final_models()
    assert (len(models), len({model.tobytes() for model in models.values()})) == (19, 1)


def test_a_forged_vote_does_not_count_after_a_handover():
    rosters = Rosters(Membership(*create_topology([20]), None), 0)
    version = Version(Header(term=1, number=5, next_term=2), None)
    signer, other = rosters.get_roster(2).list_cosigners(2)[:2]
    entries = {
        index: sign_struct(KeyedHashSigner(signer), Entry(index, 2, version.id, 0, 0, None))
        for index in (signer, other)
    }
    votes = Votes(2, rosters, KeyedHashSigner(other), tuple)
    assert votes.list_votes(version, entries) == [entries[signer]]
