"""A pass that is split between threads gives the result of its NumPy definition."""

import numpy as np
import pytest

from gradmesh.kernels import shares, sketches, vectors, zeros
from tests.kernels import reference
from tests.kernels.test_native import create_vector

# Above the size at which a pass is split, with a short last range and a short last block.
SIZE = 2**22 + 4097
PADDED_SIZE = SIZE + 63


@pytest.fixture(scope="module")
def model():
    return create_vector(SIZE, np.float32)


@pytest.mark.parametrize("index", [0, SIZE // 2, SIZE - 1])
def test_a_non_finite_value_is_found_in_any_range(model, index):
    values = model.copy()
    values[index] = np.nan
    assert np.isnan(vectors.compute_magnitude(values))


def test_shares_are_encoded_added_and_sketched(model):
    values, balance = np.resize(model, PADDED_SIZE), np.arange(PADDED_SIZE)
    share = shares.encode_share(values, 8, balance, 0.3)
    assert share == reference.encode_share(values, 8, balance, 0.3)
    decoded = shares.decode_share(share, PADDED_SIZE)
    expected = balance + decoded
    bit_length = shares.add_share(balance, share)
    assert np.array_equal(balance, expected)
    assert bit_length == int(np.maximum(balance, ~balance).max()).bit_length()
    sketch = sketches.sketch_share(share, PADDED_SIZE)
    assert sketch == sketches.compute_sketch(decoded)
    assert sketch.checksum == reference.compute_checksum(decoded)
    assert sketch.values.tolist() == [*reference.compute_projection(decoded)]
    share[PADDED_SIZE // 128] = 60
    with pytest.raises(ValueError, match="a value above"):
        sketches.sketch_share(share, PADDED_SIZE)


def test_zeros_are_packed(model):
    table = np.resize(model, (SIZE // 16, 32))
    data = table.reshape(-1).view(np.uint8).data
    bitmap, words = zeros.pack_words(data, len(data))
    all_words = table.view(np.uint64)
    assert words == all_words[all_words != 0].tobytes()
    output = bytearray(b"\xff") * len(data)
    zeros.unpack_words(memoryview(output), bitmap, words)
    assert output == table.tobytes()
