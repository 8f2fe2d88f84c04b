"""A table of which a step has only the rows in use."""

import numpy as np
import pytest

from gradmesh.kernels.shares import encode_share
from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.ownership import RowOwnership
from gradmesh.protocol import LearnerState, Step, TableRows
from gradmesh.protocol.reduce.blocks import decode_rows
from gradmesh.protocol.wire.vectors import Vector, create_rows, find_block_width
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config, encode_state

ROW_COUNT, WIDTH, L2 = 200_000, 2, 0.01
TENSORS = [
    TensorSpec("first", (3,)),
    TensorSpec("table", (ROW_COUNT, WIDTH)),
    TensorSpec("last", (4, 4)),
]
DENSE_SIZE = 19


def create_optimizer(config, sparse_names=("table",), l2=L2, ownership=None):
    layout = ParameterLayout(TENSORS, sparse_names)
    model = np.ones(layout.parameter_count, np.float32)
    optimizer = Optimizer(layout, config, model, ["table"], ownership, l2)
    return optimizer, layout.split_vector(model)["table"]


def draw_step(position, **fields):
    generator = np.random.default_rng(position)
    indexes = np.unique(generator.integers(1000, size=300)) * 100
    rows = TableRows(indexes, generator.standard_normal((len(indexes), WIDTH), np.float32))
    dense = generator.standard_normal(DENSE_SIZE, np.float32)
    return Step(dense, position, 0, tables=[rows], **fields)


@pytest.mark.parametrize("name", ["sgd", "momentum", "adam", "adamw"])
def test_other_optimizers_have_the_result_of_a_dense_gradient(name):
    config = create_config(optimizer=name, rounds=5)
    (sparse, _), (dense, table) = create_optimizer(config), create_optimizer(config, ())
    for position in range(5):
        step, gradient = draw_step(position), L2 * table
        gradient[step.tables[0].indexes] += step.tables[0].values
        values = np.concatenate([step.gradient[:3], gradient, step.gradient[3:]], axis=None)
        dense.apply_step(Step(values, position, 0))
        sparse.apply_step(step)
    assert encode_state(sparse) == encode_state(dense)


@pytest.mark.parametrize("interval", [1, 3, 10])
def test_a_row_reaches_the_penalized_optimum_however_rarely_it_is_used(interval):
    optimizer, table = create_optimizer(create_config(rounds=400))
    used_indexes = np.array([7, ROW_COUNT - 1])
    for position in range(400):
        indexes = used_indexes[: 0 if position % interval else None]
        rows = TableRows(indexes, 0.05 * (table[indexes] + 1))
        optimizer.apply_step(Step(np.zeros(DENSE_SIZE, np.float32), position, 0, tables=[rows]))
    curvature = 0.05 / interval
    np.testing.assert_allclose(table[used_indexes], -curvature / (curvature + L2), atol=0.03)
    assert np.abs(np.delete(table, used_indexes, 0)).max() < 1e-6


@pytest.mark.parametrize(("width", "bits"), [(2, 4), (16, 4), (130, 8), (2560, 64)])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_a_step_from_encoded_rows_has_the_bits_of_their_values(width, bits, dtype):
    """The rows fill several of the kernel's buffers, and the ranges of its threads."""
    layout = ParameterLayout([TensorSpec("table", (600_000 // width, width))], ["table"])
    indexes = np.arange(0, 600_000 // width, 2)
    values = np.random.default_rng(0).standard_normal((len(indexes), width))
    share = encode_share(values, bits, width=find_block_width(width))
    vector, states = Vector(b"", 2, tables=(create_rows(2**20, width, indexes, share),)), []
    for convert in (lambda rows: rows, lambda rows: TableRows(*rows)):
        model, (rows,) = np.ones(layout.parameter_count, np.float32), decode_rows(vector, 7, dtype)
        optimizer = Optimizer(layout, create_config(rounds=5), model, ["table"], l2=L2)
        optimizer.apply_step(Step(np.zeros(0, np.float32), 0, 0, tables=[convert(rows)]))
        states.append((encode_state(optimizer), rows.is_decoded))
    assert states == [(states[1][0], False), (states[0][0], True)]


def test_without_a_penalty_unused_rows_keep_their_bits():
    optimizer, table = create_optimizer(create_config(rounds=5), l2=0)
    optimizer.apply_step(step := draw_step(0))
    np.testing.assert_array_equal(np.flatnonzero((table != 1).any(1)), step.tables[0].indexes)


def test_the_rows_of_an_absent_shard_have_no_penalty():
    ownership = RowOwnership("table", L2, [np.int32([index]).tobytes() for index in (1, 2)])
    optimizer, table = create_optimizer(create_config(rounds=9), ownership=ownership)
    for position in range(4):
        optimizer.apply_step(draw_step(position, absent_shards=[0]))
    assert (table[1] == 1).all() and (table[2] < 0.5).all()


@pytest.mark.parametrize("early_stopping", [False, True])
def test_a_loaded_state_gives_the_same_bits(early_stopping):
    config = create_config(rounds=30, early_stopping=early_stopping)
    (first, _), (second, _) = create_optimizer(config), create_optimizer(config)
    for position in range(25):
        first.apply_step(draw_step(position))
        second.apply_step(draw_step(position + (position < 9)))
        if position == 8:
            state = first.save_state()
            second.load_state(LearnerState(state.parameters, [b"".join(state.optimizer_parts)]))
    assert encode_state(second) == encode_state(first)


def test_the_validated_table_is_the_mean_of_its_window():
    tables = {}
    for early_stopping in (False, True):
        config = create_config(rounds=99, learning_rate=0.1, early_stopping=early_stopping)
        optimizer, table = create_optimizer(config)
        tables[early_stopping] = []
        for position in range(20):
            optimizer.apply_step(draw_step(position))
            tables[early_stopping].append(table.copy())
    np.testing.assert_allclose(tables[True][-1], np.mean(tables[False], axis=0), atol=1e-5)
