"""What the clip measures of a vector, whether its table is dense or sparse."""

import dataclasses
import math
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Gradient, TensorProfile
from gradmesh.protocol.reduce import folding
from gradmesh.protocol.reduce.blocks import encode_parts
from gradmesh.protocol.reduce.calibration import check_calibration, create_calibration
from gradmesh.protocol.reduce.fold_layout import get_fold_layout
from gradmesh.protocol.reduce.folding import fold_vectors
from gradmesh.simulation.attacks.shapes import create_fold_map
from tests.protocol.parents import CONTEXT, create_context, list_inputs, sum_pushes, verify_child

ROW_COUNT, WIDTH, FREQUENT_ROWS = 30_000, 4, [5, 29_999]
OWNED_ROWS = np.array([9], "<i4").tobytes(), b""
TABLE = slice(7, 7 + ROW_COUNT * WIDTH)


def create_model_context(is_sparse, row_count=ROW_COUNT):
    table = TensorProfile(row_count, WIDTH, True, 0.01, ((5, 0.25), (29_999, 1.0)), is_sparse)
    tensors = TensorProfile(7, 1), table, TensorProfile(301, 131), TensorProfile(3, 1)
    settings = replace(CONTEXT.settings, tensors=tensors, owned_rows=OWNED_ROWS)
    size = sum(tensor.row_count * tensor.width for tensor in tensors)
    return create_context(CONTEXT.roster.membership, settings, size)


def fold_values(values, context, model_share=None, worker=None):
    parts, layout = context.layout.split_values(values), context.layout
    vector = encode_parts(*parts, layout, [16] * (1 + len(layout.tables)))
    return fold_vectors([vector], [worker], get_fold_layout(context), model_share)[0]


def calibrate_model(model, context):
    dense, tables = context.layout.split_values(np.zeros_like(model))
    return create_calibration(Gradient(dense, 0.0, 1, tables=tables), model, context, 0)


@pytest.mark.parametrize("scale", [1, 1e6])
@pytest.mark.parametrize("is_sparse", [False, True])
def test_a_fold_has_the_scaled_energies_and_the_growth(is_sparse, scale):
    context, generator = create_model_context(is_sparse), np.random.default_rng(0)
    model = generator.integers(-9, 9, context.parameter_count).astype(np.float32)
    values = scale * (model + generator.normal(size=len(model)))
    table = values[TABLE].reshape(-1, WIDTH)
    table[10:-1:2] = 0
    fold = fold_values(values, context, calibrate_model(model, context).model_share)

    frequencies = np.full((ROW_COUNT, 1), 0.01)
    frequencies[FREQUENT_ROWS] = [[0.25], [1]]
    matrix, vectors = values[TABLE.stop : -3], np.r_[values[:7], values[-3:]]
    energies = [(table**2 / frequencies).sum(), matrix @ matrix, vectors @ vectors]
    groups = [fold.values[group.values].astype(float) for group in get_fold_layout(context).groups]
    np.testing.assert_allclose([group @ group for group in groups], energies, rtol=0.05)
    np.testing.assert_allclose(
        fold.min_energies.reshape(3, -1).sum(axis=1), [*energies[:2], 0], rtol=1e-4
    )
    if is_sparse:
        model[TABLE].reshape(-1, WIDTH)[frequencies[:, 0] == 0.01] = 0
    assert fold.growth == pytest.approx(-values @ model, rel=1e-4)
    assert fold.length == pytest.approx(math.sqrt(values @ values), rel=1e-4)


@pytest.mark.parametrize("is_sparse", [False, True])
@pytest.mark.parametrize(("worker", "factor"), [(0, 1), (1, 4), (2, 1), (None, 1)])
def test_a_row_is_longer_for_a_provisioned_worker_that_does_not_own_it(is_sparse, worker, factor):
    context = create_model_context(is_sparse)
    values = np.zeros(context.parameter_count)
    values[TABLE][9 * WIDTH] = 1
    assert np.abs(fold_values(values, context, worker=worker).values).sum() == 10 * factor


@pytest.mark.parametrize("is_sparse", [False, True])
def test_an_attacker_can_hide_any_value_but_those_of_frequent_rows(is_sparse):
    context = create_model_context(is_sparse)
    values = np.random.default_rng(0).normal(size=context.parameter_count)
    hidden = create_fold_map(context, 1).remove_fold(values, 1)
    group = fold_values(hidden, context, worker=1).values[get_fold_layout(context).groups[0].values]
    frequent = values[TABLE].reshape(-1, WIDTH)[FREQUENT_ROWS] * [[2], [1]]
    np.testing.assert_allclose(abs(group), np.r_[abs(frequent.ravel()), np.zeros(8192)], atol=0.02)
    assert np.linalg.norm(hidden) > 0.9 * np.linalg.norm(values)


@pytest.mark.parametrize(("position", "has_model"), [(0, False), (12, False), (28, True)])
def test_a_large_model_travels_only_in_later_calibrations(position, has_model):
    settings = replace(CONTEXT.settings, tensors=(TensorProfile(1025, 1024),))
    context = create_context(CONTEXT.roster.membership, settings, 1025 * 1024)
    context = dataclasses.replace(
        context, plan=dataclasses.replace(context.plan, position=position)
    )
    calibration = calibrate_model(np.ones(context.parameter_count, np.float32), context)
    check_calibration(calibration, 1, get_fold_layout(context))
    assert bool(calibration.model_share) == has_model and len(calibration.share) < 17_000


def test_a_calibration_does_not_grow_with_a_sparse_table():
    sizes = []
    for row_count in (ROW_COUNT, 10 * ROW_COUNT):
        context = create_model_context(True, row_count)
        calibration = calibrate_model(np.ones(context.parameter_count, np.float32), context)
        check_calibration(calibration, 1, get_fold_layout(context))
        sizes.append(len(calibration.share) + len(calibration.model_share))
    assert sizes[0] == sizes[1] < 80_000


def test_a_sum_folds_only_the_pushes_that_its_parent_has_not_verified(monkeypatch):
    expected = sum_pushes(list_inputs(range(1, 6), 0))
    own, *others = list_inputs(range(1, 6), 0)
    for push in others:
        verify_child(push, 1)
    monkeypatch.setattr(folding, "fold_share", spy := Mock(wraps=folding.fold_share))
    assert sum_pushes([own, *others]) == expected and spy.call_count == 1


def test_a_cached_fold_is_not_used_for_another_model_or_worker():
    context = create_model_context(True)
    values, layout = np.ones(context.parameter_count, np.float32), get_fold_layout(context)
    vector = encode_parts(*context.layout.split_values(values), context.layout, [16, 16])
    first, second = (calibrate_model(factor * values, context).model_share for factor in (1, 2))
    for model_share, worker in [(None, 0), (first, 0), (second, 0), (second, 1), (second, None)]:
        (fold,) = fold_vectors([vector], [worker], layout, model_share)
        np.testing.assert_equal(fold, fold_values(values, context, model_share, worker))
