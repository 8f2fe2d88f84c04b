"""A worker's first message to a new parent may be lost."""

from gradmesh.protocol import decode_packet
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import PeerState, Submission
from tests.protocol.cluster import (
    create_simulator,
    find_newest_node,
    get_term,
    run_to_position,
    run_until,
)


def test_a_push_repeats_the_state_that_its_parent_has_not_acknowledged():
    simulator = create_simulator("six_sites", network={"reroute_rounds": 10})
    transmit, lost_links, repeated_links = simulator.transmit, set(), set()

    def lose_first_state(sender, receiver, is_request, payload):
        messages, link = decode_packet(payload).messages, (sender, receiver)
        has_state = any(
            isinstance(m, PeerState) and m.term == 2 and decode_mask(m.subtree) == 1 << sender
            for m in messages
        )
        has_push = any(type(message) is Submission for message in messages)
        if has_state and not has_push and sender % 5 == 0 and link not in lost_links:
            lost_links.add(link)
            return
        if has_push and link in lost_links - repeated_links:
            assert has_state
            repeated_links.add(link)
        transmit(sender, receiver, is_request, payload)

    run_to_position(simulator, 2)
    simulator.transmit = lose_first_state
    run_until(simulator, lambda: get_term(find_newest_node(simulator)) > 2)
    assert repeated_links
    assert not find_newest_node(simulator).state.ledger.workers["missed_count"].any()
