"""A file gives the result of its clean form, or an error that names the cause and no value."""

import os
import traceback
from datetime import datetime
from pathlib import Path

import numpy as np
import pytest

from gradmesh.data.reader import iterate_batches, iterate_batches_with_copies, read_all
from gradmesh.errors import InputError

CLEAN = """amount,shop,time,label
1.5,north,2024-01-31T13:45:00Z,0
,south,2024-02-01T01:00:00Z,1
-20,north,2024-02-02T02:30:00Z,0
4,west,2024-02-03T03:00:00Z,1
"""
SECRET = "4111222233334444"


def prefix_lines(header, prefix):
    first, *rows = CLEAN.splitlines()
    return "\n".join([header + first] + [prefix.format(i) + row for i, row in enumerate(rows)])


EQUIVALENT_FILES = {
    "semicolon.csv": CLEAN.replace(",", ";"),
    "tab.tsv": CLEAN.replace(",", "\t"),
    "pipe.txt": CLEAN.replace(",", "|"),
    "spaces.csv": CLEAN.replace(",", " , "),
    "crlf.csv": CLEAN.replace("\n", "\r\n"),
    "cr.csv": CLEAN.replace("\n", "\r"),
    "bom.csv": "\ufeff" + CLEAN,
    "upper.CSV": CLEAN.upper(),
    "title.csv": "Export, January\n\nlabel\n" + CLEAN,
    "separator-hint.csv": "sep=;\n" + CLEAN.replace(",", ";"),
    "blank-rows.csv": CLEAN.replace("\n", "\n\n,,,\n  \n"),
    "trailing-separator.csv": CLEAN.replace("\n", ",\n"),
    "index.csv": prefix_lines(",", "{},"),
    "resaved-index.csv": prefix_lines("Unnamed: 0,", "{},"),
    "null-token.csv": CLEAN.replace("\n,south", "\nN/A,south"),
    "boolean-label.csv": CLEAN.replace(",0\n", ",False\n").replace(",1\n", ",TRUE\n"),
    "float-label.csv": CLEAN.replace(",0\n", ",0.0\n").replace(",1\n", ",1.0\n"),
    "offset.csv": CLEAN.replace("T13:45:00Z", " 15:45:00.123 +02:00"),
    "mixed-zones.csv": CLEAN.replace("T13:45:00Z", " 13:45").replace("30:00Z", "30:00 UTC"),
    "compressed.csv.gz": CLEAN,
    "compressed.csv.zst": CLEAN,
}
INVALID_FILES = {
    "decimal comma": CLEAN.replace(",", ";").replace("1.5", f"{SECRET},5"),
    "thousands separator": CLEAN.replace("1.5", f'"{SECRET},000.5"'),
    "unit": CLEAN.replace("1.5", f"{SECRET} kg").replace("-20", "2 kg").replace("\n4", "\n4 kg"),
    "'amount', data row 1: text occurs among numbers": CLEAN.replace("1.5", f"x{SECRET}"),
    "leading zeros": CLEAN.replace("1.5", f"0{SECRET}"),
    "32-bit": CLEAN.replace("1.5", f"{SECRET}e99"),
    "'time', data row 1: .* ISO 8601": CLEAN.replace("2024-01-31T13:45:00Z", "01/02/2024"),
    "does not exist": CLEAN.replace("01-31", "02-31"),
    "quote is not closed": f'label,shop\n0,a\n1,"{SECRET}\n0,b\n',
    "quote is not closed in the row that starts at line 3": (
        f'x,shop,label\n1,a,0\n2,"{SECRET},1\n3,b,0\n4,"c,1\n'
    ),
    "data row 2001: an integer has leading": "x,label\n" + "1,0\n" * 2000 + "01,1\n",
    "row 6 has 5 fields": CLEAN + f"1,5,{SECRET},,0\n",
    "data row 5: the label is not 0, 1": CLEAN + f"1,a,,{SECRET}\n",
    "data row 5: the label is missing": CLEAN + f"{SECRET},a,,\n",
    "no header row with column 'label'": f"{SECRET},a,0\n",
    "'amount' occurs twice": CLEAN.replace("shop", "Amount"),
    "neither Parquet nor CSV": CLEAN.replace("north", f"é{SECRET}").encode("latin-1"),
    "in UTF-8": (CLEAN + "1,a,,0\n" * 9000 + f"1,é{SECRET},,0\n").encode("latin-1"),
}


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_variant_equals_the_clean_file(write_file, fit_encoding, name):
    clean, variant = write_file("clean.csv", CLEAN), write_file(name, EQUIVALENT_FILES[name])
    encoding = fit_encoding(clean)
    assert (encoding.numeric_count, encoding.categorical_count) == (6, 1)
    assert fit_encoding(variant) == encoding
    expected, actual = read_all(clean, encoding), read_all(variant, encoding)
    np.testing.assert_array_equal(actual.numeric, expected.numeric)
    np.testing.assert_array_equal(actual.categorical, expected.categorical)
    assert actual.labels.tolist() == [0, 1, 0, 1]


