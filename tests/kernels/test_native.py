"""The native kernels against their NumPy definitions."""

import numpy as np
import pytest

from gradmesh.kernels import shares, sketches, vectors
from tests.kernels import reference

pytestmark = pytest.mark.parametrize("dtype", [np.float32, np.float64])
# The last size is large enough to release the GIL.
MODEL_SIZES = [1, 63, 64, 4097, 300_001]


def create_vector(size, dtype, seed=0):
    """Return values whose scale differs by many orders of magnitude from block to block.

    Half of the runs of 48 values are zero, so that the kernels skip some blocks.
    """
    rng = np.random.default_rng(seed)
    scales = (10.0 ** rng.uniform(-14, 7, size // 64 + 1)).repeat(64)[:size]
    is_zero = (rng.random(size // 48 + 1) < 0.5).repeat(48)[:size]
    # Short vectors and the incomplete last block must have values to get wrong.
    is_zero[-64:] = False
    return np.where(is_zero, 0, rng.standard_normal(size) * scales).astype(dtype)


@pytest.mark.parametrize("mantissa_bits", [4, 8, 16, 64])
def test_share_encoding_is_bit_identical(dtype, mantissa_bits):
    values = create_vector(2**18, dtype)
    values[:64] = 0
    balance = (create_vector(2**18, np.float64, 1) * 2**30).astype(np.int64)
    expected = reference.encode_share(values, mantissa_bits, balance, 0.3)
    assert shares.encode_share(values, mantissa_bits, balance, 0.3) == expected


@pytest.mark.parametrize("mantissa_bits", [4, 8, 16, 64])
@pytest.mark.parametrize("factor", [1, -1, 4])
def test_shares_are_added_and_sketched_exactly(dtype, mantissa_bits, factor):
    share = shares.encode_share(create_vector(6400, dtype), mantissa_bits)
    decoded, balance = shares.decode_share(share, 6400), np.arange(6400)
    bit_length = shares.add_share(balance, share, factor)
    assert np.array_equal(balance, np.arange(6400) + factor * decoded)
    assert bit_length == int(np.maximum(balance, ~balance).max()).bit_length()
    sketch = sketches.sketch_share(share, 6400)
    assert sketch == sketches.compute_sketch(decoded)
    assert sketch.checksum == reference.compute_checksum(decoded)
    assert np.array_equal(sketch.values, reference.compute_projection(decoded))


@pytest.mark.parametrize("mantissa_bits", [4, 8, 16, 64])
def test_damaged_shares_are_refused_as_the_reference_refuses_them(dtype, mantissa_bits):
    rng = np.random.default_rng(0)
    valid = shares.encode_share(create_vector(128, dtype), mantissa_bits)
    refusal_count = 0
    for _ in range(500):
        share = bytearray(valid[: len(valid) if rng.random() < 0.9 else rng.integers(1, 99)])
        share[rng.integers(min(len(share), 12))] = rng.integers(256)
        try:
            expected = sketches.compute_sketch(shares.decode_share(bytes(share), 128))
        except ValueError:
            refusal_count += 1
            with pytest.raises(ValueError, match="a share"):
                sketches.sketch_share(bytes(share), 128)
        else:
            assert sketches.sketch_share(bytes(share), 128) == expected
    assert 0 < refusal_count < 500


@pytest.mark.parametrize("size", MODEL_SIZES)
def test_float_kernels_match(dtype, size):
    first = create_vector(size, dtype)
    assert vectors.compute_magnitude(first) == np.abs(first).max()


@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("index", [70, 199])
def test_magnitude_reports_non_finite_values(dtype, value, index):
    values = create_vector(200, dtype)
    values[index] = value
    assert not np.isfinite(vectors.compute_magnitude(values))


def test_skipping_zero_blocks_changes_no_result(dtype):
    """The kernels skip no float64 block, and float64 holds every float32 value."""
    first = create_vector(64_000, np.float32) / 1e7
    balance = (create_vector(64_000, np.float64, 2) * 2**20).astype(np.int64)
    share = shares.encode_share(first.astype(dtype), 8)
    expected = balance + shares.decode_share(share, 64_000)
    assert shares.add_share(balance, share) > 0
    assert np.array_equal(balance, expected)


def test_wrong_sizes_and_types_are_refused(dtype):
    values = np.zeros(128, dtype)
    for call in [
        lambda: vectors.compute_magnitude(values.astype(np.float16)),
        lambda: vectors.compute_magnitude(values[::2]),
        lambda: shares.encode_share(values[:100], 8),
        lambda: shares.encode_share(values, 8, np.zeros(64, np.int64)),
    ]:
        with pytest.raises((ValueError, TypeError), match=r"expected|argument|contiguous"):
            call()
