import itertools

import numpy as np
import pytest

from gradmesh.kernels.matrices import multiply_matrices, sum_squares


@pytest.mark.parametrize("orders", ["CC", "CF", "FC", "FF"])
def test_product_has_the_bits_of_sums_in_a_fixed_order(orders):
    generator = np.random.default_rng(0)
    for rows, depth, columns in itertools.product((0, 1, 6, 13), (0, 1, 9, 300), (1, 16, 35)):
        left = generator.standard_normal((rows, depth), np.float32).copy(orders[0])
        right = generator.standard_normal((depth, columns), np.float32).copy(orders[1])
        terms = list(map(np.outer, left.T, right))
        expected = sum(sum(terms[start : start + 256]) for start in range(0, depth, 256))
        product = multiply_matrices(left, right)
        assert product.shape == (rows, columns) and (product == expected).all()


def test_product_accepts_strided_views_and_refuses_other_shapes():
    matrix = np.arange(36.0).reshape(6, 6)[::2, 1:5]
    assert (multiply_matrices(matrix, matrix.T, matrix) == matrix @ matrix.T @ matrix).all()
    with pytest.raises(ValueError, match=r"\(3, 4\) and \(3, 4\)"):
        multiply_matrices(matrix, matrix)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("size", [0, 1, 128, 1001])
def test_sum_of_squares(size, dtype):
    assert sum_squares(np.arange(size, dtype=dtype)[::2]) == sum(i * i for i in range(0, size, 2))
