"""What a peer sends occupies no more memory than an honest peer's pushes."""

from msgspec import inspect

from gradmesh.protocol import Node, Push, Send, Stripe
from gradmesh.protocol.wire.messages import PeerState, Submission
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, list_nodes, run_to_position
from tests.protocol.test_resources import list_retained_objects

PADDING = bytes(2**18)


def count_large_buffers(root):
    objects = list_retained_objects(root)
    buffers = [item.obj if isinstance(item, memoryview) else item for item in objects]
    return sum(isinstance(item, bytes) and len(item) >= len(PADDING) for item in buffers)


def test_the_padding_of_a_packet_is_not_retained():
    class PaddingNode(Node):
        def poll(self, now):
            actions = super().poll(now)
            for packet in (action.packet for action in actions if isinstance(action, Send)):
                if any(isinstance(message, Submission) for message in packet.messages):
                    packet.messages += (Stripe(b"", 0, PADDING),)
                    padded_messages.append(packet)
            return actions

    # Worker 20 is the only one that its site can dial, so it aggregates in every term.
    topology, padded_messages = create_topology([7, 7, 6, 6], outbound_only=range(21, 26)), []
    simulator = create_simulator(topology, node_types={20: PaddingNode})
    for position in range(2, 6):
        run_to_position(simulator, position)
        assert not count_large_buffers([c for c in list_nodes(simulator) if c.index != 20])
    assert padded_messages


def iterate_unbounded_fields(info, name):
    if getattr(info, "max_length", 0) is None:
        yield name
    for field in getattr(info, "fields", ()):
        yield from iterate_unbounded_fields(field.type, field.name)
    parts = [*getattr(info, "types", ()), *getattr(info, "item_types", ())]
    for part in filter(None, [*parts, getattr(info, "item_type", None)]):
        yield from iterate_unbounded_fields(part, name)


def test_each_retained_field_has_a_maximum_length():
    """`check_push` checks those that depend on the model."""
    info = inspect.type_info(tuple[Push, PeerState])
    assert set(iterate_unbounded_fields(info, "")) == {
        "share",
        "gaps",
        "tables",
        "energies",
        "min_energies",
        "usage",
        "model_share",
    }
