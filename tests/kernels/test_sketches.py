"""Checksums and sketches. Their golden values are part of the state format."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from gradmesh.kernels.hashing import generate_integers
from gradmesh.kernels.shares import FIXED_POINT_SCALE, Blocks
from gradmesh.kernels.sketches import SKETCH_SIZE, Sketch, sketch_blocks
from tests.hypothesis_settings import seeded

SIZE = 192
vectors = arrays(np.int64, SIZE)


def compute_sketch(values):
    """A share has at most 56 bits, so the high and the low halves are sketched separately."""
    header = bytes([64]) + bytes(SIZE // 64)
    high, low = (header + half.tobytes() for half in np.divmod(values, 2**32))
    return sketch_blocks(Blocks(high, SIZE, shift=32)) + sketch_blocks(Blocks(low, SIZE))


def test_generator_matches_the_splitmix64_reference_outputs():
    expected = [0xE220A8397B1DCDAF, 0x6E789E6AA1B965F4, 0x06C45D188009454F]
    assert generate_integers(0, 3).tolist() == expected


def test_stored_sketch_is_stable():
    sketch = compute_sketch((np.arange(SIZE, dtype=np.int64) - 70) ** 3)
    assert sketch.checksum == 7330753905221166558
    assert sketch.values[[0, 1, 63]].tolist() == [-537896, 533763, -1957097]


@seeded
@given(vectors, vectors)
def test_sketch_is_linear_even_if_the_sum_overflows(left, right):
    assert compute_sketch(left) + compute_sketch(right) == compute_sketch(left + right)
    assert compute_sketch(left) + compute_sketch(-left) == Sketch()


@seeded
@given(vectors, st.integers(0, SIZE - 1), st.integers(0, 63))
def test_checksum_detects_every_single_bit_error(values, index, bit):
    damaged = values.copy()
    damaged.view(np.uint64)[index] ^= np.uint64(1 << bit)
    assert compute_sketch(damaged).checksum != compute_sketch(values).checksum


def test_projection_estimates_the_squared_norm_without_bias():
    samples = np.random.default_rng(0).normal(size=(500, SIZE))
    sketches = map(compute_sketch, (samples * FIXED_POINT_SCALE).astype(np.int64))
    estimates = [np.square(sketch.convert_values()).sum() for sketch in sketches]
    assert abs(np.mean(estimates) / SIZE - 1) < 0.1


def test_sketch_arithmetic_wraps_like_numpy():
    left, right = np.random.default_rng(0).integers(2**64, size=(2, SKETCH_SIZE), dtype=np.uint64)
    first, second = Sketch(1, left.tobytes()), Sketch(2, right.tobytes())
    assert first + -second == Sketch(2**64 - 1, (left - right).tobytes())
