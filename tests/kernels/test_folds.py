"""The kernels behind the clip's norm."""

import numpy as np
import pytest

from gradmesh.kernels import folds
from gradmesh.kernels.folds import RowMap, compute_band_products, find_basis, fold_rows, fold_share
from gradmesh.kernels.shares import FIXED_POINT_SCALE, Blocks, decode_share, encode_share

SIZE = 1000


def draw_floats(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


@pytest.mark.parametrize("bits", [4, 8, 16, 64])
@pytest.mark.parametrize("width", [1, 4, 16, 37, 2500])
def test_a_fold_adds_each_scaled_row_of_a_share_with_a_sign(bits, width):
    part, count = range(61, 9000), -(-8939 // width)
    shares = [Blocks(encode_share(values, bits), 9003) for values in draw_floats(2, 9003)]
    values, model = np.zeros((2, count, width), np.float32)
    for matrix, blocks in zip((values, model), shares, strict=True):
        matrix.ravel()[: len(part)] = decode_share(blocks.share, 9003)[part] / FIXED_POINT_SCALE
    rows = RowMap(7 * np.arange(count), np.arange(count) % 3, draw_floats(count))
    signs, (fold, other, expected) = (
        np.zeros((count, 1), np.float32),
        np.zeros((3, 3, width), np.float32),
    )
    fold_rows(signs, RowMap(rows.indexes, np.arange(count), signs.ravel() + 1), signs + 1)

    sums = fold_share(fold, rows, width, part, *shares)

    fold_rows(other, rows, values)
    scaled = values * rows.scales[:, None]
    np.add.at(expected, rows.targets, scaled * signs)
    np.testing.assert_allclose([fold, other], [expected] * 2, atol=1e-3)
    assert sums.energy == pytest.approx((scaled**2).sum(), rel=1e-4)
    np.testing.assert_allclose(sums[1:], [(values**2).sum(), (values * model).sum()], atol=0.05)
    assert set(abs(signs.ravel())) == {1} and abs(signs.sum()) < 3 * count**0.5


@pytest.mark.parametrize(("width", "block_width"), [(1, 1), (16, 16), (70, 35), (2560, 64)])
def test_a_table_is_folded_as_its_decoded_rows_are(width, block_width):
    count = 3 + 9000 // width
    indexes, matrix = 3 * np.arange(count), draw_floats(count, width)
    blocks = Blocks(encode_share(matrix, 8, width=block_width), matrix.size, block_width)
    rows = RowMap(indexes, 2 + indexes % 5, np.full(count, 0.5, np.float32))
    ordinals = [0, count // 2, count - 1]
    rows.targets[ordinals], rows.scales[ordinals] = [1, 4, 0], [2, 3, 4]
    listed, (fold, expected) = RowMap(*(x[ordinals] for x in rows)), np.zeros((2, 7, width), "f")

    sums = folds.fold_table(fold, listed, width, blocks, indexes, folds.OtherRows(2, 5, 0.5))

    values = decode_share(blocks.share, matrix.size, block_width) / FIXED_POINT_SCALE
    expected_sums = fold_rows(expected, rows, np.float32(values).reshape(count, width))
    assert np.array_equal(fold, expected) and sums == pytest.approx(expected_sums)
    with pytest.raises(ValueError, match="expected"):
        folds.fold_table(fold, listed, width, blocks, indexes, folds.OtherRows(3, 5, 0.5))


@pytest.mark.parametrize("width", [0, 37])
def test_the_bands_add_up_to_the_products(width):
    rows = draw_floats(3, 20 * 37)
    products = compute_band_products(rows, find_basis(rows, width) if width else None)
    expected = np.stack([rows * rows, rows * rows[-1]], axis=1).sum(axis=2)
    np.testing.assert_allclose(products.sum(axis=2), expected, atol=1e-3)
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
    values, blocks = draw_floats(2, 4), Blocks(encode_share(draw_floats(SIZE), 8), SIZE)
    rows = RowMap(np.arange(2), np.arange(2), draw_floats(2))
    for call in (
        lambda: fold_share(values, rows, 4, range(SIZE - 7, SIZE + 1), blocks),
        lambda: fold_share(values, rows, 4, range(4), blocks),
        lambda: fold_share(values, rows, 4, range(8), blocks._replace(share=blocks.share[:-1])),
        lambda: fold_share(values, rows, 4, range(8), blocks, blocks._replace(size=7)),
        lambda: fold_rows(values[:1], rows, values),
        lambda: fold_rows(values, rows._replace(targets=rows.targets - 1), values),
        lambda: fold_rows(values, rows, values[:1]),
    ):
        with pytest.raises(ValueError, match=r"expected|does not encode"):
            call()
