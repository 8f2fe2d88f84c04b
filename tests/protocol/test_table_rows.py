"""Vectors that have only the rows in use of their tables."""

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.kernels.hashing import MASK_64
from gradmesh.protocol import TableRows, TensorProfile, TrackingConfig, create_vector_layout
from gradmesh.protocol.reduce.addition import INVERSE_DENOMINATOR, add_vectors
from gradmesh.protocol.reduce.blocks import (
    check_vector,
    compute_dither,
    decode_mean,
    decode_rows,
    encode_parts,
    list_push_bits,
    sketch_vector,
)
from gradmesh.protocol.wire.pushes import CLIP_DENOMINATOR
from gradmesh.protocol.wire.vectors import Rows, Vector, encode_gaps
from tests.protocol.parents import create_push


def create_layout(width=16, row_count=40_000):
    tensors = (
        TensorProfile(7, 1),
        TensorProfile(row_count, width, is_sparse=True),
        TensorProfile(10, 9),
        TensorProfile(50, 3, is_sparse=True),
    )
    return create_vector_layout(tensors, sum(item.row_count * item.width for item in tensors))


def create_vector(layout, seed, tracking=None, scale=1.0, max_row_count=3000):
    rng, tables = np.random.default_rng(seed), []
    for table in layout.tables:
        keys = rng.random(rng.integers(max_row_count)) ** 4 * table.row_count
        indexes = np.unique(keys.astype(np.int64))
        scales = scale * 10.0 ** rng.uniform(-6, 0, (len(indexes), 1))
        tables.append(TableRows(indexes, rng.normal(size=(len(indexes), table.width)) * scales))
    bits = list_push_bits(tracking or TrackingConfig(), layout)
    dense = rng.normal(size=layout.dense_size)
    return encode_parts(dense, tables, layout, bits, compute_dither(seed, 0))


def decode_all(vector, layout):
    dense = decode_mean(vector, 1, layout.parameter_count, float)
    return layout.join_values(dense, decode_rows(vector, 1, float))


@pytest.mark.parametrize("indexes", [[], [0], [254], [255], [256, 511, 512, 1023], [0, 1, 10**6]])
def test_row_indexes_round_trip(indexes):
    assert Rows(10**7, 1, encode_gaps(np.array(indexes, np.int64)), b"").indexes.tolist() == indexes


@pytest.mark.parametrize("indexes", [[3, 3], [4, 2], [-1]])
def test_unordered_row_indexes_are_refused(indexes):
    with pytest.raises(ValueError, match="ascend"):
        encode_gaps(np.array(indexes))


@pytest.mark.parametrize("width", [1, 3, 16, 24, 67, 192])
@pytest.mark.parametrize("bits", [None, 4, 8, 64])
@pytest.mark.parametrize("scale", [1.0, 1e7])
def test_a_sum_has_the_union_of_the_rows_and_conserves_the_checksum(width, bits, scale):
    layout, tracking = create_layout(width), TrackingConfig(share_bits=bits)
    vectors = [create_vector(layout, seed, tracking, scale) for seed in range(5)]
    vectors.append(create_vector(layout, 5, tracking, max_row_count=1))
    pushes = [replace(create_push(i, 0), vector=vector) for i, vector in enumerate(vectors)]
    numerators, count = [CLIP_DENOMINATOR] * 5 + [9], layout.parameter_count
    numerators[2] = 20_000
    summed, checksum = add_vectors(pushes, {2: 20_000, 5: 9}, count, 0)

    summed = msgpack.decode(msgpack.encode(summed), type=Vector)
    check_vector(summed, layout, tracking)
    for number, rows in enumerate(summed.tables):
        assert rows.indexes.tolist() == sorted(
            {i for v in vectors for i in v.tables[number].indexes}
        )
    pairs = list(zip(numerators, vectors, strict=True))
    expected = sum(n * sketch_vector(v, count).checksum for n, v in pairs) * INVERSE_DENOMINATOR
    assert (sketch_vector(summed, count).checksum + checksum - expected) & MASK_64 == 0
    exact = sum(n / CLIP_DENOMINATOR * decode_all(v, layout) for n, v in pairs)
    errors, table = np.abs(decode_all(summed, layout) - exact), layout.tables[0]
    steps = (
        2
        * np.abs(table.view_rows(exact)).max(axis=1)
        / (2.0 ** (summed.tables[0].share[0] - 1) - 1)
    )
    assert (table.view_rows(errors).max(axis=1) <= steps + scale * 1e-10).all()


def test_a_sum_that_is_split_between_threads_is_exact():
    layout, tracking = create_layout(64, 400_000), TrackingConfig(share_bits=64)
    vectors = [create_vector(layout, seed, tracking, max_row_count=200_000) for seed in range(3)]
    pushes = [replace(create_push(i, 0), vector=vector) for i, vector in enumerate(vectors)]
    summed, checksum = add_vectors(pushes, {}, layout.parameter_count, 0)
    assert len(summed.tables[0].indexes) * 64 > 2**22 and checksum == 0
    assert np.array_equal(decode_all(summed, layout), sum(decode_all(v, layout) for v in vectors))


def test_the_checksum_depends_on_the_indexes_of_the_rows():
    vector = create_vector(layout := create_layout(), 0)
    moved = replace(vector.tables[0], gaps=encode_gaps(vector.tables[0].indexes + 1))
    other = replace(vector, tables=(moved, vector.tables[1]))
    assert other.stripe_digests != vector.stripe_digests
    assert len({sketch_vector(v, layout.parameter_count).checksum for v in (vector, other)}) == 2


def test_rounding_errors_of_one_round_cancel_between_rows():
    layout, values = create_layout(), np.tile([1.0, 0.3, -0.05, 0.0], (2000, 4))
    tables = [TableRows(np.arange(2000), values), TableRows(np.arange(0), np.zeros((0, 3)))]
    vector = encode_parts(np.zeros(layout.dense_size), tables, layout, [8, 4, 8], 0.4)
    decoded = decode_rows(vector, 1, float)[0].values
    np.testing.assert_allclose(decoded.mean(axis=0), values[0], atol=0.002)
    assert not decoded[:, 3::4].any()


@pytest.mark.parametrize(
    "changes",
    [
        {"gaps": encode_gaps(np.array([40_000]))},
        {"gaps": b"\0"},
        {"gaps": b"\xff" * 40_001},
        {"row_count": 40_001},
        {"width": 8},
        {"share": b""},
        {"share": b"\x08"},
    ],
)
def test_a_malformed_table_is_refused(changes):
    vector = create_vector(layout := create_layout(), 0)
    vector = replace(vector, tables=(replace(vector.tables[0], **changes), vector.tables[1]))
    with pytest.raises(ValueError, match=r"table|does not encode"):
        check_vector(vector, layout, TrackingConfig())
        sketch_vector(vector, layout.parameter_count)


def test_values_are_split_and_joined():
    layout = create_layout()
    values = decode_all(create_vector(layout, 0), layout)
    dense, tables = layout.split_values(values)
    assert len(dense) == 97 and 0 < len(tables[0].indexes) < 3000
    assert np.array_equal(layout.join_values(dense, tables), values)
