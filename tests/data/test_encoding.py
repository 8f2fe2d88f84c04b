import datetime
from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pytest
import xxhash

from gradmesh.data.config import DataConfig
from gradmesh.data.distribution import fit_scaling, merge_distributions, summarize_numbers
from gradmesh.data.encoding import CategoricalFeature, FeatureEncoding, NumericFeature
from gradmesh.data.reader import read_all
from gradmesh.data.statistics import ShardStatistics, compute_statistics
from gradmesh.errors import InputError


@pytest.fixture
def write_column(write_file):
    """Write a shard with the feature "x" and alternating labels."""
    return lambda name, values: write_file(name, {"x": values, "label": np.arange(len(values)) % 2})


def test_merged_scaling_equals_that_of_the_pooled_rows(write_column, fit_encoding):
    generator = np.random.default_rng(0)
    parts = [generator.normal(1e9, 1, 70_000), generator.normal(1e9 + 3, 2, 500)]
    paths = [write_column("a.parquet", parts[0]), write_column("b.csv", parts[1])]
    (feature,) = fit_encoding(*paths, weighting="rows").numeric_features
    assert feature.center == pytest.approx(np.concatenate(parts).mean(), abs=1e-5)
    assert feature.scale == pytest.approx(np.concatenate(parts).std(), rel=1e-6)


@pytest.mark.parametrize(("weighting", "expected"), [("workers", 0.25), ("rows", 0.1)])
def test_statistics_follow_the_objective_weighting(write_file, fit_encoding, weighting, expected):
    paths = [
        write_file("a.csv", {"x": [0, 1], "label": [0, 1]}),
        write_file("b.csv", {"label": [0] * 8, "x": [0] * 8}),
        write_file("empty.csv", ""),
        write_file("header.csv", "x,label"),
    ]
    encoding = fit_encoding(*paths, weighting=weighting)
    assert encoding.positive_rate == pytest.approx(expected)
    assert encoding.numeric_features[0].center == pytest.approx(expected)


@pytest.mark.parametrize("unit", [1e-12, 1.0, 1e12])
def test_heavy_tailed_amounts_become_logarithmic_in_any_unit(write_column, fit_encoding, unit):
    logarithms = np.random.default_rng(0).normal(0, 2, 20_000)
    path = write_column("a.parquet", unit * np.exp(logarithms))
    inputs = read_all(path, fit_encoding(path)).numeric[:, 0]
    assert (inputs.mean(), inputs.std()) == pytest.approx((0, 1), abs=0.02)
    assert np.corrcoef(inputs, logarithms)[0, 1] > 0.99


def test_outlier_at_prediction_is_clipped(write_column, fit_encoding):
    encoding = fit_encoding(write_column("a.csv", [-1, 1]))
    assert read_all(write_column("b.csv", [1e30]), encoding).numeric.tolist() == [[10]]


@pytest.mark.parametrize("constant", [0.0, 0.1, 1e15 / 3])
def test_constant_column_is_zero(write_column, fit_encoding, constant):
    paths = [write_column(f"{count}.parquet", [constant] * count) for count in (7, 1000)]
    assert np.abs(read_all(paths[0], fit_encoding(*paths)).numeric).max() < 1e-12


@pytest.mark.parametrize(
    ("standardize", "expected"),
    [(True, [-1, 1, 0, 0, 0]), (False, [100, 300, 200, 200, 200])],
)
def test_nulls_are_imputed_and_indicated(write_column, fit_encoding, standardize, expected):
    path = write_column("a.parquet", [100, 300, None, np.nan, np.inf])
    batch = read_all(path, fit_encoding(path, standardize=standardize))
    assert batch.numeric.T.tolist() == [expected, [0, 0, 1, 1, 1]]


def test_numeric_types_and_formats_agree(write_column, fit_encoding):
    paths = [
        write_column("bool.parquet", [False, True]),
        write_column("bool.csv", [False, True]),
        write_column("decimal.parquet", [Decimal("0.00"), Decimal("1.00")]),
        write_column("half.parquet", np.array([0, 1], np.float16)),
        write_column("integer.csv", [0, 1]),
    ]
    encoding = fit_encoding(*paths)
    assert [read_all(path, encoding).numeric.tolist() for path in paths] == [[[-1], [1]]] * 5


