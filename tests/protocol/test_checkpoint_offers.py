"""A neighbor whose log has diverged before the sender's base needs a checkpoint."""

from unittest.mock import Mock

import pytest
from msgspec import msgpack

from gradmesh.protocol.consensus.log import LogItem, ReplicatedLog
from gradmesh.protocol.overlay.replication import Replicator, _Batch
from gradmesh.protocol.wire.entries import CheckpointId, Entry, EntryId, Header, SignedHeader
from gradmesh.protocol.wire.messages import CheckpointOffer

BASE = EntryId(22, 138)


def create_item(parent, checkpoint=None):
    signed = SignedHeader(msgpack.encode(Header(27, parent, checkpoint=checkpoint)), {})
    return LogItem(signed, 100, Entry(signed))


@pytest.mark.parametrize(
    ("head", "committed_index", "needs_checkpoint"),
    [(EntryId(23, 138), 136, True), (EntryId(23, 140), 136, True), (BASE, 136, False)],
)
def test_a_head_of_a_later_term_than_the_base_gets_a_checkpoint(
    head, committed_index, needs_checkpoint
):
    first = create_item(BASE)
    checkpoint = CheckpointId(first.id, b"digest".ljust(32), 1000)
    log = ReplicatedLog(BASE, [first, second := create_item(first.id, checkpoint)], 139)
    link = Mock(head=head, committed_index=committed_index, get_key=lambda _: None)
    replicator = Replicator(log, Mock(), Mock(), Mock(), {checkpoint.digest}, lambda: None, Mock())
    replicator.offer_entries(link, is_root=False, has_stripes=False)
    messages = [call.args[-1] for call in link.offer_message.call_args_list]
    assert (CheckpointOffer(checkpoint, second.signed, head) in messages) == needs_checkpoint


@pytest.mark.parametrize("pending_count", [0, 1])
def test_no_batch_overlaps_a_pending_one(pending_count):
    items = [create_item(BASE)]
    while len(items) < 4:
        items.append(create_item(items[-1].id))
    link = Mock(head=items[0].id, committed_index=BASE.index)
    link.get_key.return_value = _Batch(BASE, items[2].id.index)
    link.count_pending_messages.return_value = pending_count
    log = ReplicatedLog(BASE, items, BASE.index)
    replicator = Replicator(log, Mock(), Mock(), Mock(), set(), lambda: None, Mock())

    replicator.offer_entries(link, is_root=False, has_stripes=False)

    assert link.offer_message.call_count == 1 - pending_count
