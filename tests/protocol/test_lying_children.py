"""A parent refuses an invalid push, and no child makes an honest aggregator's sum invalid."""

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.protocol import Push
from gradmesh.protocol.reduce.blocks import encode_vector, sketch_vector
from gradmesh.protocol.reduce.summaries import compute_vector_digest
from gradmesh.protocol.reduce.summing import compute_clip_factors
from gradmesh.protocol.wire.medians import WorkerMedians
from gradmesh.protocol.wire.pushes import Clip
from gradmesh.protocol.wire.vectors import Calibration
from tests.protocol.parents import (
    CONTEXT,
    SIZE,
    change_settings,
    create_push,
    list_inputs,
    sign_vote,
    sum_pushes,
    verify_child,
)

PARENT, LIAR, OTHER = 0, 1, 30


def change_total(push, **changes):
    vote = push.votes[push.sender]
    envelope = sign_vote(push.sender, vote, total=replace(vote.total, **changes))
    return replace(push, envelopes=(envelope, *push.envelopes[1:]))


def change_vector(push, **changes):
    return replace(push, vector=replace(push.vector, **changes))


def add_vote(push, envelope):
    return replace(push, envelopes=(*push.envelopes, envelope))


LIES = [
    ("not the sum", lambda push: change_total(push, checksum=1)),
    ("not the sum", lambda push: change_vector(push, shift=3)),
    ("not the sum", lambda push: replace(push, clips=(Clip(1, 2, 5),))),
    ("must have a vector", lambda push: replace(push, vector=None)),
    ("the weight 50", lambda push: change_total(push, weight=50.0)),
    ("value above", lambda push: change_vector(push, share=b"\x10\xff" + push.vector.share[2:])),
    ("does not encode", lambda push: replace(push, vector=encode_vector(np.ones(SIZE), 64))),
    ("bytes of usage", lambda push: change_vector(push, usage=bytes(2 * SIZE))),
    (
        "a calibration",
        lambda push: change_vector(push, calibration=Calibration(7, b"", 0, b"", None)),
    ),
    (
        "does not encode",
        lambda push: change_vector(push, calibration=Calibration(1, b"", 0, b"", None)),
    ),
    ("6 bands", lambda push: replace(push, medians=WorkerMedians((0.0,) * 6, 0, 0, 0))),
    ("do not fit", lambda push: replace(push, clips=(Clip(0, 99, 5),))),
    ("do not fit", lambda push: replace(push, clips=(Clip(0, 1, 5),) * 99)),
    ("twice", lambda push: add_vote(push, push.envelopes[-1])),
    ("did not push to", lambda push: add_vote(push, *create_push(OTHER, PARENT).envelopes)),
    ("valid signature", lambda push: add_vote(push, replace(push.envelopes[-1], index=OTHER))),
    ("a sum lacks a valid", lambda push: replace(push, signatures=(bytes(64),))),
    ("one summary for each", lambda push: replace(push, summaries=())),
    ("match its summary", lambda push: change_vector(push, usage=b"\1")),
    ("has signed", lambda _: change_vector(create_push(LIAR, PARENT), usage=b"\1")),
]


@pytest.mark.parametrize(("message", "lie"), LIES)
def test_an_invalid_push_is_refused(message, lie):
    push = sum_pushes(list_inputs(range(LIAR, 7), PARENT))
    verify_child(push, PARENT)
    with pytest.raises(ValueError, match=message):
        verify_child(lie(push), PARENT)


@pytest.mark.parametrize("liar_count", [1, 9])
@pytest.mark.parametrize("value", [0, 1e9, 1e30])
def test_a_sum_of_extreme_pushes_is_valid(liar_count, value):
    context, values = change_settings(CONTEXT, positive_rate=0.1), np.full(SIZE, float(value))
    short, pushes = encode_vector(values, 8), list_inputs(range(10), OTHER, context=context)
    vector = encode_vector(values, 16)
    calibration = Calibration(1.0, vector.share, vector.shift, short.share, None)
    vector = replace(vector, calibration=calibration)
    fields = {
        "checksum": sketch_vector(vector, SIZE).checksum,
        "digest": compute_vector_digest(vector),
    }
    for index in range(1, 1 + liar_count):
        pushes[index] = change_total(replace(pushes[index], vector=vector), **fields, loss=np.inf)
        verify_child(pushes[index], PARENT, context)
    summed = msgpack.decode(msgpack.encode(sum_pushes(pushes, context)), type=Push)
    verify_child(summed, OTHER, context)
    if liar_count == 1:
        assert compute_clip_factors(summed) == ({LIAR: 0} if value else {})
