"""The encodings of totals, sums and steps."""

import numpy as np
import pytest

from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import FIXED_POINT_SCALE, decode_share
from gradmesh.kernels.sketches import compute_checksum
from gradmesh.protocol import MAX_WORKER_COUNT, Entry, Push, merge_pushes, sum_shares
from gradmesh.protocol.exchange.blocks import compute_dither, encode_vector, subtract_share
from gradmesh.protocol.exchange.versions import INITIAL_VERSION_ID
from gradmesh.protocol.settings import MAX_GRADIENT_VALUE


def create_push(values):
    return Push((Entry(0, 1, INITIAL_VERSION_ID, 0, 0, None),), encode_vector(values, 16, 0.0))


@pytest.mark.parametrize("bits", [4, 8, 16])
def test_a_value_below_the_resolution_of_its_block_arrives_on_average(bits):
    values = np.array([2.0 ** (bits - 2), 0.1, -0.3, 0.0])
    assert not decode_share(encode_vector(values, bits, 0.0), 64)[1:].any()
    shares = (encode_vector(values, bits, compute_dither(7, number)) for number in range(200))
    decoded = np.array([decode_share(share, 64) for share in shares]) / FIXED_POINT_SCALE
    np.testing.assert_allclose(decoded.mean(axis=0)[:4], values, atol=0.01)
    assert not decoded[:, 3:].any()


@pytest.mark.parametrize("size", [1, 64, 70_001])
def test_a_step_is_subtracted_as_its_share_defines_it(size):
    model, step = np.random.default_rng(0).standard_normal((2, size), np.float32)
    share = encode_vector(step, 16, 0.25)
    decoded = decode_share(share, -(-size // 64) * 64)[:size] / FIXED_POINT_SCALE
    np.testing.assert_array_equal(subtract_share(model, share), model - decoded.astype(np.float32))


def test_a_zero_step_changes_no_bit():
    model = np.array([-0.0, -np.inf, 1e-42, 3.0], np.float32)
    share = encode_vector(np.array([0, 0, 0, 1], np.float32), 16, -0.49)
    assert subtract_share(model, share)[:3].tobytes() == model[:3].tobytes()


def test_an_aggregator_accounts_for_what_it_keeps_by_rounding():
    pushes = [create_push(row) for row in np.random.default_rng(0).standard_normal((12, 100))]
    merged = merge_pushes(pushes, {}, 100, 16, 0.3)
    exact, rounded = (compute_checksum(sum_shares(p, {}, 100)[0]) for p in (pushes, [merged]))
    assert exact != rounded and exact == (rounded + merged.rounding_checksum) & MASK_64


def test_the_largest_gradients_of_the_largest_job_do_not_overflow():
    values = np.array([1, -1]) * (MAX_GRADIENT_VALUE - 1)
    push = create_push(values)
    for _ in range(3):
        push = merge_pushes([push] * 16, {}, 2, 16, 0.49)
    assert len(push.entries) == MAX_WORKER_COUNT
    total = sum_shares([push], {}, 2)[0][:2] / FIXED_POINT_SCALE
    np.testing.assert_allclose(total, MAX_WORKER_COUNT * values, rtol=1e-4)
