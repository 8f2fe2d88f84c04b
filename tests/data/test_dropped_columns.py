"""A column with information is a feature or is refused, also if it resembles a row identifier."""

from datetime import datetime, timedelta

import numpy as np
import pytest

from gradmesh.errors import InputError

ROWS = np.arange(3000)
OTHER_COLUMNS = {"x": ROWS % 7 * 1.5, "label": ROWS % 2}
RUNNING_COUNTS = ROWS % 100
RING_KEYS = [f"d{row}" if row % 100 else f"ring{row % 3}" for row in ROWS]
TIMES = [datetime(2024, 1, 1) + timedelta(seconds=9973 * int(row)) for row in ROWS]
AMOUNTS = 1.37 * (ROWS % 500)


@pytest.fixture
def list_features(write_file, fit_encoding):
    def list_column_names(name, values, suffix=".csv", **options):
        path = write_file(f"a{suffix}", {name: values, **OTHER_COLUMNS})
        return set(fit_encoding(path, **options).get_column_names()) - {"x"}

    return list_column_names


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("prior_transaction_count", RUNNING_COUNTS),
        ("days_since_signup", RUNNING_COUNTS),
    ],
)
def test_named_feature_is_used_in_any_row_order(list_features, name, values, suffix):
    shuffled = np.random.default_rng(0).permutation(values)
    assert list_features(name, values, suffix) == list_features(name, shuffled, suffix) == {name}


@pytest.mark.parametrize(
    ("name", "values", "role"),
    [
        ("v7", RUNNING_COUNTS, "numeric"),
        ("v7", RING_KEYS, "categorical"),
        ("device_id", RING_KEYS, "categorical"),
        ("customer_name", [f"c{row}" if row % 200 else "guest" for row in ROWS], "categorical"),
    ],
)
def test_ambiguous_column_must_be_declared(list_features, name, values, role):
    with pytest.raises(InputError, match=rf"'{name}': .*data\.ignore.*data\.{role}"):
        list_features(name, values)
    assert list_features(name, values, **{role: (name,)}) == {name}


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("index", RUNNING_COUNTS),
        ("row_number", RUNNING_COUNTS),
        ("row_index", RUNNING_COUNTS),
        ("transaction_hash", RING_KEYS),
        ("v7", ROWS + ROWS // 100),
        ("txn_id", RING_KEYS),
        ("uuid", RING_KEYS),
        ("v7", [f"t{row}" if row % 100 else None for row in ROWS]),
        ("v7", [f"t{row - (row % 100 == 1)}" for row in ROWS]),
    ],
)
def test_index_with_restarts_gaps_nulls_or_copies_is_unused(list_features, name, values):
    assert not list_features(name, values)


def test_index_that_restarts_in_each_file_is_unused(write_file, fit_encoding):
    for name in "ab":
        path = write_file(f"shard/{name}.csv", {"v7": ROWS, **OTHER_COLUMNS})
    assert fit_encoding(path.parent).get_column_names() == ["x"]


@pytest.mark.parametrize(
    "time_format",
    [
        "%Y-%m-%d-%H.%M.%S.%f",
        "%Y-%m-%d_%H-%M-%S",
        "%Y%m%dT%H%M%SZ",
        "%Y%m%d %H:%M:%S",
        "%d/%b/%Y:%H:%M:%S +0000",
        "%d/%b/%Y",
        "%Y-%b-%d",
    ],
)
def test_timestamp_in_another_format_is_refused(list_features, time_format):
    with pytest.raises(InputError, match="not in ISO 8601 format"):
        list_features("v7", [time.strftime(time_format) for time in TIMES])


@pytest.mark.parametrize(
    "text",
    [
        "{:.0f} days 08:32:06",
        "PT{:.0f}S",
        "{:.2f}CR",
        "US${:.2f}",
        "SEK {:.2f}",
        "{:.0f} days",
        "PHP {:.2f}",
    ],
)
def test_duration_or_amount_with_a_unit_is_refused(list_features, text):
    with pytest.raises(InputError, match="or a unit"):
        list_features("v7", [text.format(amount) for amount in AMOUNTS])


@pytest.mark.parametrize(
    "text",
    [
        "20240131-{:04}",
        "20240131_{:06}",
        "PT{}",
        "P{}M",
        "{}CR",
        "iOS 17.{}.1",
        "Mac {}.15",
        "{} days",
        "M{:05}.01",
    ],
)
def test_similar_keys_are_features(list_features, text):
    assert list_features("v7", [text.format(row % 50) for row in ROWS]) == {"v7"}


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
@pytest.mark.parametrize(
    "text",
    [
        "{:.1f} days",
        "{:.0f} hours",
        "{:.0f}days",
        "{:.0f} dollars",
        "1 year 2 mons {:.0f} days",
        "{:.0f}h30m",
        "{:.1f} km/h",
        "{:.1f}°C",
        "{:.1f}k",
        "KES {:.0f}",
        "KES -{:.1f}",
        "KES{:.0f}",
        "{:.0f}KES",
        "UGX 1,{:03.0f}",
        "Rs. {:.0f}",
        "US${:.0f}",
        "{:04.0f} days",
        "{:.0f} km/h",
        "{:.0f}h 47min",
        "-KES {:.0f}",
        "Ksh {:.0f}/=",
        "R {:.2f}",
    ],
)
def test_quantity_is_refused_unless_it_has_few_values(list_features, text, suffix):
    with pytest.raises(InputError, match=r"column 'v7', data row \d+: .* or a unit"):
        list_features("v7", values := [text.format(amount) for amount in AMOUNTS], suffix)
    assert list_features("v7", values, suffix, categorical=("v7",)) == {"v7"}
    assert list_features("v7", [text.format(row % 50) for row in ROWS], suffix) == {"v7"}


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("v7", "ATM {}"),
        ("v7", "Store {}"),
        ("v7", "{} Main Street"),
        ("v7", "{} Miles Road"),
        ("v7", "{}G"),
        ("v7", "{}d4"),
        ("v7", "SAR{:05}"),
        ("v7", "1.{}.0b"),
        ("report_id", "SAR {}"),
    ],
)
def test_keys_with_many_numbers_are_features(list_features, name, text):
    assert list_features(name, [text.format(row % 500) for row in ROWS]) == {name}


def test_many_keys_with_few_decimal_numbers_are_features(list_features):
    engines = [f"{1 + row % 31 / 10:.1f} {('Turbo', 'Diesel', 'Hybrid')[row % 3]}" for row in ROWS]
    assert list_features("v7", engines) == {"v7"}


def test_amount_with_a_currency_is_refused_under_a_key_name(list_features):
    with pytest.raises(InputError, match="or a unit"):
        list_features("payment", [f"KES {amount:.2f}" for amount in AMOUNTS])
