"""Parquet files with pages that PyArrow does not write, made by overwriting column chunks."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gradmesh.data import parquet_row_groups
from gradmesh.errors import InputError
from tests.data.rows import iterate_rows

GROUP_ROW_COUNT = 6
SCHEMA = pa.schema([pa.field(name, pa.int64(), nullable=False) for name in ("row", "label")])
TABLE = pa.table([range(3 * GROUP_ROW_COUNT)] * 2, schema=SCHEMA)


def encode_page(values, version):
    def encode_integers(*integers):
        return b"".join(bytes([0x15, 2 * integer]) for integer in integers)

    count = len(values)
    if version == 1:
        header = (
            encode_integers(0, 8 * count, 8 * count) + b"\x2c" + encode_integers(count, 0, 3, 3)
        )
    else:
        header = encode_integers(3, 8 * count, 8 * count) + b"\x5c"
        header += encode_integers(count, 0, count, 0, 0, 0)
    return header + b"\0\0" + struct.pack(f"<{count}q", *values)


def write_pages(path, page_lengths, chunks, version=1):
    """Give each of `chunks`, a pair of a row group and a column, pages of `page_lengths` values."""
    # One page for each value leaves room for the new pages.
    options = {"max_rows_per_page": 1, "data_page_version": "1.0", "compression": "none"}
    pq.write_table(TABLE, path, GROUP_ROW_COUNT, use_dictionary=False, **options)
    metadata = pq.read_metadata(path)
    with path.open("r+b") as stream:
        for group_index, column_index in chunks:
            chunk = metadata.row_group(group_index).column(column_index)
            stream.seek(chunk.data_page_offset)
            start = group_index * GROUP_ROW_COUNT
            for length in page_lengths:
                stream.write(encode_page(range(start, start + length), version))
                start += length
            assert stream.tell() <= chunk.data_page_offset + chunk.total_compressed_size
    return path


@pytest.fixture(params=[2, 4, 6, 100], autouse=True)
def set_batch_size(request, monkeypatch):
    monkeypatch.setattr(parquet_row_groups, "_MAX_CHUNK_ROW_COUNT", request.param)


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("chunks", [[(0, 0), (0, 1)], [(0, 0)], [(0, 0), (1, 1)], [(2, 1)]])
def test_empty_pages_lose_and_shift_no_row(tmp_path, chunks, version):
    for page_lengths in ([0, 6], [4, 0, 2], [3, 0, 0, 3], [6, 0]):
        path = write_pages(tmp_path / "a.parquet", page_lengths, chunks, version)
        content = path.read_bytes()
        assert list(iterate_rows(path)) == TABLE.to_pylist()
        assert list(iterate_rows(path, row_groups=[0])) == TABLE[:GROUP_ROW_COUNT].to_pylist()
        assert path.read_bytes() == content


def test_missing_page_is_refused_before_any_row_is_shifted(tmp_path):
    path = write_pages(tmp_path / "a.parquet", [], [])
    with path.open("r+b") as stream:
        stream.seek(pq.read_metadata(path).row_group(1).column(0).data_page_offset)
        content = stream.read(pq.read_metadata(path).row_group(1).column(0).total_compressed_size)
        # The last data page becomes an index page.
        stream.seek(content.rindex(b"\x15\x00\x15\x10") - len(content), 1)
        stream.write(b"\x15\x02")
    with pytest.raises(InputError, match=r"a\.parquet: the file is corrupt"):
        for row in iterate_rows(path):
            assert row["row"] == row["label"]


def write_footer_total(path, row_count):
    content = write_pages(path, [], []).read_bytes()
    field = bytes([0x16, 2 * len(TABLE), 0x19])
    assert content.count(field) == 1
    path.write_bytes(content.replace(field, bytes([0x16, 2 * row_count, 0x19])))
    return path


def test_footer_total_is_unset_or_equals_the_row_groups(tmp_path):
    assert list(iterate_rows(write_footer_total(tmp_path / "a.parquet", 0))) == TABLE.to_pylist()
    with pytest.raises(InputError, match="corrupt"):
        list(iterate_rows(write_footer_total(tmp_path / "a.parquet", len(TABLE) + 1)))