@pytest.mark.parametrize("message", INVALID_FILES)
def test_error_names_the_file_and_the_cause_but_no_value(write_file, fit_encoding, message):
    with pytest.raises(InputError, match=rf"site\.csv: .*{message}") as caught:
        fit_encoding(write_file("site.csv", INVALID_FILES[message]))
    assert SECRET not in "".join(traceback.format_exception(caught.value))


def test_quoted_text_that_resembles_rows_is_one_value(write_file, fit_encoding):
    path = write_file("a.csv", 'label,note\n0,"5" disk\n1,"a\n0,b\n1,""c"""\n')
    assert read_all(path, fit_encoding(path, categorical=("note",))).labels.tolist() == [0, 1]


@pytest.mark.parametrize("name", ["day-2024-01-31T13:45.parquet", "~/a.parquet", "~/a.csv.gz"])
def test_relative_path_is_neither_a_uri_nor_expanded(workspace, write_file, fit_encoding, name):
    write_file(name, {"amount": [1.5, 2.5], "label": [0, 1]})
    assert read_all(Path(name), fit_encoding(Path(name))).labels.tolist() == [0, 1]


def test_path_that_is_not_utf_8_is_refused(tmp_path, fit_encoding):
    path = tmp_path / os.fsdecode(b"caf\xe9.csv")
    path.write_text(CLEAN)
    with pytest.raises(InputError, match="path is not valid UTF-8"):
        fit_encoding(path)


def test_int96_timestamps_keep_distant_dates(write_file, fit_encoding):
    columns = {"time": [datetime(9999, 12, 31, 6), datetime(1, 1, 2)], "label": [0, 1]}
    modern = write_file("a.parquet", columns)
    legacy = write_file("b.parquet", columns, use_deprecated_int96_timestamps=True)
    expected, actual = (read_all(path, fit_encoding(modern)) for path in (modern, legacy))
    np.testing.assert_array_equal(actual.numeric, expected.numeric)


def test_invalid_number_in_a_late_block_is_rejected(write_file, fit_encoding):
    rows = "".join(f"{index}.5,{index % 2}\n" for index in range(150_000))
    with pytest.raises(InputError, match="'amount', data row 150001"):
        fit_encoding(write_file("a.csv", f"amount,label\n{rows}unknown,0\n"))


def test_frequent_placeholder_does_not_make_numbers_categorical(write_file, fit_encoding):
    path = write_file("a.csv", "amount,label\n" + "unknown,0\n" * 100 + "1.5,1\n2.5,1\n")
    with pytest.raises(InputError, match="text occurs among numbers"):
        fit_encoding(path)
    assert fit_encoding(path, categorical=("amount",)).categorical_count == 1


def test_numbers_stored_as_parquet_strings_must_be_declared(write_file, fit_encoding):
    path = write_file("a.parquet", {"amount": ["1.5", "2"], "zip": ["01", "20"], "label": [0, 1]})
    with pytest.raises(InputError, match=r"'amount'.*stored as strings"):
        fit_encoding(path)
    encoding = fit_encoding(path, numeric=("amount",))
    assert (encoding.numeric_count, encoding.categorical_count) == (1, 1)


