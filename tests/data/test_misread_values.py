"""Values that are easily read as others."""

from contextlib import nullcontext, suppress

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from gradmesh.data.config import DataConfig
from gradmesh.data.merged_statistics import merge_statistics
from gradmesh.data.reader import iterate_batches_with_copies, read_all
from gradmesh.data.statistics import compute_statistics
from gradmesh.errors import InputError
from gradmesh.provisioning.shard_identity import describe_duplicate_shards
from gradmesh.training.evaluation import _create_evaluation
from gradmesh.training.metrics import ScoreHistogram
from gradmesh.training.score_file import write_scores
from tests.data.test_growing_shard import ENCODING

CONFIG = DataConfig(shards="*")
LABELS = {"label": [0, 1] * 10}


def copy_column(path, name):
    batches = iterate_batches_with_copies(path, ENCODING, [name])
    chunks = ((columns, np.zeros(len(batch.numeric))) for batch, columns in batches)
    write_scores(output_path := path.parent / "scores.parquet", [name], chunks)
    return pq.read_table(output_path)[name].to_pylist()


def test_scoring_keeps_blank_rows_except_final_ones(write_file):
    assert copy_column(write_file("a.csv", "row,x\n1,1\n,\n3,1\n,\n"), "row") == ["1", None, "3"]


def test_copied_partition_value_keeps_its_zeros(write_file):
    path = write_file("data/account=007/a.csv", "row\n1\n").parent.parent
    assert copy_column(path, "account") == ["007"]


def test_copied_column_has_its_type_although_the_first_file_has_none(write_file):
    write_file("data/a.parquet", {"row": [0], "case": pa.nulls(1)})
    path = write_file("data/b.parquet", {"row": [1], "case": [7]}).parent
    assert copy_column(path, "case") == [None, 7]


def test_empty_column_at_one_site_is_unused(write_file, fit_encoding):
    paths = write_file("a.csv", "label,x,notes\n0,5,\n"), write_file("b.csv", "label,x\n1,7\n")
    assert fit_encoding(*paths).get_column_names() == ["x"]


def test_keys_are_case_folded_except_in_stored_encodings(write_file, fit_encoding):
    cities = ["Gießen", "Πειραιάς"]
    columns = {"city": [*cities, *map(str.upper, cities)] * 5}
    encoding = fit_encoding(path := write_file("a.parquet", columns | LABELS))
    buckets = read_all(path, encoding).categorical[:4, 0].tolist()
    assert buckets[:2] == buckets[2:] and len(set(buckets)) == 2
    stored_buckets = read_all(path, replace(encoding, format_version=2)).categorical[:, 0]
    assert stored_buckets[0] != stored_buckets[2]


def test_truncated_keys_are_refused_in_scoring(write_file, fit_encoding):
    cards = 4_000_000_000_000_001 + 1230 * np.arange(20)
    encoding = fit_encoding(write_file("a.csv", {"card_id": cards} | LABELS))
    with pytest.raises(InputError, match="rounded the key"):
        read_all(write_file("b.csv", {"card_id": cards - 1} | LABELS), encoding)


def test_decimal_comma_under_a_key_name_is_refused(write_file, fit_encoding):
    with pytest.raises(InputError, match="decimal comma"):
        fit_encoding(write_file("a.csv", "label;payment\n0;12,50\n1;7,25\n"))


def test_stray_quotes_that_join_rows_are_refused(write_file, fit_encoding):
    with pytest.raises(InputError, match="joins 3 complete rows"):
        fit_encoding(write_file("a.tsv", 'label\tshop\n0\t"Best\n1\tb\n0\tTV 55"\n1\td\n'))


def test_csv_export_of_float32_values_is_a_duplicate(write_file):
    columns = {"amount": np.float32([4.99, 19.99] * 10)} | LABELS
    shards = [compute_statistics(write_file(n, columns), CONFIG) for n in ("a.csv", "a.parquet")]
    assert len(list(describe_duplicate_shards(shards))) == 1


def test_camel_case_names_are_split_into_words(write_file, fit_encoding):
    names = ["cardBin", "BillingZIP", "POSEntryCode", "numMerchant", "ordersPerZip"]
    encoding = fit_encoding(write_file("a.csv", dict.fromkeys(names, (3, 8) * 10) | LABELS))
    assert [feature.name for feature in encoding.numeric_features] == [
        "nummerchant",
        "ordersperzip",
    ]


@pytest.mark.parametrize(("key_factor", "feature_count"), [(10_000, 0), (2_000, 1)])
def test_row_identifier_is_recognized_after_the_sketch_saturates(
    write_file, key_factor, feature_count
):
    columns = {"tx": [f"t{row}" for row in range(10_000)], "x": [0, 5] * 5000}
    shard = compute_statistics(write_file("a.parquet", columns | {"label": [0, 1] * 5000}), CONFIG)
    column = shard.columns["tx"]
    shard.columns["tx"] = replace(
        column,
        key_sketch=tuple(range(256)),
        chunk_key_count=10**8,
        key_count=column.key_count * key_factor,
    )
    encoding = merge_statistics(
        [replace(shard, row_count=10**8)], replace(CONFIG, max_bucket_count=64)
    )
    assert len(encoding.categorical_features) == feature_count


def create_histogram(scores, labels):
    (histogram := ScoreHistogram()).add_scores(np.array(scores), np.array(labels, np.float32))
    return histogram


