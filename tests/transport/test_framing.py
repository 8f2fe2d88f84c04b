"""The frame parser, for any split of the stream and any input."""

import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gradmesh.transport.framing import (
    HANDSHAKE_FRAME_BYTES,
    FrameParser,
    FrameTooLargeError,
    encode_length,
)
from tests.hypothesis_settings import seeded
from tests.storage.memory_cap import run_under_memory_cap


def parse_whole_stream(stream, max_frame_bytes):
    """The reference parser. A final None stands for an oversized frame."""
    frames = []
    while len(stream) >= 4:
        length = int.from_bytes(stream[:4], "little")
        if length > max_frame_bytes:
            return [*frames, None]
        if len(stream) < 4 + length:
            break
        frames.append(stream[4 : 4 + length])
        stream = stream[4 + length :]
    return frames


_FRAMES = st.binary(max_size=40).map(lambda payload: encode_length(payload) + payload)
_LENGTHS = st.integers(0, 2**32 - 1).map(lambda length: length.to_bytes(4, "little"))


@settings(seeded, max_examples=1000)
@given(
    st.lists(_FRAMES | _LENGTHS | st.binary(max_size=8), max_size=8).map(b"".join),
    st.lists(st.integers(0, 200), max_size=12),
    st.sampled_from([0, 20, HANDSHAKE_FRAME_BYTES, 2**32 - 1]),
)
def fuzz_frame_parser(stream, split_offsets, max_frame_bytes):
    parser = FrameParser(max_frame_bytes)
    frames = []
    try:
        for start, end in itertools.pairwise([0, *sorted(split_offsets), None]):
            parser.feed(stream[start:end])
            frames.extend(iter(parser.read_frame, None))
    except FrameTooLargeError:
        frames.append(None)
    assert frames == parse_whole_stream(stream, max_frame_bytes)


def parse_large_frame():
    """Two copies of this frame would exceed the memory cap."""
    chunk, chunk_count = bytes(range(256)) * 64, 17_000
    frame_bytes = len(chunk) * chunk_count
    parser = FrameParser(frame_bytes)
    parser.feed(frame_bytes.to_bytes(4, "little"))
    for _ in range(chunk_count):
        assert parser.read_frame() is None
        parser.feed(chunk)
    assert parser.read_frame().count(chunk) == chunk_count


@pytest.mark.parametrize("function", [fuzz_frame_parser, parse_large_frame])
def test_parser_under_a_memory_cap(function, tmp_path):
    result = run_under_memory_cap(__file__, function.__name__, tmp_path)
    assert result.returncode == 0, result.stderr


def test_default_limit_is_the_handshake_limit():
    parser = FrameParser()
    parser.feed(encode_length(bytes(HANDSHAKE_FRAME_BYTES + 1)))
    with pytest.raises(FrameTooLargeError, match=r"4097 bytes, .* 4096 bytes"):
        parser.read_frame()


def test_limit_can_be_raised_between_two_buffered_frames():
    payloads = [b"greeting", bytes(10_000)]
    parser = FrameParser()
    parser.feed(b"".join(encode_length(payload) + payload for payload in payloads))
    assert parser.read_frame() == payloads[0]
    parser.max_frame_bytes = 10_000
    assert parser.read_frame() == payloads[1]
