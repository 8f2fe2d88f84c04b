"""What a peer sends occupies no more memory than an honest peer's pushes."""

import pytest
from gradmesh.protocol.exchange.spot_checks import InputBatch, InputRequest
from gradmesh.protocol.exchange.transcripts import Receipt
from gradmesh.protocol.messages import LinkState
from msgspec import inspect
from msgspec.structs import replace

from gradmesh.protocol import Node, Push, Send
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, list_nodes, run_to_position
from tests.protocol.parents import LEADER, LIAR, OTHERS, create_parent, create_push
from tests.protocol.test_resources import list_retained_objects
from tests.protocol.test_spot_checks import CheckedAggregator

PADDING = bytes(2**18)


def count_large_buffers(root):
    objects = list_retained_objects(root)
    buffers = [item.obj if isinstance(item, memoryview) else item for item in objects]
    return sum(isinstance(item, bytes) and len(item) >= len(PADDING) for item in buffers)


@pytest.mark.parametrize("field", ["push", "copies"])
def test_the_padding_of_a_message_is_not_retained(field):
    class PaddingNode(Node):
        def poll(self, now):
            for action in (actions := super().poll(now)):
                if isinstance(action, Send) and getattr(action.message, field):
                    action.message.optimizer_state = PADDING
                    padded_messages.append(action)
            return actions

    # Worker 20 is the only one that its site can dial, so it aggregates in every term.
    topology, padded_messages = create_topology([7, 7, 6, 6], outbound_only=range(21, 26)), []
    simulator = create_simulator(topology, node_types={20: PaddingNode})
    for position in range(2, 6):
        run_to_position(simulator, position)
        assert not count_large_buffers([c for c in list_nodes(simulator) if c.index != 20])
    assert padded_messages


def test_an_unfinished_spot_check_retains_no_padding_and_no_oversized_input():
    aggregator = CheckedAggregator()
    aggregator.send_sum(is_answering=False)
    leader, push = aggregator.leader, aggregator.node.inputs[0]
    view = memoryview(bytes(push.share) + PADDING)[: len(push.share)]
    batch = InputBatch(leader.requests[LIAR], (replace(push, share=view),))
    leader.acceptor.receive_inputs(batch, LIAR)
    assert leader.requests[LIAR].start == 1 and not count_large_buffers(leader)
    with pytest.raises(ValueError, match="does not encode"):
        batch = InputBatch(leader.requests[LIAR], (replace(push, share=PADDING),))
        leader.acceptor.receive_inputs(batch, LIAR)


def test_a_spot_check_collects_one_input_for_each_child_of_the_sender():
    aggregator = CheckedAggregator(child_count=1)
    child = create_parent(OTHERS[1], OTHERS[2:9])
    assert aggregator.node.receive_push(child.create_sum(LIAR))
    aggregator.honest_sum = aggregator.node.create_sum(LEADER)
    aggregator.send_sum(is_answering=False)
    leader = aggregator.leader
    batch = InputBatch(leader.requests[LIAR], (create_push(OTHERS[0], LIAR),) * 3)
    leader.acceptor.receive_inputs(batch, LIAR)
    assert leader.requests[LIAR] is None


def iterate_unbounded_fields(info, name):
    if getattr(info, "max_length", 0) is None:
        yield name
    for field in getattr(info, "fields", ()):
        yield from iterate_unbounded_fields(field.type, field.name)
    parts = [*getattr(info, "types", ()), *getattr(info, "item_types", ())]
    for part in filter(None, [*parts, getattr(info, "item_type", None)]):
        yield from iterate_unbounded_fields(part, name)


def test_each_retained_field_has_a_maximum_length():
    """`detach_pushes` checks the three that depend on the model."""
    info = inspect.type_info(tuple[Push, LinkState, Receipt, InputRequest])
    assert set(iterate_unbounded_fields(info, "")) == {"share", "energies", "unused_blocks"}
