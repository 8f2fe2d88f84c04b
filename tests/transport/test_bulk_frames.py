"""Bulk frames, and the ordinary frames that overtake them."""

import random

import msgspec
import pytest

from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks, encode_payload
from gradmesh.transport.framing import (
    SLICE_BYTES,
    FrameParser,
    FrameTooLargeError,
    encode_length,
    split_bulk_frame,
)


def test_chunks_refer_to_large_buffers_and_decode_like_one_buffer():
    large = random.Random(0).randbytes(MIN_CHUNK_BYTES)
    value = {1: [large, (None, -2.5, 2**64 - 1)], "small": b"abc", "view": memoryview(large)}
    chunks = encode_payload(value, is_large=True)
    assert chunks.buffers[1] is large
    assert len(chunks) == len(bytes(chunks))
    expected = msgspec.msgpack.decode(encode_payload(value, is_large=False))
    assert msgspec.msgpack.decode(bytes(chunks)) == expected


@pytest.mark.parametrize("size", [1, SLICE_BYTES, 3 * SLICE_BYTES + 5])
def test_ordinary_frames_pass_between_the_slices_of_a_bulk_frame(size):
    rng = random.Random(size)
    payload = rng.randbytes(size)
    pieces = list(split_bulk_frame(Chunks([payload[:7], b"", payload[7:]])))
    stream = (encode_length(b"beat") + b"beat").join(pieces) * 2
    parser, frames, offset = FrameParser(size + 4), [], 0
    while offset < len(stream):
        length = rng.choice([1, 3, 16384])
        parser.feed(stream[offset : offset + length])
        offset += length
        frames += iter(parser.read_frame, None)
    assert frames == ([b"beat"] * (len(pieces) - 1) + [payload]) * 2


def test_an_oversized_bulk_frame_and_a_stray_slice_are_refused():
    for piece in split_bulk_frame(Chunks([bytes(101)])):
        parser = FrameParser(100)
        parser.feed(piece)
        with pytest.raises(FrameTooLargeError):
            parser.read_frame()
