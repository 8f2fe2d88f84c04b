"""The removal of zeros from messages and log records."""

import numpy as np
import pytest

from gradmesh import packing
from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks
from gradmesh.packing import pack_payload, unpack_payload


def create_buffer(density, length=MIN_CHUNK_BYTES + 37):
    rng = np.random.default_rng(0)
    is_nonzero = (rng.random(length // 32 + 1) < density).repeat(32)[:length]
    return (rng.integers(0, 256, length, np.uint8) * is_nonzero).tobytes()


@pytest.mark.parametrize("density", [0, 0.1, 0.45])
def test_sparse_buffers_shrink_and_are_restored(density):
    sparse, dense = create_buffer(density), create_buffer(1)
    payload = Chunks([b"head", sparse, b"", dense, sparse[:MIN_CHUNK_BYTES], b"tail"])
    packed = bytes(pack_payload(payload))
    assert len(packed) < len(dense) + 2 * len(sparse) * (density + 0.03)
    assert unpack_payload(packed, len(payload)) == bytes(payload)


@pytest.mark.parametrize("payload", [bytes(99), Chunks([b"head", create_buffer(0.6)])])
def test_small_and_dense_payloads_are_not_copied(payload):
    assert pack_payload(payload) is payload


def test_buffers_beyond_the_memory_limit_are_not_copied(monkeypatch):
    monkeypatch.setattr(packing, "_MAX_COPIED_BYTES", MIN_CHUNK_BYTES // 2)
    buffer = create_buffer(0.4)
    packed = bytes(pack_payload(Chunks([buffer] * 3)))
    assert 2.4 < len(packed) / len(buffer) < 2.5
    assert unpack_payload(packed) == buffer * 3


def test_malformed_payloads_are_refused():
    buffer = create_buffer(0.1)
    packed = bytes(pack_payload(Chunks([buffer])))
    with pytest.raises(ValueError, match="above"):
        unpack_payload(packed, len(buffer) - 1)
    damaged = [packed[:length] for length in (8, 16, 31, 32, 9999, len(packed) - 1)]
    damaged += (packed + b"\0", packed + packed[-53:])
    # The total length, the two lengths of the first section, and the start of its bitmap.
    damaged += (packed[:i] + bytes([packed[i] ^ 1]) + packed[i + 1 :] for i in range(8, 40))
    for payload in damaged:
        with pytest.raises(ValueError, match=r"packed|expected"):
            unpack_payload(payload, 2**24)
