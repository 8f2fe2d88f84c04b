"""An invalid push counts as absent, and no child makes an honest aggregator's sum invalid."""

import random

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.kernels.hashing import MASK_64
from gradmesh.protocol.exchange.acceptance import sample_entries
from gradmesh.protocol.exchange.blocks import encode_vector
from gradmesh.protocol.exchange.totals import Clip, Push
from gradmesh.simulation.signer import KeyedHashSigner
from tests.protocol.parents import (
    LEADER,
    LIAR,
    OTHERS,
    PARENT,
    ROSTER,
    SIZE,
    Parent,
    create_parent,
    create_push,
    sign_entry,
)


def change_total(push, **changes):
    own, *others = push.entries
    return replace(push, entries=(sign_entry(own, total=replace(own.total, **changes)), *others))


def add_entries(push, *entries):
    checksum = push.rounding_checksum + sum(entry.total.checksum for entry in entries)
    return replace(push, entries=push.entries + entries, rounding_checksum=checksum & MASK_64)


def forge_entries(push, count, **changes):
    forged = tuple(replace(entry, nonce=1, **changes) for entry in push.entries[-count:])
    return replace(push, entries=push.entries[:-count] + forged)


def add_forged_entry(push):
    return forge_entries(add_entries(push, *create_push(OTHERS[-1], LIAR).entries), 1)


LIES = [
    ("not the sum", lambda push: change_total(push, checksum=1)),
    ("not the sum", lambda push: replace(push, shift=3)),
    ("not the sum", lambda push: replace(push, share=None)),
    ("not the sum", lambda push: replace(push, clips=(Clip(1, 2, 5),))),
    ("the weight 50", lambda push: change_total(push, weight=50.0)),
    ("value above", lambda push: replace(push, share=b"\x10\xff" + push.share[2:])),
    ("do not fit", lambda push: replace(push, clips=(Clip(0, 99, 5),))),
    ("do not fit", lambda push: replace(push, clips=(Clip(0, 1, 5),) * 99)),
    ("twice", lambda push: add_entries(push, push.entries[-1])),
    ("without its parent", lambda p: add_entries(p, *create_push(OTHERS[-1], PARENT).entries)),
    ("did not sign", add_forged_entry),
]


@pytest.mark.parametrize("index", [PARENT, LEADER])
@pytest.mark.parametrize(("message", "lie"), LIES)
def test_an_invalid_push_excludes_its_sender_from_the_term(index, message, lie):
    parent, push = Parent(index), create_parent(LIAR, OTHERS[:5]).create_sum(index)
    assert Parent(index).receive_push(push)
    assert not parent.receive_push(lie(push)) and not parent.receive_push(push)
    (log,) = parent.logs
    assert log.message.startswith(f"worker {LIAR}: ") and message in log.message


@pytest.mark.parametrize(("index", "changes"), [(PARENT, {}), (LEADER, {"round": 7})])
def test_a_forgery_for_a_listed_worker_is_always_found(index, changes):
    parent, push = Parent(index), create_parent(LIAR, OTHERS).create_sum(index)
    parent.set_job_medians(push.medians)
    assert parent.receive_push(push) and not parent.receive_push(forge_entries(push, 1, **changes))


def test_the_leader_samples_the_other_signatures():
    leader, push = Parent(LEADER), create_parent(LIAR, OTHERS).create_sum(LEADER)
    leader.set_job_medians(push.medians)
    assert leader.receive_push(push)
    accepted_count = sum(leader.receive_push(forge_entries(push, 1)) for _ in range(200))
    assert accepted_count and "did not sign" in leader.logs[0].message


def test_a_cosigner_refuses_only_more_forgeries_than_an_honest_leader_misses():
    push, sampler = create_parent(LIAR, OTHERS[:8]).create_sum(LEADER), random.Random(0)
    for _ in range(20):
        sample_entries([forge_entries(push, 4)], ROSTER, KeyedHashSigner(PARENT), sampler)
    with pytest.raises(ValueError, match="5 entries"):
        sample_entries([forge_entries(push, 5)], ROSTER, KeyedHashSigner(PARENT), sampler)


def test_a_child_cannot_inflate_the_inputs_that_its_parent_must_show():
    push = replace(create_push(LIAR, PARENT), share=encode_vector(np.ones(SIZE), 64, 0.0))
    with pytest.raises(ValueError, match="mantissas of 64 bits"):
        Parent(PARENT).receive_push(push)


def test_a_sum_of_overflowing_pushes_is_valid():
    parent = Parent(PARENT)
    for index in OTHERS[:9]:
        push = replace(create_push(index, PARENT, 1e9), shift=10)
        checksum = push.entries[0].total.checksum << 10 & MASK_64
        assert parent.receive_push(change_total(push, checksum=checksum))
    assert Parent(LEADER).receive_push(parent.create_sum(LEADER))


def test_a_worker_with_several_parents_removes_no_honest_worker():
    leader = Parent(LEADER)
    parents = [create_parent(OTHERS[i], [LIAR, *OTHERS[i + 1 : i + 4]]) for i in (0, 4, 8)]
    for parent in parents:
        leader.receive_push(parent.create_sum(LEADER))
    assert leader.inbox.select_pushes()[1].bit_count() == 6
    for parent in parents:
        parent.inbox.exclude_workers(leader.inbox.exclusions.compute_mask(parent.inbox.index))
        leader.receive_push(parent.create_sum(LEADER))
    indexes = [entry.index for push in leader.inbox.select_pushes()[0] for entry in push.entries]
    assert sorted(indexes) == sorted([LEADER, LIAR, *OTHERS[:12]])


def test_a_claimed_wait_does_not_make_the_parents_sum_undecodable():
    parent = Parent(PARENT)
    assert parent.receive_push(replace(create_push(LIAR, PARENT), held_seconds=1e15))
    encoded = msgpack.encode(parent.create_sum(LEADER))
    assert msgpack.decode(encoded, type=Push).held_seconds == 1
