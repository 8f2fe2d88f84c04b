"""A pass that is split between threads gives the result of its NumPy definition."""

import numpy as np
import pytest

from gradmesh.kernels import shares, sketches, vectors, zeros
from gradmesh.kernels.shares import Blocks
from tests.kernels import reference
from tests.kernels.test_native import add_shares, create_vector

# Above the size at which a pass is split, with a short last range and a short last block.
SIZE = 2**22 + 4097


@pytest.fixture(scope="module")
def model():
    return create_vector(SIZE, np.float32)


@pytest.mark.parametrize("index", [0, SIZE // 2, SIZE - 1])
def test_a_non_finite_value_is_found_in_any_range(model, index):
    values = model.copy()
    values[index] = np.nan
    assert np.isnan(vectors.compute_magnitude(values))


def test_shares_are_encoded_added_and_sketched(model):
    share = shares.encode_share(model, 8, 0.001)
    assert share == reference.encode_share(model, 8, 0.001)
    decoded = shares.decode_share(share, SIZE)
    assert sketches.sketch_blocks(Blocks(share, SIZE)) == reference.compute_sketch(decoded)
    terms = [Blocks(share, SIZE), Blocks(shares.encode_share(model[::-1].copy(), 16, 0.001), SIZE)]
    result, exact = add_shares(terms, 8)
    assert result.share == reference.encode_share(exact / 2**36, 8, 1)
    errors = exact - shares.decode_share(result.share, SIZE)
    assert result.rounding_checksum == reference.compute_checksum(errors)
    share[SIZE // 128] = 60
    with pytest.raises(ValueError, match="a value above"):
        sketches.sketch_blocks(Blocks(share, SIZE))


def test_zeros_are_packed(model):
    table = np.resize(model, (SIZE // 16, 32))
    data = table.reshape(-1).view(np.uint8).data
    bitmap, words = zeros.pack_words(data, len(data))
    all_words = table.view(np.uint64)
    assert words == all_words[all_words != 0].tobytes()
    output = bytearray(b"\xff") * len(data)
    zeros.unpack_words(memoryview(output), bitmap, words)
    assert output == table.tobytes()
