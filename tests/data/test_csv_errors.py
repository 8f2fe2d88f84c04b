"""A CSV file is read, or refused with its own cause."""

import gzip

import pytest

from gradmesh.data.config import DataConfig
from gradmesh.data.statistics import compute_statistics
from gradmesh.errors import InputError
from tests.data.rows import read_column

HEADER, ROWS = b"x,label\n", b"a,1\nb,0\n"


def test_compression_suffix_may_be_upper_case(tmp_path):
    (path := tmp_path / "A.CSV.GZ").write_bytes(gzip.compress(HEADER + ROWS))
    assert read_column(path, "x") == ["a", "b"]


def test_long_value_near_the_header_is_read(write_file):
    path = write_file("a.csv", HEADER + b"c" * 200_000 + ROWS)
    assert list(map(len, read_column(path, "x"))) == [200_001, 1]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize(
    ("content", "message"),
    [
        (HEADER + b"c" * (3 << 20) + ROWS, "longer than 1 MiB"),
        (HEADER + ROWS * 100 + b'"' + ROWS * 400_000, "quote is not closed"),
        (HEADER + ROWS * 10_000 + b"\xff,1,2\n", "CSV in UTF-8"),
        (gzip.compress(HEADER + ROWS), r"its suffix: \.gz"),
    ],
    ids=["long-row", "unclosed-quote", "ragged-latin-1", "gzip-without-suffix"],
)
def test_error_names_the_cause(write_file, content, message):
    with pytest.raises(InputError, match=message):
        read_column(write_file("a.csv", content), "x")


def test_hadoop_lz4_file_is_refused_with_a_usable_remedy(tmp_path):
    block = b"\x80" + HEADER
    (path := tmp_path / "a.csv.lz4").write_bytes(
        len(HEADER).to_bytes(4) + len(block).to_bytes(4) + block
    )
    with pytest.raises(InputError, match=r"no LZ4 frame.*gzip"):
        read_column(path, "x")


@pytest.mark.parametrize("title", ["", "y\n", "y,,,\n"])
@pytest.mark.parametrize("header", [",amount,online,y", "y,amount,online,"])
def test_value_that_equals_the_label_name_is_no_header(write_file, title, header):
    path = write_file("a.csv", f"{title}{header}\n0,1.5,N,0\n1,2.5,Y,1\n0,3.5,N,0\n")
    shard = compute_statistics(path, DataConfig(shards="*", label="y"))
    assert (shard.row_count, list(shard.columns)) == (3, ["amount", "online"])


def test_data_row_is_no_header_if_the_label_is_not_a_column(write_file):
    text = ",amount,online\n0,1.5,N\n1,2.5,Y\n2,3.5,N\n"
    config = DataConfig(shards="*", label="y")
    with pytest.raises(InputError, match="no header row with column 'y'"):
        compute_statistics(write_file("a.csv", text), config)
    shard = compute_statistics(write_file("y=1/a.csv", text), config)
    assert (shard.row_count, list(shard.columns)) == (3, ["amount", "online"])


@pytest.mark.parametrize("row_number", [1, 40, 99])
def test_time_that_does_not_exist_is_located(write_file, row_number):
    times = ["2024-01-31T13:45:00Z"] * 99
    times[row_number - 1] = "2024-02-31"
    with pytest.raises(InputError, match=f"data row {row_number}: the date or time does not"):
        compute_statistics(
            write_file("a.csv", {"time": times, "label": [0] * 99}), DataConfig(shards="*")
        )


def test_timestamp_can_have_a_decimal_comma(write_file):
    shards = [
        compute_statistics(
            write_file("a.csv", {"time": [f"2024-01-31T13:45:00{mark}123Z"], "label": [0]}),
            DataConfig(shards="*", time_column="time"),
        )
        for mark in ".,"
    ]
    assert shards[0].columns == shards[1].columns
