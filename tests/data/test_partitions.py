from datetime import date

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pytest

from gradmesh.data.reader import read_all
from gradmesh.data.sampler import ShardSampler
from tests.data.rows import iterate_rows, read_column

TABLE = pa.table(
    {
        "Channel": ["a b", "a/b", "é=%+", None] * 6,
        "day": [date(2024, 1, 1 + index % 3) for index in range(24)],
        "amount": [index * 37 % 101 / 2 for index in range(24)],
        "label": [index % 5 == 0 for index in range(24)],
    }
)


def sort_batch(batch):
    return sorted(np.column_stack([batch.numeric, batch.categorical, batch.labels]).tolist())


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
@pytest.mark.parametrize("names", [["Channel"], ["day", "amount"], ["label"]])
def test_partitioned_table_equals_the_flat_file(
    tmp_path, write_file, fit_encoding, file_format, names
):
    flat, path = write_file("flat.parquet", TABLE), tmp_path / "rows"
    ds.write_dataset(
        TABLE, path, format=file_format, partitioning=names, partitioning_flavor="hive"
    )
    encoding = fit_encoding(path)
    assert (encoding.numeric_count, encoding.categorical_count) == (5, 1)
    expected = sort_batch(read_all(flat, encoding))
    assert sort_batch(read_all(path, encoding)) == expected
    assert sort_batch(ShardSampler(path, encoding, 24, 0).read_batch(0)) == expected


def test_zero_padded_partition_value_is_an_integer(tmp_path, write_file):
    for month in ("00", "01", "10"):
        write_file(f"month={month}/a.csv", "label\n1\n")
    assert read_column(tmp_path, "month") == ["0", "1", "10"]


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
def test_stored_column_overrides_the_directory(tmp_path, write_file, name):
    write_file(f"shop=west/{name}", {"shop": ["east"], "label": [1]})
    assert read_column(tmp_path, "shop") == ["east"]


def test_directory_above_the_shard_is_a_column_only_if_required(write_file):
    path = write_file("run=5/shop=west/a=b.csv", "label\n1\n")
    for shard in (path, path.parent):
        assert list(iterate_rows(shard)) == [{"label": "1"}]
        assert list(iterate_rows(shard, ["label", "shop"])) == [{"label": "1", "shop": "west"}]


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
def test_rows_are_counted_if_only_partition_columns_are_read(
    tmp_path, write_file, fit_encoding, name
):
    write_file(f"shop=east/label=0/{name}", {"note": ["a", "b", "c"]})
    write_file(f"shop=west/label=1/{name}", {"note": ["d"]})
    assert read_all(tmp_path, fit_encoding(tmp_path, ignore=("note",))).labels.tolist() == [
        0,
        0,
        0,
        1,
    ]