def test_timestamps_give_daily_and_weekly_phases(write_column, fit_encoding):
    times = [datetime.datetime(1970, 1, 8, 6), None]
    paths = [
        write_column("naive.parquet", pa.array(times, pa.timestamp("ns"))),
        write_column("zone.parquet", pa.array(times, pa.timestamp("ms", "Asia/Tokyo"))),
        write_column("text.csv", times),
    ]
    null_path = write_column("null.parquet", pa.nulls(2, pa.float64()))
    encoding = fit_encoding(*paths, null_path)
    expected = [[1, 0, np.sin(np.pi / 14), np.cos(np.pi / 14), 0], [0, 0, 0, 0, 1]]
    for path in paths:
        np.testing.assert_allclose(read_all(path, encoding).numeric, expected, atol=1e-6)
    assert read_all(null_path, encoding).numeric.tolist() == [expected[1]] * 2


@pytest.mark.parametrize(
    ("name", "keys"),
    [
        ("a.parquet", [123, 4111222233334444, None]),
        ("a.parquet", [123.0, 4111222233334444.0, np.nan]),
        ("a.parquet", [Decimal("123.00"), Decimal(4111222233334444), None]),
        ("a.parquet", pa.array(["123", "4111222233334444", None]).dictionary_encode()),
        ("a.parquet", pa.array([" 123", "4111222233334444", ""], pa.large_string())),
        ("a.csv", ["0123", "4111222233334444.0", "NULL"]),
    ],
)
def test_bucket_depends_only_on_the_canonical_key(write_column, name, keys):
    feature = CategoricalFeature(name="x", bucket_count=10**9)
    encoding = FeatureEncoding(label="label", positive_rate=0.5, categorical_features=(feature,))
    expected = [xxhash.xxh3_64_intdigest(key) % 10**9 for key in (b"123", b"4111222233334444", b"")]
    assert read_all(write_column(name, keys), encoding).categorical[:, 0].tolist() == expected


def test_few_keys_never_collide_with_each_other_or_with_unseen_keys(write_column, fit_encoding):
    keys = [f"key-{index}" for index in range(203)]
    encoding = fit_encoding(write_column("a.csv", keys[:150]), write_column("b.csv", keys[50:200]))
    buckets = read_all(write_column("c.csv", keys), encoding).categorical[:, 0].tolist()
    assert sorted(buckets[:200]) == list(range(200))
    assert buckets[200:] == [encoding.bucket_count - 1] * 3


def test_bucket_count_follows_the_union_of_keys_up_to_the_cap(write_column, fit_encoding):
    keys = [f"key-{index}" for index in range(10_000)]
    paths = [write_column("a.parquet", keys[:7000]), write_column("b.parquet", keys[3000:])]
    uncapped = fit_encoding(*paths, max_bucket_count=10**6)
    assert uncapped.bucket_count == pytest.approx(40_000, rel=0.15)
    assert fit_encoding(*paths, max_bucket_count=4096).bucket_count == 4096
    assert fit_encoding(*paths).bucket_count in (2**15, 2**16)


def test_columns_have_disjoint_bucket_ranges(write_file, fit_encoding):
    path = write_file("a.csv", {"x": ["a", "b"], "y": ["a", "b"], "label": [0, 1]})
    assert np.sort(read_all(path, fit_encoding(path)).categorical.T).tolist() == [[0, 1], [3, 4]]