def test_close_scores_are_ranked():
    scores = 0.001 + 1e-12 * np.arange(100_000)
    metrics = create_histogram(scores, scores > scores[-100]).compute_metrics()
    assert (metrics.recall_at_0_1_percent, metrics.roc_auc) == pytest.approx((1, 1), abs=1e-3)


@pytest.mark.parametrize(("names", "expected"), [("01ft", "01"), ("ft", "ft"), ("0fm", "0fm")])
def test_groups_join_spellings_of_a_boolean(names, expected):
    groups = {name: [create_histogram([0.5], [1]).create_record()] for name in names}
    assert list(_create_evaluation(groups, "flag").groups) == list(expected)


def write_site_numbers(write_file, name):
    columns = {name: [f"t{row}" for row in range(2000)], "x": [0, 5] * 1000, "label": [0, 1] * 1000}
    return [write_file(f"{site}.parquet", columns) for site in range(3)]


@pytest.mark.parametrize("name", ["tx", "TransactionID", "event_id"])
def test_row_identifier_that_each_site_numbers_itself_is_unused(write_file, fit_encoding, name):
    assert fit_encoding(*write_site_numbers(write_file, name)).get_column_names() == ["x"]


def test_key_that_occurs_once_in_every_shard_must_be_declared(write_file, fit_encoding):
    paths = write_site_numbers(write_file, "id")
    with pytest.raises(InputError, match=r"'id': no value repeats.*data\.ignore"):
        fit_encoding(*paths)
    assert fit_encoding(*paths, categorical=("id",)).get_column_names() == ["x", "id"]


@pytest.mark.parametrize("keys", [("1.1", "1.10"), ("0123", "123")])
@pytest.mark.parametrize(("name", "count"), [("a.csv", 1), ("a.parquet", 1), ("a.parquet", 70_000)])
def test_different_keys_with_one_canonical_text_are_refused(
    write_file, fit_encoding, keys, name, count
):
    columns = {"key": [keys[0]] * count + [keys[1]], "label": [0] * count + [1]}
    with pytest.raises(InputError, match=f"data row {count + 1}: .* leading or trailing zeros"):
        fit_encoding(write_file(name, columns), categorical=("key",))


def test_other_spellings_of_a_key_are_equal(write_file, fit_encoding):
    write_file("shard/a.csv", "key,label\n123,0\n123.0,1\n +123,0\n1.1,1\n")
    shard = write_file("shard/b.csv", "key,label\n0123,0\n1.10,1\n").parent
    assert fit_encoding(shard, categorical=("key",)).bucket_count == 3


@pytest.mark.parametrize(
    ("template", "message"),
    [
        *((f"{{}}{unit}", "a unit") for unit in ("kg", "mg", "cm", "ml", "GB", "ms")),
        ("USD{}.50", "a unit"),
        ("{}JAN2024", "ISO 8601"),
        ("{}JAN24:13:45:00", "ISO 8601"),
    ],
)
def test_quantities_and_dates_without_spaces_are_refused(
    write_file, fit_encoding, template, message
):
    path = write_file("a.csv", {"x": [template.format(day) for day in range(10, 30)], **LABELS})
    with pytest.raises(InputError, match=message):
        fit_encoding(path)


@pytest.mark.parametrize("suffix", ["A", "G", "rd", "cc", "fb"])
def test_number_with_another_suffix_is_a_key(write_file, fit_encoding, suffix):
    path = write_file("a.csv", {"x": [f"{index % 4}{suffix}" for index in range(20)], **LABELS})
    assert [feature.name for feature in fit_encoding(path).categorical_features] == ["x"]


def test_hashed_column_is_refused_only_if_many_keys_merge(write_file, fit_encoding):
    def fit_codes(padded_count):
        codes = [*map(str, range(1000)), *(f"0{code}" for code in range(padded_count))] * 2
        labels = np.arange(len(codes)) % 2
        path = write_file("a.parquet", {"zip": codes, "label": labels})
        return fit_encoding(path, categorical=("zip",))

    assert fit_codes(20).bucket_count == 4096
    with pytest.raises(InputError, match="leading or trailing zeros"):
        fit_codes(500)


@pytest.mark.xfail(strict=True, reason="a decimal column writes 1.10 for another file's 1.1")
def test_versions_in_different_files_are_different_keys_or_refused(write_file):
    for name, key in (("a", "1.1"), ("b", "1.10")):
        shard = write_file(f"shard/{name}.csv", f"key,label\n{key},0\n{key},1\n").parent
    with suppress(InputError):
        statistics = compute_statistics(shard, DataConfig(shards="*", categorical=("key",)))
        assert len(statistics.columns["key"].key_sketch) == 2


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(
    ("later_keys", "is_refused"), [(["1.9", "1.10"], True), (["1.90", "1.10"], False)]
)
def test_versions_of_different_files_are_refused_if_their_zeros_count(
    write_file, fit_encoding, later_keys, is_refused, is_reversed
):
    for name, keys in zip(
        "ba" if is_reversed else "ab", (["1.1", "1.25"], later_keys), strict=True
    ):
        shard = write_file(f"shard/{name}.csv", {"key": keys, "label": [0, 1]}).parent
    with pytest.raises(InputError, match="trailing zeros") if is_refused else nullcontext():
        assert fit_encoding(shard, categorical=("key",)).bucket_count == 4
