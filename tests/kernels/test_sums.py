"""Sums of tables, with clips and rounding offsets, against their NumPy definition."""

import numpy as np
import pytest

from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import Blocks, decode_share, encode_share, sum_shares
from tests.kernels import reference

ROW_COUNT, DENOMINATOR, DITHER = 2000, 2**16 + 1, 0.3


def create_term(seed, density, width, bits):
    generator = np.random.default_rng(seed)
    indexes = np.flatnonzero(generator.random(ROW_COUNT) < density)
    scales = 10.0 ** generator.uniform(-12, 4, (len(indexes), 1))
    values = generator.standard_normal((len(indexes), width)) * scales
    return Blocks(encode_share(values, bits, width=width), values.size, width, indexes)


def compute_checksum(rows):
    return reference.compute_checksum(np.pad(rows, ((0, 0), (0, 64 - rows.shape[1]))).ravel())


@pytest.mark.parametrize("bits", [4, 8, 16, 32, 64])
@pytest.mark.parametrize("width", [2, 6, 16, 20, 64])
@pytest.mark.parametrize("density", [0.003, 0.4])
def test_a_sum_of_clipped_tables_has_the_defined_bits(bits, width, density):
    terms = [create_term(seed, density * (seed > 0), width, bits) for seed in range(5)]
    numerators = [DENOMINATOR, 1, DENOMINATOR, 50_001, DENOMINATOR]
    exact, errors, decoded = np.zeros((3, ROW_COUNT, width), np.int64)
    for term, numerator in zip(terms, numerators, strict=True):
        values = decode_share(term.share, term.size, width).reshape(-1, width)
        scaled = (values * (numerator / DENOMINATOR)).astype(np.int64)
        exact[term.indexes] += scaled
        errors[term.indexes] += (numerator * values - DENOMINATOR * scaled).astype(np.int32)
    indexes = np.unique(np.concatenate([term.indexes for term in terms]))
    output = Blocks(b"", len(indexes) * width, width, indexes)

    result = sum_shares(terms, numerators, DENOMINATOR, output, bits, DITHER)

    offsets = reference.compute_offsets(indexes, width, DITHER) * (bits < 32)
    expected = reference.encode_share(exact[indexes].ravel(), bits, 2**-36, width, offsets)
    decoded[indexes] = decode_share(result.share, output.size, width).reshape(-1, width)
    assert np.array_equal(decoded[indexes].ravel(), decode_share(expected, output.size, width))
    assert result.rounding_checksum == compute_checksum(exact - decoded) & MASK_64
    assert result.clip_checksum == compute_checksum(errors) & MASK_64