def test_row_number_is_a_feature_only_if_declared(write_file, fit_encoding):
    columns = {"x": np.arange(100) % 7, "label": np.arange(100) // 90}
    indexed = write_file("a.csv", {"id": np.arange(100), **columns})
    assert fit_encoding(indexed, write_file("b.csv", columns)).get_column_names() == ["x"]
    assert fit_encoding(indexed, numeric=("id",)).get_column_names() == ["id", "x"]


@pytest.mark.parametrize(
    ("name", "values"), [("created", [45292.57, 45610.1]), ("birth date", [9000, 38000])]
)
def test_serial_dates_are_numbers_only_if_declared(write_file, fit_encoding, name, values):
    path = write_file("a.csv", {name: values, "salary": [9000, 45000], "label": [0, 1]})
    with pytest.raises(InputError, match=f"{name}.*serial dates"):
        fit_encoding(path)
    assert fit_encoding(path, numeric=(name,)).get_column_names() == [name, "salary"]


@pytest.mark.parametrize(
    ("weighting", "expected"), [("workers", 4 / (1 / 2 + 1 / 8)), ("rows", 10)]
)
def test_effective_row_count_follows_the_weighting(write_file, fit_encoding, weighting, expected):
    paths = [write_file(f"{n}.csv", {"x": [1, 5] * n, "label": [0, 1] * n}) for n in (1, 4)]
    assert fit_encoding(*paths, weighting=weighting).effective_row_count == pytest.approx(expected)


@pytest.mark.parametrize(
    ("second_columns", "options", "message"),
    [
        ({"x": [1, 5]}, {}, r"'x' is categorical in .*a\.parquet but numeric in .*b\.parquet"),
        ({"x": ["a", "b"], "y": [1, 5]}, {}, r"'y' is in only one of .*b\.parquet and .*a\."),
        ({"x": ["a", "b"]}, {"categorical": ()}, r"'x' holds keys but is not in data\.cat"),
        ({"x": ["a", "b"]}, {"categorical": ("z",)}, "no column named 'z'"),
        ({"x": ["a", "b"]}, {"ignore": ("x",)}, "no feature column"),
        ({"x": ["a", "b"], "label": [0, 0]}, {}, "needs both classes"),
    ],
)
def test_inconsistent_job_is_rejected(write_file, fit_encoding, second_columns, options, message):
    first = write_file("a.parquet", {"x": ["a", "b"], "label": [0, 0]})
    second = write_file("b.parquet", {"label": [0, 1]} | second_columns)
    with pytest.raises(InputError, match=message):
        fit_encoding(first, second, **options)


def test_files_of_a_directory_must_have_the_same_columns(tmp_path, write_file, fit_encoding):
    write_file("1.parquet", {"x": [1, 5], "label": [0, 1]})
    write_file("2.csv", {"label": [0], "X": [3]})
    assert read_all(tmp_path, fit_encoding(tmp_path, standardize=False)).numeric.sum() == 9
    write_file("3.csv", {"label": [0], "y": [3]})
    with pytest.raises(InputError, match=r"'x' is in only one of .*1\.parquet and .*3\.csv"):
        fit_encoding(tmp_path)


def test_statistics_and_encoding_round_trip_without_row_values(write_file, fit_encoding):
    path = write_file("a.csv", {"x": [1234.5, 7, 9], "y": ["secret", "b", "c"], "label": [0, 1, 1]})
    statistics, encoding = compute_statistics(path, DataConfig(shards="*")), fit_encoding(path)
    document = msgspec.json.encode(statistics)
    assert b"secret" not in document and b"1234.5" not in document
    assert msgspec.json.decode(document, type=ShardStatistics) == statistics
    assert (statistics.row_count, statistics.positive_count) == (3, 2)
    decoded = msgspec.json.decode(msgspec.json.encode(encoding), type=FeatureEncoding)
    assert decoded.compute_fingerprint() == encoding.compute_fingerprint()
    assert decoded.compute_fingerprint() != fit_encoding(path, ignore=("y",)).compute_fingerprint()


def test_few_outliers_do_not_clip_a_narrow_column_to_a_constant():
    ordinary = np.random.default_rng(0).normal(1100, 3, 1000)
    parts = [summarize_numbers(numbers) for numbers in (ordinary, np.array([1e8, 1e9]))]
    feature = fit_scaling(NumericFeature(name="x"), merge_distributions(parts, [1e5, 1]))
    inputs = (np.arcsinh(ordinary / feature.asinh_scale) - feature.center) / feature.scale
    assert np.abs(inputs).max() < 3 and inputs.std() > 0.03
