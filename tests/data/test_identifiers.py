"""Ordinary key columns are categorical by default, and damaged ones are named."""

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from gradmesh.data.config import DataConfig
from gradmesh.data.merged_statistics import merge_statistics
from gradmesh.data.reader import read_all
from gradmesh.data.statistics import compute_statistics
from gradmesh.errors import InputError

CARD_NUMBERS = [4_000_001_234_000_000 + 7919 * index for index in range(20)]
KEY_NAMES = (
    "merchant_id,MerchantID,Merchant Name,merchant,id_customer,TERMINAL_ID,cc_num,cardNumber,card1,"
    "account_no,mcc,card_bin,billing_zip,zipcode,pos_entry_code,customer_sk,transaction_type"
)
QUANTITY_NAMES = "amount,amount_paid,valid,bid,age,card_count,orders_per_zip,num_ip,city_pop,f00001"


@pytest.fixture
def write_keys(write_file):
    """Write each of `values` three times."""

    def write_column(file_name, column_name, values):
        column = pa.concat_arrays([pa.array(values)] * 3)
        return write_file(file_name, {column_name: column, "label": np.arange(len(column)) % 2})

    return write_column


@pytest.mark.parametrize("file_name", ["a.csv", "a.parquet"])
def test_name_decides_whether_integers_are_keys(write_file, fit_encoding, file_name):
    columns = {name: [17, 5411, 902, 17] for name in f"{KEY_NAMES},{QUANTITY_NAMES}".split(",")}
    encoding = fit_encoding(write_file(file_name, columns | {"label": [0, 1, 0, 1]}))
    assert {f.name for f in encoding.categorical_features} == set(KEY_NAMES.lower().split(","))
    assert {f.name for f in encoding.numeric_features} == set(QUANTITY_NAMES.split(","))


def test_declaration_and_fractions_override_the_name(write_keys, fit_encoding):
    integers = write_keys("a.csv", "bin", [3, 9])
    assert fit_encoding(integers, numeric=("bin",)).numeric_count == 1
    assert fit_encoding(write_keys("b.csv", "mid", [1.25, 3])).numeric_count == 1
    with pytest.raises(InputError, match=r"'bin' holds keys.*data\.numeric"):
        fit_encoding(integers, categorical=())


def test_sites_may_store_an_identifier_in_different_types(write_keys, fit_encoding):
    paths = [
        write_keys("padded.csv", "zip", ["02134", "90210", None]),
        write_keys("integer.parquet", "zip", [2134, 90210, None]),
        write_keys("float.parquet", "zip", [2134.0, 90210.0, np.nan]),
        write_keys("binary.parquet", "zip", [b"02134", b"90210", None]),
    ]
    encoding = fit_encoding(*paths, write_keys("null.parquet", "zip", [np.nan] * 2))
    assert encoding.bucket_count == 4
    assert len({read_all(path, encoding).categorical.tobytes() for path in paths}) == 1


@pytest.mark.parametrize("file_name", ["a.csv", "a.parquet"])
@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("pan", CARD_NUMBERS),
        ("pan", ["4111 1111 1111 1111", "4111 1111 1111 1129", "411111******1111"]),
        ("user_id", [2**62, 2**62 + 1, -(2**62)]),
        ("account_id", [str(10**45 + 1), str(10**45 + 2)]),
        ("zip", ["02134", "90210", "90210-1234", "SW1A 1AA"]),
        ("phone", ["+1 555 0100", "(555) 0101", "+15550102"]),
        ("sort_code", ["12-34-56", "12-34-57"]),
        ("device_hash", ["12e345", "12e346", "1e3", "1000"]),
        ("origin", ["192.0.2.1", "192.0.2.10", "192.0.2.100"]),
    ],
)
def test_distinct_identifiers_have_distinct_buckets(
    write_keys, fit_encoding, file_name, name, values
):
    path = write_keys(file_name, name, values)
    assert len(np.unique(read_all(path, fit_encoding(path)).categorical)) == len(values)


@pytest.mark.parametrize(
    ("file_name", "values"),
    [
        ("excel.csv", ["17", "4.00000E+15"]),
        ("narrow-column.csv", ["17", "1.23E+08"]),
        ("calc.csv", ["17", "4.00000123400792E+015"]),
        ("lower-case.csv", ["17", "4.11122e+15"]),
        ("double.csv", ["17", "1.2345678901234568e+18"]),
        ("double.parquet", [17.0, 2.0**60]),
        ("single.parquet", np.array([17, 123_456_789], np.float32)),
    ],
)
def test_rounded_key_is_named_in_training_and_scoring(write_keys, fit_encoding, file_name, values):
    path = write_keys(file_name, "card_id", values)
    message = f"{file_name}: column 'card_id', data row 2: .*rounded the key"
    with pytest.raises(InputError, match=message):
        fit_encoding(path)
    encoding = fit_encoding(write_keys("clean.csv", "card_id", CARD_NUMBERS))
    with pytest.raises(InputError, match=message):
        read_all(path, encoding)
    assert fit_encoding(write_keys(file_name, "x", values)).numeric_count == 1


def test_keys_truncated_to_15_digits_are_named(write_keys, fit_encoding):
    path = write_keys("a.csv", "pan", [number // 10 * 10 for number in CARD_NUMBERS])
    with pytest.raises(InputError, match=r"'pan': .*rounded the key"):
        fit_encoding(path)


def test_repeating_long_integers_with_an_unknown_name_must_be_declared(write_keys, fit_encoding):
    path = write_keys("a.parquet", "haendler", CARD_NUMBERS)
    with pytest.raises(InputError, match=r"'haendler': .*as identifiers do"):
        fit_encoding(path)
    assert fit_encoding(path, categorical=("haendler",)).bucket_count == len(CARD_NUMBERS) + 1
    assert fit_encoding(path, numeric=("haendler",)).numeric_count == 1
    assert fit_encoding(write_keys("b.parquet", "unix_time", CARD_NUMBERS)).numeric_count == 1


def test_more_keys_than_the_default_limit_need_an_explicit_limit(write_keys):
    config = DataConfig(shards="*")
    shard = compute_statistics(write_keys("a.csv", "pan", CARD_NUMBERS), config)
    dense_sketch = tuple(range(4, 4 * 257, 4))
    shard.columns["pan"] = msgspec.structs.replace(shard.columns["pan"], key_sketch=dense_sketch)
    with pytest.raises(InputError, match=r"'pan' has about 4,1.*data\.max_bucket_count"):
        merge_statistics([shard], config)
    limited = DataConfig(shards="*", max_bucket_count=4096)
    assert merge_statistics([shard], limited).bucket_count == 4096
