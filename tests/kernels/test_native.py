"""The native kernels against their NumPy definitions."""

import numpy as np
import pytest

from gradmesh.kernels import shares, sketches, vectors
from gradmesh.kernels.shares import Blocks
from tests.kernels import reference

pytestmark = pytest.mark.parametrize("dtype", [np.float32, np.float64])
# The last size is large enough to release the GIL.
MODEL_SIZES = [1, 63, 64, 4097, 300_001]


def create_vector(size, dtype, seed=0):
    """Return values whose scale differs by many orders of magnitude from block to block.

    Half of the runs of 48 values are zero.
    """
    rng = np.random.default_rng(seed)
    scales = (10.0 ** rng.uniform(-14, 7, size // 64 + 1)).repeat(64)[:size]
    is_zero = (rng.random(size // 48 + 1) < 0.5).repeat(48)[:size]
    # Short vectors and the incomplete last block must have values to get wrong.
    is_zero[-64:] = False
    return np.where(is_zero, 0, rng.standard_normal(size) * scales).astype(dtype)


def add_shares(terms, mantissa_bits):
    """Return the kernel's result, and the exact sum."""
    size = terms[0].size
    result = shares.sum_shares(terms, [1] * len(terms), 1, Blocks(b"", size), mantissa_bits, 0.0)
    return result, sum(shares.decode_share(item.share, size) << item.shift for item in terms)


@pytest.mark.parametrize("mantissa_bits", [4, 8, 16, 32, 64])
@pytest.mark.parametrize("width", [2, 16, 32, 50, 64])
def test_share_encoding_is_bit_identical(dtype, mantissa_bits, width):
    values = create_vector(2**18 + 1, dtype)
    values[:64] = 0
    share = shares.encode_share(values, mantissa_bits, 0.3, width=width)
    assert share == reference.encode_share(values, mantissa_bits, 0.3, width)
    expected = shares.decode_share(share, len(values), width) * (2 / 2**36 / 3)
    decoded = shares.decode_values(Blocks(share, len(values), width, shift=1), 3, dtype)
    assert np.array_equal(decoded, expected.astype(dtype))


@pytest.mark.parametrize("mantissa_bits", [4, 8, 16, 32, 64])
@pytest.mark.parametrize("shift", [0, 2])
def test_shares_are_added_and_sketched_exactly(dtype, mantissa_bits, shift):
    encoded = (
        shares.encode_share(create_vector(6400, dtype, i) / 1e4, mantissa_bits) for i in (0, 1)
    )
    terms = [Blocks(share, 6400, shift=shift) for share in encoded]
    result, exact = add_shares(terms, mantissa_bits)
    assert result.share == reference.encode_share(exact / 2**36, mantissa_bits, 1)
    assert result.magnitude == np.abs(exact).max() / 2**36
    decoded = shares.decode_share(result.share, 6400)
    assert result.rounding_checksum == reference.compute_checksum(exact - decoded)
    sketch = sketches.sketch_blocks(Blocks(result.share, 6400, shift=shift))
    assert sketch == reference.compute_sketch(decoded << shift)


@pytest.mark.parametrize("mantissa_bits", [4, 8, 16, 32, 64])
def test_damaged_shares_are_refused_as_the_reference_refuses_them(dtype, mantissa_bits):
    rng = np.random.default_rng(0)
    valid = shares.encode_share(create_vector(128, dtype), mantissa_bits)
    refusal_count = 0
    for _ in range(500):
        share = bytearray(valid[: len(valid) if rng.random() < 0.9 else rng.integers(1, 99)])
        share[rng.integers(min(len(share), 12))] = rng.integers(256)
        try:
            expected = reference.compute_sketch(shares.decode_share(bytes(share), 128))
        except ValueError:
            refusal_count += 1
            with pytest.raises(ValueError, match="a share"):
                sketches.sketch_blocks(Blocks(bytes(share), 128))
        else:
            assert sketches.sketch_blocks(Blocks(bytes(share), 128)) == expected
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


def test_wrong_sizes_and_types_are_refused(dtype):
    values = np.zeros(128, dtype)
    for call in [
        lambda: vectors.compute_magnitude(values.astype(np.float16)),
        lambda: vectors.compute_magnitude(values[::2]),
        lambda: shares.encode_share(values, 4, width=3),
        lambda: shares.encode_share(values, 8, width=65),
        lambda: shares.decode_values(Blocks(shares.encode_share(values, 8), 129), 1, dtype),
        lambda: add_shares([Blocks(shares.encode_share(values, 8), 128, 64, np.arange(3))], 8),
    ]:
        with pytest.raises(
            (ValueError, TypeError), match=r"expected|does not encode|argument|contiguous"
        ):
            call()