@pytest.mark.parametrize("name", ["a.parquet", "a.csv.gz"])
def test_truncated_file_is_rejected(write_file, fit_encoding, name):
    path = write_file(name, {"amount": np.arange(9000) / 7, "label": np.arange(9000) % 2})
    path.write_bytes(path.read_bytes()[:-100])
    with pytest.raises(InputError, match=f"{name}: .*truncated"):
        fit_encoding(path)


def test_nested_column_must_be_ignored(write_file, fit_encoding):
    path = write_file("a.parquet", {"tags": [[1], [2]], "amount": [1, 5], "label": [0, 1]})
    with pytest.raises(InputError, match=r"'tags'.*data\.ignore"):
        fit_encoding(path)
    assert fit_encoding(path, ignore=("Tags",)).get_column_names() == ["amount"]


def test_unlabelled_batches_keep_a_row_of_empty_fields(write_file, fit_encoding):
    encoding = fit_encoding(write_file("clean.csv", CLEAN))
    path = write_file("new.csv", "time,shop,amount\n,east,1\n,,\n,west,2\n")
    batches = iterate_batches_with_copies(path, encoding)
    assert sum(len(batch.numeric) for batch, _ in batches) == 3


def test_unlabelled_batches_keep_a_row_of_empty_fields_between_files(write_file, fit_encoding):
    encoding = fit_encoding(write_file("clean.csv", CLEAN))
    for name in "ab":
        path = write_file(f"parts/{name}.csv", "time,shop,amount\n,east,1\n,,\n\n")
    batches = iterate_batches_with_copies(path.parent, encoding)
    assert sum(len(batch.numeric) for batch, _ in batches) == 3


def test_prediction_needs_every_feature_but_no_label(write_file, fit_encoding):
    encoding = fit_encoding(write_file("clean.csv", CLEAN))
    path = write_file("new.csv", "id,time,shop,amount\n7,,east,1\n")
    ((batch, _),) = iterate_batches_with_copies(path, encoding)
    assert (batch.numeric.shape, batch.labels.shape) == ((1, 6), (0,))
    with pytest.raises(InputError, match="no column named 'label'"):
        read_all(path, encoding)
    with pytest.raises(InputError, match="'amount', data row 1: the value is not a number"):
        read_all(write_file("comma.csv", CLEAN.replace("1.5", '"1,5"')), encoding)


def test_parquet_string_that_is_not_utf8_is_rejected(write_file, fit_encoding):
    path = write_file("a.parquet", {"key": ["a", "secret"], "label": [0, 1]}, compression="none")
    path.write_bytes(path.read_bytes().replace(b"secret", b"secre\xff"))
    with pytest.raises(InputError, match=r"a\.parquet: the file is corrupt"):
        fit_encoding(path)


def test_row_identifier_is_a_feature_only_if_declared(write_file, fit_encoding):
    rows = np.arange(3000)
    paths = [
        write_file(
            f"{site}.csv",
            {
                "id": [f"tx-{site}-{row}" for row in rows],
                # Unique within each shard, but every site has the same customers.
                "customer": [f"c{row}" for row in rows],
                # One busy key among rare ones.
                "merchant": [f"m{site}-{row}" if row % 10 else "large" for row in rows],
                "label": rows % 2,
            },
        )
        for site in range(2)
    ]
    assert fit_encoding(*paths).get_column_names() == ["customer", "merchant"]
    declared = fit_encoding(*paths, categorical=("id", "customer", "merchant"))
    assert declared.get_column_names() == ["customer", "id", "merchant"]


def test_wide_csv_keeps_its_rows_and_row_numbers_across_chunks(write_file, fit_encoding):
    values = np.random.default_rng(0).normal(size=(9000, 20))
    columns = {f"x{index:02}": column for index, column in enumerate(values.T)}
    path = write_file("wide.csv", columns | {"label": np.arange(9000) % 2})
    encoding = fit_encoding(path, standardize=False)
    assert len(list(iterate_batches(path, encoding))) > 1
    np.testing.assert_array_equal(read_all(path, encoding).numeric, values.astype(np.float32))
    path.write_text(path.read_text() + "1," * 20 + "7\n")
    with pytest.raises(InputError, match="data row 9001: the label"):
        read_all(path, encoding)
