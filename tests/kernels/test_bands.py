"""The kernels behind the clip's norm."""

import numpy as np
import pytest

from gradmesh.kernels.bands import compute_band_products, create_segment, fold_segment
from gradmesh.kernels.shares import decode_share, encode_share

SIZE = 2**15


def create_shares(vectors, bits=16):
    shares = [encode_share(np.resize(vector, SIZE), bits) for vector in vectors]
    return shares, np.array([decode_share(share, SIZE) for share in shares], float)


@pytest.mark.parametrize("bits", [4, 8, 16, 64])
@pytest.mark.parametrize(("start", "shape"), [(0, (1, 1)), (61, (7, 5)), (3, (800, 37))])
def test_the_bands_add_up_to_the_scaled_products(bits, start, shape):
    shares, vectors = create_shares(np.random.default_rng(0).normal(size=(3, SIZE)), bits)
    segment = create_segment(start, shape, {shape[0] - 1: 30.0}, has_basis=shape[1] > 1)
    matrices = vectors[:, start : start + np.prod(shape)].reshape(3, *shape)
    unscaled = np.stack([matrices * matrices[0], matrices * matrices], axis=1).sum(axis=(2, 3))
    matrices[:, -1] *= 30
    expected = np.stack([matrices * matrices, matrices * matrices[-1]], axis=1).sum(axis=(2, 3))
    fold = fold_segment(shares, shares[0], SIZE, segment)
    products, is_folded = compute_band_products(fold.values, fold.basis), len(segment.chunks) > 1
    tolerance = 0.05 if is_folded else 1e-5
    np.testing.assert_allclose(products.sum(axis=2), expected, atol=tolerance * expected.max())
    np.testing.assert_allclose(fold.energies.sum(axis=1), is_folded * expected[:, 0], rtol=1e-5)
    np.testing.assert_allclose(fold.unscaled_products, unscaled, atol=1e-5 * unscaled.max())
    assert products[:, 0].min() >= 0


@pytest.mark.parametrize("noise", [0, 0.01])
def test_a_long_outlier_does_not_displace_the_common_direction(noise):
    generator = np.random.default_rng(1)
    common, other = np.linalg.qr(generator.normal(size=(24, 2))).Q.T
    matrices = generator.normal(size=(9, 50, 1)) * np.array([common] * 8 + [1e4 * other])[:, None]
    shares, _ = create_shares(matrices + noise * generator.normal(size=matrices.shape))
    segment = create_segment(0, (50, 24), {}, has_basis=True)
    energies = compute_band_products(*fold_segment(shares, None, SIZE, segment)[:2])[:, 0]
    fractions = energies / energies.sum(axis=1, keepdims=True)
    assert fractions[:8, 0].min() > 0.95 and fractions[8, 0] < 0.05 and fractions.min() > -1e-4


def test_a_range_outside_the_share_is_refused():
    shares, _ = create_shares([np.ones(1)])
    with pytest.raises(ValueError, match="expected"):
        fold_segment(shares, shares[0], SIZE, create_segment(1, (SIZE, 1), {}, has_basis=False))
    with pytest.raises(ValueError, match="does not encode"):
        fold_segment([shares[0][:-1]], None, SIZE, create_segment(0, (1, 1), {}, has_basis=False))
