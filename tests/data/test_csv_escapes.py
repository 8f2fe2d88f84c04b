import csv
import io

import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from gradmesh.data import csv_escapes
from gradmesh.errors import InputError
from tests.data.rows import iterate_rows, read_column
from tests.hypothesis_settings import seeded

VALUES = ['Cafe "Luna"', 'Cafe "Luna", Ltd', "C:\\dir\\", "a\\b, c", "a,b\\", 'x\\"y', '"', "\\N"]
TEXT = st.text('aN"\\,\n', min_size=1, max_size=6)


def format_like_spark(rows, delimiter=","):
    def format_field(value):
        if set(value).isdisjoint(f'"\n{delimiter}'):
            return value
        return '"' + value.replace("\\", "\\\\").replace('"', '\\"') + '"'

    return "".join(delimiter.join(map(format_field, row)) + "\n" for row in rows)


def format_like_python(rows, **options):
    stream = io.StringIO()
    csv.writer(stream, **options).writerows(rows)
    return stream.getvalue()


def create_rows(values):
    return [("note", "label"), *((value, "1") for value in values)]


@pytest.mark.parametrize("format_rows", [format_like_spark, format_like_python])
@pytest.mark.parametrize(
    ("name", "delimiter"), [("a.csv", ","), ("a.tsv.gz", "\t"), ("a.txt", "|")]
)
def test_both_dialects_give_the_written_values(write_file, format_rows, name, delimiter):
    text = '\ufeffThe 5" export\n' + format_rows(create_rows(VALUES), delimiter=delimiter)
    assert read_column(write_file(name, text.rstrip()), "note") == VALUES


@seeded
@given(st.lists(st.tuples(TEXT, st.just("1"), TEXT), min_size=1, max_size=4), st.booleans())
@example(rows=[("N", "1", '"'), ("\nN", "1", '"')], is_spark=True)
def test_any_values_are_read_as_written(tmp_path_factory, rows, is_spark):
    # Without a quote in any value, Spark's output is also valid RFC 4180.
    rows += [('a"b', "1", "a")] * is_spark
    format_rows = format_like_spark if is_spark else format_like_python
    path = tmp_path_factory.mktemp("escapes") / "a.csv"
    path.write_bytes(format_rows([("first", "label", "last"), *rows]).encode())
    assert [tuple(row.values()) for row in iterate_rows(path)] == rows


@pytest.mark.parametrize("first_value", ["plain", "\\N", "a\\b, c"])
@pytest.mark.parametrize("late_value", ['5" disk', '"Luna", Ltd', 'a"\nb'])
def test_escape_in_a_late_block_applies_to_the_whole_file(write_file, first_value, late_value):
    values = [first_value, *(f"{index:0200}" for index in range(12_000)), late_value, "last"]
    assert (
        read_column(write_file("a.csv", format_like_spark(create_rows(values))), "note") == values
    )


def test_detection_does_not_depend_on_block_boundaries(monkeypatch):
    text = 'a,1\n"b\nc",1\n' * 4 + '"d\\"e",1\n' + "a,1\n" * 9
    for length in range(10, len(text) + 1):
        monkeypatch.setattr(csv_escapes, "_BLOCK_LENGTH", length)
        assert csv_escapes.detect_escapes(io.StringIO(text), ",", 2), length


def test_escaped_quote_in_an_unquoted_value(write_file):
    text = format_like_python(create_rows(VALUES[:2]), doublequote=False, escapechar="\\")
    assert read_column(write_file("a.csv", text), "note") == VALUES[:2]


@pytest.mark.parametrize(
    ("row", "message"),
    [(b'"C:\\",1', "not closed in data row 2.*backslash"), (b"a,b,1", "row 3 has 3 fields")],
)
def test_invalid_row_of_an_escaped_file_is_located(write_file, row, message):
    path = write_file("a.csv", b'note,label\n"a\\"b",1\n' + row + b'\n"c",0\n')
    with pytest.raises(InputError, match=message):
        read_column(path, "note")
