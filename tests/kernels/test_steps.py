"""The kernels of a local step, against NumPy. The sizes cover each remainder of the loops."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from gradmesh.kernels import steps
from tests.kernels import reference

parametrize_dtypes = pytest.mark.parametrize("dtype", [np.float32, np.float64])
parametrize_widths = pytest.mark.parametrize("width", [1, 3, 4, 16, 23, 70])


def create_values(shape, dtype, seed=0):
    return np.random.default_rng(seed).standard_normal(shape).astype(dtype)


@parametrize_dtypes
@parametrize_widths
@pytest.mark.parametrize("shape", [(37, 5, 3), (1, 0, 2), (9, 4, 0), (0, 4, 2)])
def test_table_rows_are_gathered_and_added_exactly(dtype, width, shape):
    row_count, numeric_count, key_count = shape
    table, numeric = (
        create_values((7, width), dtype),
        create_values((row_count, numeric_count), "f"),
    )
    keys = np.random.default_rng(1).integers(0, 7, (key_count, row_count)).T
    expected = reference.embed_inputs(numeric, table, keys)
    assert_array_equal(steps.embed_inputs(numeric, table, keys), expected, strict=True)
    deltas, expected = create_values((row_count, key_count, width), dtype, 2), table.copy()
    np.add.at(expected, keys, deltas)
    steps.add_to_table(table, keys, deltas)
    assert_array_equal(table, expected)


@parametrize_dtypes
@parametrize_widths
def test_relu_and_its_gradient_match_and_preserve_nan(dtype, width):
    values, deltas = create_values((2, 11, width), dtype)
    bias, bias_gradient = create_values((2, width), dtype, 1)
    values[3, 0] = np.nan
    expected = np.maximum(values + bias, 0)
    steps.apply_relu(values, bias)
    assert_array_equal(values, expected)
    expected = deltas * (values > 0)
    expected_sum = bias_gradient + expected.sum(axis=0)
    steps.backpropagate_relu(deltas, values, bias_gradient)
    assert_array_equal(deltas, expected)
    assert_allclose(bias_gradient, expected_sum, atol=1e-5)


@parametrize_dtypes
@pytest.mark.parametrize("size", [1, 64, 200])
@pytest.mark.parametrize("scale", [0, 3, 1000])
def test_log_loss_matches(dtype, size, scale):
    logits = (scale * create_values((size, 2), dtype))[:, 0]
    labels = (create_values(size, dtype, 1) > 0).astype(np.float32)
    loss, residuals = steps.compute_log_loss(logits, labels)
    expected_loss, expected_residuals = reference.compute_log_loss(logits, labels)
    tolerance = 10 * float(np.finfo(dtype).eps)
    assert loss == pytest.approx(expected_loss, rel=tolerance, abs=tolerance)
    assert residuals.dtype == dtype
    assert_allclose(residuals, expected_residuals, rtol=0, atol=tolerance / size)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_logit_gives_a_non_finite_loss(value):
    assert not np.isfinite(steps.compute_log_loss(np.array([0, value]), np.zeros(2))[0])


@pytest.mark.parametrize("numeric_count", [0, 2, 5])
@pytest.mark.parametrize("order", [None, np.arange(50) * 7 % 40, np.arange(0)])
def test_rows_are_split_exactly(numeric_count, order):
    rows = np.random.default_rng(0).integers(-(2**31), 2**31, (40, 6), np.int32)
    numeric, keys, labels = steps.split_rows(rows, numeric_count, order)
    assert numeric.shape[1] == numeric_count
    actual = np.column_stack([numeric.view(np.int32), keys, labels.view(np.int32)])
    assert_array_equal(actual, rows if order is None else rows[order])


@pytest.mark.parametrize("index", [-1, 7])
def test_index_out_of_range_is_refused(index):
    table, keys = np.zeros((7, 2)), np.array([[0, index]])
    with pytest.raises(ValueError, match="are_keys_in_range"):
        steps.embed_inputs(np.zeros((1, 1)), table, keys)
    with pytest.raises(ValueError, match="are_keys_in_range"):
        steps.add_to_table(table, keys, np.ones((1, 4)))
    with pytest.raises(ValueError, match="row_count"):
        steps.split_rows(np.zeros((7, 2), np.int32), 1, keys[0])
    assert not table.any()


@pytest.mark.parametrize("other", [np.zeros(5), np.zeros(4, np.float32)])
@pytest.mark.parametrize(
    "call_kernel",
    [
        lambda vector, other: steps.apply_relu(vector, other),
        lambda vector, other: steps.backpropagate_relu(vector, other, vector),
        lambda vector, other: steps.add_to_table(vector, np.zeros((1, 2)), other),
    ],
)
def test_mismatched_size_or_dtype_is_refused(call_kernel, other):
    with pytest.raises(ValueError, match="expected"):
        call_kernel(np.zeros(4), other)
