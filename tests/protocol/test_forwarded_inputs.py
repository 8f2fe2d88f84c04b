"""Co-signers verify the leader's inputs while its round is still open."""

from collections import Counter

from msgspec.structs import replace

from gradmesh.protocol import decode_packet, encode_packet
from gradmesh.protocol.reduce import cosigner
from gradmesh.protocol.wire.messages import MAX_EARLY_INPUTS, ProposalInput, Submission
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    find_newest_node,
    get_term,
    list_events,
    run_to_position,
)


def start_job(**options):
    simulator = create_simulator("six_sites", **options)
    run_to_position(simulator, 5)
    return simulator, find_leader(simulator)


def change_messages(simulator, sender_index, change):
    """`change` returns the messages that replace one of `sender_index`."""
    transmit = simulator.transmit

    def transmit_changed(sender, receiver, is_request, payload):
        if sender == sender_index:
            packet = decode_packet(payload)
            packet.messages = tuple(new for old in packet.messages for new in change(old))
            payload = bytes(encode_packet(packet))
        transmit(sender, receiver, is_request, payload)

    simulator.transmit = transmit_changed


def is_early_input(message):
    return isinstance(message, ProposalInput) and not message.selected


def forge_last_vote(message):
    *others, last = message.push.envelopes
    envelopes = (*others, replace(last, signature=last.signature[::-1]))
    return replace(message, push=replace(message.push, envelopes=envelopes))


def test_a_cosigner_verifies_each_push_once_and_most_before_the_round_closes(monkeypatch):
    simulator, leader = start_job()
    verify_push, counts, early_count = cosigner.verify_push, Counter(), 0

    def count_push(push, parent, context, signer):
        nonlocal early_count
        counts[signer, push.envelopes] += 1
        early_count += not simulator.workers[leader].node.roles.has_closed_round
        verify_push(push, parent, context, signer)

    monkeypatch.setattr(cosigner, "verify_push", count_push)
    transmit, slow = simulator.transmit, min(simulator.workers[leader].node.roles.router.children)

    def delay_site(sender, *arguments):
        simulator.queue.schedule(0.2 * (sender == slow), lambda: transmit(sender, *arguments))

    simulator.transmit = delay_site
    run_to_position(simulator, 25)
    assert set(counts.values()) == {1}
    # The slow site's sum and the leader's own push are two of seven.
    assert early_count > 0.6 * len(counts)


def test_an_early_input_with_a_false_vote_is_refused():
    simulator, leader = start_job()
    change_messages(simulator, leader, lambda m: [forge_last_vote(m) if is_early_input(m) else m])
    run_to_position(simulator, 10)
    refusals = list_events(simulator, "refused_version")
    assert refusals and all("valid signature" in message for message in refusals)
    assert get_term(find_newest_node(simulator)) > 1


def test_a_verified_input_cannot_be_replaced(monkeypatch):
    simulator, leader = start_job()
    create_entry, previous, signatures = cosigner.create_entry, [], set()

    def repeat_inputs(message):
        if isinstance(message, ProposalInput) and message.selected:
            key = message.head, message.cosigner
            return [*(forge_last_vote(m) for m in previous if (m.head, m.cosigner) == key), message]
        previous.extend(filter(is_early_input, [message]))
        return [message]

    def record_signatures(pushes, *arguments):
        signatures.update(push.envelopes[-1].signature for push in pushes)
        return create_entry(pushes, *arguments)

    monkeypatch.setattr(cosigner, "create_entry", record_signatures)
    change_messages(simulator, leader, repeat_inputs)
    run_to_position(simulator, 15)
    true_signatures = {message.push.envelopes[-1].signature for message in previous}
    assert signatures & true_signatures
    assert not signatures & {signature[::-1] for signature in true_signatures}


def test_a_child_that_repeats_its_sum_is_forwarded_a_limited_number_of_times():
    simulator, leader = start_job()
    node = simulator.workers[leader].node
    child, ordinals = min(node.roles.router.children), {}
    receive_message = node.roles.receive_message

    def receive_variants(link, message):
        for count in range(6 * (type(message) is Submission and link.peer == child)):
            receive_message(link, Submission(replace(message.push, rounding_checksum=count + 1)))
            node.roles.leader.poll(node.rounds.subtree, 0.0, 0.0)
        receive_message(link, message)

    def record_input(message):
        if is_early_input(message) and message.push.sender == child:
            ordinals.setdefault(message.head, set()).add(message.ordinal)
        return [message]

    node.roles.receive_message = receive_variants
    change_messages(simulator, leader, record_input)
    run_to_position(simulator, 10)
    # The last is the one that the round uses.
    assert max(map(len, ordinals.values())) == MAX_EARLY_INPUTS + 1
    assert not list_events(simulator, "refused_version")
