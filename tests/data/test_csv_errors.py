"""A CSV file is read, or refused with its own cause."""

import gzip

import pytest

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
