"""The kernels of the optimizers against their definitions in float64."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from gradmesh.kernels.update_rules import (
    RowSettings,
    Rule,
    StepSettings,
    apply_rule,
    step_rows,
    step_tiles,
    subtract_values,
)

SETTINGS = StepSettings(0.1, 0.8, 0.95, 1e-3)
ROW_SETTINGS = RowSettings(9, 0.3, 0.01, 0.5, 0.2, 3.0)
CHUNK_SIZE = 1 << 16


def draw_values(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


def create_tile(shape):
    """Return the state of one tile, its two bases, and its row of `tiles`."""
    squares = [size * size for size in shape]
    state = np.zeros(2 * (shape[0] * shape[1] + sum(squares)), np.float32)
    bases = np.split(state[-sum(squares) :], squares[:1])
    bases = [basis.reshape(size, size) for basis, size in zip(bases, shape, strict=True)]
    for basis in bases:
        np.fill_diagonal(basis, 1)
    return state, bases, np.array([[0, 0, *shape, *shape]])


@pytest.mark.parametrize("size", [0, 1, 37, 40 * CHUNK_SIZE + 5])
def test_adam_has_both_moments_of_each_chunk_together(size):
    values, first, second = draw_values(3, size)
    second, bounds = np.abs(second), range(CHUNK_SIZE, size, CHUNK_SIZE)

    def join_moments(*moments):
        return np.concatenate(np.split(np.array(moments), bounds, axis=1), axis=None)

    state = join_moments(first, second)
    first, second = 0.8 * first + 0.2 * values, 0.95 * second + 0.05 * values**2
    apply_rule(values, state, SETTINGS, Rule.ADAM)
    assert_allclose(state, join_moments(first, second), 1e-5, 1e-6)
    assert_allclose(values, 0.1 * first / (np.sqrt(second) + 1e-3), 1e-4, 1e-6)


def test_momentum_is_a_moving_average():
    values, state = draw_values(2, 99)
    expected = 0.8 * state + 0.2 * values
    apply_rule(values, state, SETTINGS, Rule.MOMENTUM)
    assert_allclose([state, values], [expected, 0.1 * expected], 1e-5, 1e-6)


@pytest.mark.parametrize("shape", [(1, 1), (2, 3), (17, 40), (128, 97)])
def test_bases_stay_orthonormal_for_degenerate_gradients(shape):
    dense, (state, bases, tiles) = draw_values(*shape), create_tile(shape)
    graded = dense * np.geomspace(1, 1e-20, shape[1], dtype=np.float32)
    for gradient in (0 * dense, 0 * dense + 1, dense * (dense[:1] > 0), graded, 1e12 * dense):
        step_tiles(values := gradient.copy(), state, SETTINGS, tiles)
        assert np.isfinite(values).all()
        for basis in bases:
            assert_allclose(basis @ basis.T, np.eye(len(basis)), 0, 1e-5)


def test_a_repeated_gradient_gives_its_singular_vectors_and_an_orthogonal_step():
    left, right = (np.linalg.qr(draw_values(size, 6)).Q for size in (6, 9))
    gradient = left * np.geomspace(1, 0.1, 6, dtype=np.float32) @ right.T
    state, bases, tiles = create_tile(gradient.shape)
    for _ in range(60):
        step_tiles(values := gradient.copy(), state, StepSettings(1, 0.5, 0.5, 1e-3), tiles)
    assert_allclose(np.abs(bases[0] @ left), np.eye(6), 0, 1e-4)
    assert_allclose(values, left @ right.T, 0, 0.02)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_non_finite_gradient_gives_a_non_finite_step(value):
    state, _, tiles = create_tile((5, 5))
    step_tiles(values := np.full((5, 5), value, np.float32), state, SETTINGS, tiles)
    assert not np.isfinite(values).any()


@pytest.mark.parametrize(("field", "value"), [(0, 1), (0, -1), (1, 1), (2, 5), (3, 0), (4, 2)])
def test_a_tile_outside_its_arrays_is_refused(field, value):
    state, _, tiles = create_tile((4, 3))
    tiles[0, field] = value
    with pytest.raises(ValueError, match="is_tile_valid"):
        step_tiles(draw_values(4, 3), state, SETTINGS, tiles)


@pytest.mark.parametrize(("row_count", "width"), [(9, 1), (9, 5), (9, 37), (300_000, 16)])
def test_only_the_listed_rows_take_a_step(row_count, width):
    table, indexes = draw_values(row_count, width), np.arange(1, row_count, 3)
    gradients, weighted_steps = draw_values(len(indexes), width), np.zeros_like(table)
    state = np.abs(draw_values(row_count, 2))
    state.view(np.uint32)[:, 1] = np.arange(row_count) % 9
    elapsed, squares = 9 - indexes % 9, np.square(gradients, dtype=float).sum(1)
    sums, initial = state[indexes, 0] / (1 + 0.01 * elapsed), table.copy()
    rates, expected = 0.3 / np.sqrt(0.5 + sums + squares / 2), table.copy()
    expected[indexes] -= rates[:, None] * gradients
    expected[indexes] /= (1 + rates * 0.2 * elapsed)[:, None]
    step_rows(table, weighted_steps, state, indexes, gradients, ROW_SETTINGS)
    assert_allclose(table, expected, 1e-5, 1e-6)
    assert_allclose(weighted_steps, 3 * (initial - expected), 1e-5, 1e-5)
    assert_allclose(state[indexes, 0], sums + squares, 1e-5)
    assert_array_equal(np.flatnonzero(state.view(np.uint32)[:, 1] == 9), indexes)


@pytest.mark.parametrize("indexes", [[-1], [7], [2, 2], [3, 1]])
def test_rows_that_do_not_ascend_within_the_table_are_refused(indexes):
    table, state = np.zeros((2, 7, 2), np.float32)
    with pytest.raises(ValueError, match="are_rows_ascending"):
        step_rows(table, None, state, np.array(indexes), None, ROW_SETTINGS)


def test_a_mismatched_size_or_dtype_is_refused():
    values = np.zeros(4, np.float32)
    for state in (np.zeros(8), np.zeros(7, np.float32)):
        with pytest.raises(ValueError, match="expected"):
            apply_rule(values, state, SETTINGS, Rule.ADAM)
    with pytest.raises(ValueError, match="expected"):
        subtract_values(values, values[:3])
