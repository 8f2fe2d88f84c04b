"""An integer key with thousands separators is that integer, or is refused with the cause."""

import msgspec
import numpy as np
import pytest

from gradmesh.data.reader import read_all
from gradmesh.errors import InputError

KEYS = [742, 5411, 5812, 15400, 1234567]


@pytest.fixture
def write_keys(write_file):
    def write_shard(name, keys):
        return write_file(name, {"mcc": [*keys, *keys], "label": [0, 1] * len(keys)})

    return write_shard


def format_keys(separator):
    return [f"{key:,}".replace(",", separator) for key in KEYS]


@pytest.mark.parametrize(
    "keys",
    [
        *map(format_keys, [",", " ", "\u00a0", "\u202f", "'", "\u2019"]),
        ["742", "5,411", "5,812.00", "15,400", "12,34,567"],
    ],
)
def test_key_with_a_thousands_separator_equals_the_integer(write_keys, fit_encoding, keys):
    clean, formatted = write_keys("shard/a.parquet", KEYS), write_keys("shard/b.csv", keys)
    encoding = fit_encoding(clean)
    for path in (formatted, formatted.parent):
        assert fit_encoding(path).categorical_features == encoding.categorical_features
    expected = read_all(clean, encoding).categorical
    np.testing.assert_array_equal(read_all(formatted, encoding).categorical, expected)


@pytest.mark.parametrize("version", [1, 2, 3])
def test_stored_encodings_keep_such_keys_apart(write_keys, fit_encoding, version):
    encoding = fit_encoding(write_keys("a.csv", KEYS))
    stored = msgspec.structs.replace(encoding, format_version=version)
    buckets = read_all(write_keys("b.csv", ["5,411", "unseen"]), stored).categorical
    assert len(np.unique(buckets)) == 1


def test_lists_of_codes_and_addresses_stay_different_keys(write_keys, fit_encoding):
    keys = ["1,23", "12,3", "123", "101,202", "202,101", "1,2,3", "0,123", "1 23", "10.100.100.100"]
    assert fit_encoding(write_keys("a.csv", keys)).bucket_count == len(keys) + 1


@pytest.mark.parametrize("keys", [["101,202", "101202"], ["1,23,456", "123,456"], format_keys(".")])
def test_ambiguous_separators_are_refused(write_keys, fit_encoding, keys):
    with pytest.raises(InputError, match="thousands separator"):
        fit_encoding(write_keys("a.csv", keys))


def test_declared_column_may_have_three_decimals(write_keys, fit_encoding):
    path = write_keys("a.csv", ["5.411", "5.812"])
    assert fit_encoding(path, categorical=("mcc",)).bucket_count == 3
    assert fit_encoding(path, numeric=("mcc",)).numeric_count == 1
