"""The encodings of totals and sums."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import FIXED_POINT_SCALE, decode_share
from gradmesh.protocol import MAX_WORKER_COUNT
from gradmesh.protocol.reduce.addition import add_vectors
from gradmesh.protocol.reduce.blocks import (
    compute_dither,
    decode_mean,
    encode_vector,
    sketch_vector,
)
from gradmesh.protocol.wire.settings import MAX_GRADIENT_VALUE
from tests.protocol.parents import SIZE, create_push, list_inputs, sum_pushes


@pytest.mark.parametrize("bits", [4, 8, 16])
def test_a_value_below_the_resolution_of_its_block_arrives_on_average(bits):
    values = np.array([2.0 ** (bits - 2), 0.1, -0.3, 0.0])
    assert not decode_share(encode_vector(values, bits).share, 64)[1:].any()
    shares = (encode_vector(values, bits, compute_dither(7, number)).share for number in range(200))
    decoded = np.array([decode_share(share, 64) for share in shares]) / FIXED_POINT_SCALE
    np.testing.assert_allclose(decoded.mean(axis=0)[:4], values, atol=0.01)
    assert not decoded[:, 3:].any()


@pytest.mark.parametrize("size", [1, 64, 70_001])
def test_a_mean_is_decoded_as_its_share_defines_it(size):
    vector = encode_vector(np.random.default_rng(0).standard_normal(size, np.float32), 16, 0.25)
    decoded = decode_share(vector.share, -(-size // 64) * 64)[:size] / FIXED_POINT_SCALE
    np.testing.assert_array_equal(decode_mean(vector, 4, size, np.float32), decoded / 4)


def test_an_aggregator_accounts_for_what_it_keeps_by_rounding():
    summed = sum_pushes(pushes := list_inputs(range(12), 20))
    exact = sum(sketch_vector(push.vector, SIZE).checksum for push in pushes) & MASK_64
    rounded = sketch_vector(summed.vector, SIZE).checksum
    assert exact != rounded and exact == (rounded + summed.rounding_checksum) & MASK_64


@pytest.mark.parametrize(("other", "expected"), [(b"\4", b"\5"), (b"", b""), (b"\1\1", b"")])
def test_a_sum_marks_what_any_input_uses(other, expected):
    pairs = zip(list_inputs(range(2), 20), [b"\1", other], strict=True)
    pushes = [replace(push, vector=replace(push.vector, usage=usage)) for push, usage in pairs]
    assert sum_pushes(pushes).vector.usage == expected


def test_the_largest_gradients_of_the_largest_job_do_not_overflow():
    values = np.array([1, -1]) * (MAX_GRADIENT_VALUE - 1)
    vector, worker_count = encode_vector(values, 16), 1
    while worker_count < MAX_WORKER_COUNT:
        vector, _ = add_vectors([replace(create_push(0, 0), vector=vector)] * 16, {}, 2, 0)
        worker_count *= 16
    np.testing.assert_allclose(decode_mean(vector, worker_count, 2, float), values, rtol=1e-4)
