"""The share encoding."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from gradmesh.kernels.shares import (
    BLOCK_SIZE,
    FIXED_POINT_SCALE,
    MAX_SHARE_BITS,
    MAX_SHARE_VALUE,
    decode_share,
    encode_share,
)
from tests.hypothesis_settings import seeded

SIZE = 2 * BLOCK_SIZE
NOISE = np.random.default_rng(0).normal(size=SIZE)
TENSORS = {
    "zero": np.zeros(SIZE),
    "constant": np.full(SIZE, -0.3),
    "largest_mantissa": np.full(SIZE, 127.9),
    "subnormal": NOISE * 1e-42,
    "tiny": NOISE * 1e-10,
    "at_limit": np.sign(NOISE) * MAX_SHARE_VALUE,
    "huge": NOISE * 1e37,
    "mixed_blocks": NOISE * np.repeat([1e-6, 1e4], BLOCK_SIZE),
}
with_every_width = pytest.mark.parametrize("mantissa_bits", [8, 16, 32, 64])


def assert_round_trip(values, mantissa_bits):
    """The error is at most half a quantization step of the block, after clipping."""
    original = values.copy()
    decoded = decode_share(encode_share(values, mantissa_bits), SIZE)
    assert np.array_equal(values, original)
    clipped = values.astype(np.float64).clip(-MAX_SHARE_VALUE, MAX_SHARE_VALUE)
    errors = np.abs(decoded / FIXED_POINT_SCALE - clipped)
    block_maxima = np.abs(clipped).reshape(-1, BLOCK_SIZE).max(axis=1).repeat(BLOCK_SIZE)
    bounds = np.maximum(block_maxima / (2.0 ** (mantissa_bits - 1) - 1), 0.5 / FIXED_POINT_SCALE)
    assert (errors <= 1.000001 * bounds).all()


@with_every_width
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("tensor", TENSORS)
def test_extreme_tensors_round_trip(tensor, dtype, mantissa_bits):
    assert_round_trip(TENSORS[tensor].astype(dtype), mantissa_bits)


@with_every_width
@seeded
@given(
    arrays(
        st.sampled_from([np.float32, np.float64]),
        SIZE,
        elements={"allow_nan": False, "allow_infinity": False},
    )
)
def test_every_finite_tensor_round_trips(mantissa_bits, values):
    assert_round_trip(values, mantissa_bits)


@with_every_width
@seeded
@given(st.integers(0, SIZE), st.binary(max_size=16), st.integers(0, 16))
def test_damaged_share_is_refused_or_in_range(mantissa_bits, offset, inserted, removed_count):
    share = encode_share(NOISE, mantissa_bits)
    for end in (offset + len(inserted), offset + removed_count):
        try:
            values = decode_share(share[:offset] + inserted + share[end:], SIZE)
        except ValueError:
            continue
        assert values.shape == (SIZE,)
        assert np.abs(values.astype(np.float64)).max() <= 2**MAX_SHARE_BITS


@with_every_width
def test_out_of_range_exponent_and_wrong_size_are_refused(mantissa_bits):
    share = encode_share(NOISE, mantissa_bits)
    with pytest.raises(ValueError, match="a value above"):
        decode_share(share[:1] + bytes([50]) + share[2:], SIZE)
    with pytest.raises(ValueError, match="does not encode 64 values"):
        decode_share(share, BLOCK_SIZE)


def test_stored_encoding_is_stable():
    values = np.zeros(BLOCK_SIZE)
    values[:3] = 1, -0.5, 0.26
    share = bytes([8, 30, 64, 256 - 32, 17]) + bytes(BLOCK_SIZE - 3)
    assert encode_share(values, 8) == share
    assert decode_share(share, BLOCK_SIZE)[:3].tolist() == [2**36, -(2**35), 17 << 30]
