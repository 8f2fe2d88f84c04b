"""The kernels behind the clip's norm."""

import numpy as np
import pytest

from gradmesh.kernels.folds import (
    BAND_COUNT,
    RowMap,
    compute_band_products,
    decode_range,
    find_basis,
    fold_rows,
    multiply_pair,
    separate_last_band,
)
from gradmesh.kernels.shares import FIXED_POINT_SCALE, decode_share, encode_share

SIZE = 1000


def draw_floats(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


@pytest.mark.parametrize("bits", [4, 8, 16, 32, 64])
@pytest.mark.parametrize(("start", "count"), [(0, 1), (61, 35), (3, 997)])
def test_a_range_has_the_values_of_the_share(bits, start, count):
    share, output = encode_share(draw_floats(SIZE), bits), np.empty(count, np.float32)
    decode_range(output, share, SIZE, start)
    expected = decode_share(share, SIZE)[start : start + count] / FIXED_POINT_SCALE
    np.testing.assert_allclose(output, expected, rtol=1e-6)


@pytest.mark.parametrize("width", [1, 4, 16, 37])
def test_a_fold_adds_each_scaled_row_with_a_sign(width):
    values, scales, indexes = draw_floats(SIZE, width), draw_floats(SIZE), 7 * np.arange(SIZE)
    signs, fold = np.zeros((SIZE, 1), np.float32), np.zeros((10, width), np.float32)
    unfolded = RowMap(indexes, np.arange(SIZE), np.ones_like(scales))
    fold_rows(signs, np.zeros(BAND_COUNT), signs + 1, unfolded)
    energies, scaled = np.zeros(BAND_COUNT), values * scales[:, None]
    basis = find_basis(values.reshape(1, -1), width) if width > 4 else None
    fold_rows(fold, energies, values, RowMap(indexes, indexes % 10, scales), basis)
    expected = np.zeros((10, width))
    np.add.at(expected, indexes % 10, scaled * signs)
    np.testing.assert_allclose(fold, expected, atol=1e-4)
    bands = compute_band_products(scaled.reshape(1, -1), basis)[0, 0]
    np.testing.assert_allclose(separate_last_band(energies), bands, rtol=1e-4)
    assert set(signs.ravel()) == {-1, 1} and abs(signs.mean()) < 0.1


@pytest.mark.parametrize("width", [0, 37])
def test_the_bands_add_up_to_the_products(width):
    rows = draw_floats(3, 20 * 37)
    products = compute_band_products(rows, find_basis(rows, width) if width else None)
    expected = np.stack([rows * rows, rows * rows[-1]], axis=1).sum(axis=2)
    np.testing.assert_allclose(products.sum(axis=2), expected, atol=1e-3)
    np.testing.assert_allclose(multiply_pair(rows[0], rows[-1]), expected[0], atol=1e-3)
    assert products[:, 0].min() >= 0


@pytest.mark.parametrize("noise", [0, 0.01])
def test_a_long_outlier_does_not_displace_the_common_direction(noise):
    generator = np.random.default_rng(1)
    common, other = np.linalg.qr(generator.normal(size=(24, 2))).Q.T
    matrices = generator.normal(size=(9, 50, 1)) * np.array([common] * 8 + [1e4 * other])[:, None]
    matrices += noise * generator.normal(size=matrices.shape)
    rows = matrices.reshape(9, -1).astype(np.float32)
    energies = compute_band_products(rows, find_basis(rows, 24))[:, 0]
    fractions = energies / energies.sum(axis=1, keepdims=True)
    assert fractions[:8, 0].min() > 0.95 and fractions[8, 0] < 0.05 and fractions.min() > -1e-4


def test_an_argument_that_exceeds_an_array_is_refused():
    values, share = draw_floats(2, 4), encode_share(draw_floats(SIZE), 8)
    rows, energies = RowMap(np.arange(2), np.arange(2), draw_floats(2)), np.zeros(BAND_COUNT)
    for call in (
        lambda: decode_range(values, share, SIZE, SIZE - 7),
        lambda: decode_range(values, share[:-1], SIZE, 0),
        lambda: fold_rows(values[:1], energies, values, rows),
        lambda: fold_rows(values, energies, values, rows._replace(targets=rows.targets - 1)),
        lambda: fold_rows(values, energies, values[:1], rows),
        lambda: fold_rows(values, energies, values, rows, values),
        lambda: multiply_pair(values, values[0]),
    ):
        with pytest.raises(ValueError, match=r"expected|does not encode"):
            call()
