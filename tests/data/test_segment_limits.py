"""The product's own limits for segments. Only `memory_bytes` is smaller than in a worker."""

from contextlib import closing

import numpy as np
import pytest

from gradmesh.data.sampler import DEFAULT_MEMORY_BYTES, ShardSampler
from gradmesh.errors import InputError
from tests.data.test_row_order import ENCODING

MEMORY_BYTES, ROW_BYTES, BATCH_SIZE = 32_000, 8, 1000
# The row count that corresponds to 6 GiB.
ROW_COUNT = (6 << 30) // DEFAULT_MEMORY_BYTES * MEMORY_BYTES // ROW_BYTES


def read_epoch(path, row_count):
    arguments = path, ENCODING, BATCH_SIZE, 0, path.parent / "cache"
    with closing(ShardSampler(*arguments, memory_bytes=MEMORY_BYTES)) as sampler:
        batches = map(sampler.read_batch, range(row_count // BATCH_SIZE))
        return np.concatenate([batch.numeric[:, 0] for batch in batches]).astype(int)


@pytest.mark.parametrize(
    ("row_count", "group_size", "has_segments"),
    [(ROW_COUNT, 500, True), (ROW_COUNT, 501, False), (ROW_COUNT - BATCH_SIZE, 400, False)],
    ids=["at-both-limits", "767-row-groups", "fewer-bytes"],
)
def test_burst_is_spread_on_both_sides_of_the_limits(
    write_file, row_count, group_size, has_segments
):
    indexes = np.arange(row_count)
    labels = (indexes // 1000 == 77) | (indexes % 400 == 0)
    path = write_file("a.parquet", {"row": indexes, "label": labels}, row_group_size=group_size)
    rows = read_epoch(path, row_count)
    assert any(path.parent.glob("cache/rows-*")) != has_segments
    np.testing.assert_array_equal(np.sort(rows), indexes)
    np.testing.assert_allclose(labels[rows].reshape(4, -1).mean(axis=1), labels.mean(), rtol=0.3)


def test_large_row_groups_do_not_make_large_segments(write_file):
    """256 of these row groups correspond to 16 GiB."""
    indexes = np.arange(768 * 4000)
    path = write_file("a.parquet", {"row": indexes, "label": indexes % 2}, row_group_size=4000)
    rows = read_epoch(path, 256_000)
    assert len(np.unique(rows)) == 256_000 and len(np.unique(rows // 4000)) == 64


@pytest.mark.parametrize(("name", "row_count"), [("a.csv", ROW_COUNT), ("a.parquet", 100_000)])
def test_late_invalid_row_is_reported_with_its_number(write_file, name, row_count):
    columns = {"row": ["1"] * row_count + ["x"], "label": [1] * (row_count + 1)}
    with pytest.raises(InputError, match=f"data row {row_count + 1}:"):
        read_epoch(write_file(name, columns), row_count)
