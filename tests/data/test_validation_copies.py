"""Which rows count as a validation row: copies outside the sample, and rewritten values."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import safetensors.numpy
import xxhash
from msgspec.structs import replace

from gradmesh.data.encoding import CategoricalFeature, NumericFeature
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.validation import split_shard
from tests.data.test_validation import ENCODING, list_values, open_shard, read_values, write_values


@pytest.fixture(params=["records", "keys"])
def row_kind(request, monkeypatch):
    """With "keys", the values are treated as those of a categorical column, which can recur."""
    if request.param == "keys":
        monkeypatch.setattr("gradmesh.data.validation._MAX_RECORD_FRACTION", 0)
    return request.param


@pytest.mark.parametrize("row_kind", ["keys"], indirect=True)
def test_copies_outside_the_sample_are_trained_on(tmp_path, row_kind):
    write_values(tmp_path, "a.parquet", np.arange(2**16).repeat(4))
    with open_shard(tmp_path, 1024) as shard:
        source, validation = split_shard(shard, 0.05, None)
        values = [value for step in range(256) for value in list_values(source.read_batch(step))]
    assert np.bincount(values + list_values(validation)).min() == 4


def test_repeated_steps_and_new_files_reveal_no_copy(tmp_path, row_kind):
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        values = set()
        for index in range(20):
            values |= read_values(source, range(3 * index, 3 * index + 5))
            write_values(tmp_path, f"{index}.parquet", [1000 + index])
            shard.scan_directory()
            shard.scan_directory()
        assert shard.row_count > 1010
    assert values.isdisjoint(list_values(validation))


@pytest.mark.parametrize(
    ("mean", "settings"),
    [
        (0.5, {"center": 0.5, "scale": 0.3}),
        (450, {"center": 450, "scale": 0.3}),
        (20, {"center": 3.7, "scale": 0.02, "asinh_scale": 1.0}),
    ],
)
def test_validation_rows_stay_withheld_after_a_rewrite_as_float32(tmp_path, mean, settings):
    features = (
        NumericFeature(name="index", has_null_indicator=True),
        NumericFeature(name="value", **settings),
    )
    encoding, path = replace(ENCODING, numeric_features=features), tmp_path / "rows.parquet"
    values, indexes = np.random.default_rng(0).normal(mean, 0.3, 400), np.arange(400)
    for dtype in (np.float64, np.float32):
        columns = {"index": indexes, "value": values.astype(dtype), "label": indexes % 2}
        pq.write_table(pa.table(columns), path)
        shard = ShardSampler(path, encoding, 512, 0)
        source, validation = split_shard(shard, 0.1, tmp_path, encoding)
        assert sorted(list_values(source.read_batch(0)) + list_values(validation)) == [*indexes]


@pytest.mark.parametrize("copy_count", [1, 2])
def test_compaction_releases_no_validation_row_for_good(tmp_path, copy_count, row_kind):
    write_values(tmp_path, "merged.parquet", range(300))
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        write_values(tmp_path, "parts.parquet", [*range(300)] * copy_count)
        shard.scan_directory()
        shard.scan_directory()
        values = read_values(source, range(10, 60))
        assert shard.row_count == 300 * (1 + copy_count)
        assert values.isdisjoint(list_values(validation))
        (tmp_path / "shard" / "parts.parquet").unlink()
        shard.scan_directory()
        shard.scan_directory()
        assert read_values(source, range(60, 90)).isdisjoint(list_values(validation))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("merged_row_count", "attempt_count"), [(300, 2), (300, 6), (60, 2)])
def test_retried_compaction_releases_only_a_frequent_row(
    tmp_path, merged_row_count, attempt_count, is_restarted, row_kind
):
    write_values(tmp_path, "parts.parquet", range(300))
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        frequent_value = list_values(validation)[0]
        write_values(tmp_path, "frequent.parquet", [int(frequent_value)] * 30)
        for index in range(attempt_count):
            write_values(tmp_path, f"merged-{index}.parquet", range(merged_row_count))
        shard.scan_directory()
        shard.scan_directory()
        shard.read_batch(10)
        if is_restarted:
            source, validation = split_shard(shard, 0.1, tmp_path)
        expected = {frequent_value} if row_kind == "keys" else set()
        assert read_values(source, range(10, 200)) & {*list_values(validation)} == expected
        (tmp_path / "shard" / "frequent.parquet").unlink()
        shard.scan_directory()
        shard.scan_directory()
        assert read_values(source, range(200, 400)).isdisjoint(list_values(validation))


def test_selection_stored_without_a_row_count_is_loaded(tmp_path):
    write_values(tmp_path, "a.parquet", range(300))
    with open_shard(tmp_path) as shard:
        expected = list_values(split_shard(shard, 0.1, tmp_path)[1])
        path = tmp_path / "validation-rows.bin"
        tensors = safetensors.numpy.load(path.read_bytes()[8:])
        del tensors["shard_row_count"], tensors["record_hashes"]
        content = safetensors.numpy.save(tensors)
        path.write_bytes(xxhash.xxh3_64_digest(content) + content)
        source, validation = split_shard(shard, 0.2, tmp_path)
        assert list_values(validation) == expected
        assert read_values(source, range(50)) == set(range(300)) - set(expected)


KEYS_CAN_RECUR = pytest.mark.xfail(strict=True, reason="Duplicates look like recurring keys")
ALL_ROW_KINDS = pytest.mark.parametrize(
    "row_kind", ["records", pytest.param("keys", marks=KEYS_CAN_RECUR)], indirect=True
)


@ALL_ROW_KINDS
def test_repeated_compaction_of_a_small_part_releases_no_validation_row(tmp_path, row_kind):
    write_values(tmp_path, "parts.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        for index in range(3):
            write_values(tmp_path, f"merged-{index}.parquet", range(100))
        shard.scan_directory()
        shard.scan_directory()
        assert read_values(source, range(10, 200)).isdisjoint(list_values(validation))


@ALL_ROW_KINDS
@pytest.mark.parametrize("sample_row_count", [2000, 2**16])
@pytest.mark.parametrize("copy_counts", [(2, 2), (1, 20)], ids=["all-rows", "oversampled"])
def test_duplicates_of_a_validation_row_are_withheld(
    tmp_path, copy_counts, sample_row_count, row_kind
):
    write_values(tmp_path, "a.parquet", np.arange(2000).repeat(copy_counts * 1000))
    with open_shard(tmp_path, 1000) as shard:
        expected = split_shard(shard, 0.1, tmp_path, None, sample_row_count)[1]
        source, validation = split_shard(shard, 0.1, tmp_path)
        assert list_values(validation) == list_values(expected)
        assert read_values(source, range(42)) == set(range(2000)) - set(list_values(validation))
    assert len(validation.labels) == pytest.approx(
        0.1 * min(sample_row_count, 1000 * sum(copy_counts)), rel=0.25
    )
    assert validation.labels.mean() == pytest.approx(copy_counts[1] / sum(copy_counts), abs=0.1)


@pytest.mark.parametrize("numeric_input", ["none", "few-values", "attribute-of-the-key"])
def test_rows_that_recur_by_chance_are_trained_on(write_file, numeric_input):
    generator = np.random.default_rng(0)
    keys = generator.integers(2000, size=40_000)
    values = keys % 7 if numeric_input == "few-values" else generator.random(2000)[keys]
    labels = generator.random(len(keys)) < 0.002
    path = write_file("a.parquet", {"key": keys, "value": values, "label": labels})
    encoding = replace(
        ENCODING,
        numeric_features=() if numeric_input == "none" else ENCODING.numeric_features,
        categorical_features=(CategoricalFeature(name="key", bucket_count=2**24),),
    )
    shard = ShardSampler(path, encoding, len(keys), 0)
    batch = split_shard(shard, 0.05, None, encoding, 8000)[0].read_batch(0)
    assert len(np.unique(batch.categorical)) == 2000


def test_bursts_of_identical_positives_are_trained_on(tmp_path):
    burst_values = np.arange(1, 41, 2)
    write_values(tmp_path, "a.parquet", np.append(np.arange(100, 4100), burst_values.repeat(30)))
    with open_shard(tmp_path, 1000) as shard:
        source = split_shard(shard, 0.2, None)[0]
        assert read_values(source, range(10)) >= set(burst_values)


@pytest.mark.xfail(strict=True, reason="Many bursts look like oversampled positives")
def test_many_recurring_bursts_of_positives_are_trained_on(tmp_path):
    burst_values = np.arange(1, 81, 2)
    copies = burst_values.repeat(np.random.default_rng(0).integers(10, 30, len(burst_values)))
    other_values = np.append(2 * np.arange(100, 3100), 2 * np.arange(100, 400) + 1)
    write_values(tmp_path, "a.parquet", np.append(other_values, copies))
    with open_shard(tmp_path, 1000) as shard:
        source = split_shard(shard, 0.2, None)[0]
        assert read_values(source, range(10)) >= set(burst_values)


@pytest.mark.xfail(strict=True, reason="Rows with equal continuous values look like duplicates")
def test_recurring_rows_with_a_continuous_value_are_trained_on(tmp_path):
    write_values(tmp_path, "a.parquet", np.random.default_rng(0).integers(750, size=10_000))
    with open_shard(tmp_path, 1000) as shard:
        assert len(read_values(split_shard(shard, 0.05, None)[0], range(10))) == 750


def test_partly_oversampled_positives_are_not_both_trained_on_and_validated(tmp_path):
    repeated_values = np.arange(1, 81, 2).repeat(20)
    write_values(tmp_path, "a.parquet", np.append(np.arange(100, 4100), repeated_values))
    with open_shard(tmp_path, 1000) as shard:
        source, validation_rows = split_shard(shard, 0.2, None)
        assert not read_values(source, range(10)) & set(validation_rows.numeric[:, 0].tolist())


@pytest.mark.parametrize("row_count", [1000, 8000])
@pytest.mark.parametrize("oversampled_fraction", [0.1, 0.4])
def test_partly_oversampled_positives_have_equal_weights_and_keep_their_share(
    tmp_path, row_count, oversampled_fraction
):
    positives, negatives = 2 * np.arange(row_count // 10) + 1, 2 * np.arange(row_count)
    copies = positives[: int(oversampled_fraction * len(positives))].repeat(19)
    write_values(tmp_path, "a.parquet", values := np.concatenate([positives, negatives, copies]))
    with open_shard(tmp_path, 1000) as shard:
        source, validation = split_shard(shard, 0.3, None)
        assert read_values(source, range(20)) == set(values) - set(list_values(validation))
    copy_counts = np.unique(validation.numeric[validation.labels == 1], return_counts=True)[1]
    assert np.ptp(copy_counts) <= 1
    assert validation.labels.mean() == pytest.approx((values % 2).mean(), abs=0.08)


def split_key_shard(write_file, keys, labels, sample_row_count=2**16):
    """Return the sets of key combinations in training and in validation."""
    columns = {f"key{index}": column for index, column in enumerate(keys.T)}
    features = tuple(CategoricalFeature(name=name, bucket_count=2**24) for name in columns)
    encoding = replace(ENCODING, numeric_features=(), categorical_features=features)
    path = write_file("a.parquet", columns | {"label": labels})
    shard = ShardSampler(path, encoding, len(keys), 0)
    source, validation = split_shard(shard, 0.1, None, None, sample_row_count)
    return [set(map(tuple, rows.categorical)) for rows in (source.read_batch(0), validation)]


@pytest.mark.parametrize("copy_counts", [(2, 2), (1, 20)], ids=["all-rows", "oversampled"])
def test_duplicates_that_only_keys_distinguish_are_withheld(write_file, copy_counts):
    combinations = np.random.default_rng(0).choice(200 * 50 * 30, 2000, replace=False)
    keys = np.transpose(np.unravel_index(combinations, (200, 50, 30)))
    rows = np.arange(2000).repeat(copy_counts * 1000)
    training, validation = split_key_shard(write_file, keys[rows], rows % 2)
    assert len(validation) == pytest.approx(200, rel=0.2)
    assert len(training & validation) <= 0.01 * len(validation)


@pytest.mark.parametrize("export_count", [1, 2])
@pytest.mark.parametrize("seed", range(3))
def test_recurring_key_pairs_are_trained_on(write_file, seed, export_count):
    generator = np.random.default_rng(seed)
    pairs = np.transpose(np.divmod(generator.choice(100 * 200, 750, replace=False), 200))
    rows = generator.integers(len(pairs), size=10_000).repeat(export_count)
    training, validation = split_key_shard(write_file, pairs[rows], rows % 10 == 0)
    assert len(training) == len(np.unique(rows))
    assert validation and validation <= training


def test_key_pairs_that_recur_monthly_are_trained_on(write_file):
    combinations = np.random.default_rng(0).choice(100 * 200, 1500, replace=False)
    pairs, rows = np.transpose(np.divmod(combinations, 200)), np.arange(1500).repeat(12)
    training, _ = split_key_shard(write_file, pairs[rows], rows % 10 == 0)
    assert len(training) == 1500


def test_key_pairs_that_recur_outside_the_sample_are_trained_on(write_file):
    generator = np.random.default_rng(0)
    pairs = np.transpose(np.divmod(generator.choice(300 * 300, 5000, replace=False), 300))
    rows = generator.integers(len(pairs), size=60_000)
    training, _ = split_key_shard(write_file, pairs[rows], rows % 10 == 0, 3000)
    assert len(training) == len(np.unique(rows))


def test_cells_of_a_full_grid_of_keys_are_trained_on(write_file):
    keys = np.transpose(np.divmod(np.arange(25 * 25).repeat(30), 25))
    labels = np.random.default_rng(0).random(len(keys)) < 0.01
    training, _ = split_key_shard(write_file, keys, labels)
    assert len(training) == 25 * 25


def test_duplicates_of_rows_with_two_keys_are_withheld(write_file):
    generator = np.random.default_rng(0)
    keys, labels = generator.integers((200, 50), size=(3000, 2)), generator.random(3000) < 0.2
    training, validation = split_key_shard(write_file, keys.repeat(2, axis=0), labels.repeat(2))
    # 74% of the independent rows have a combination of keys that no other one has.
    assert len(validation - training) > 0.6 * len(validation)


def test_positives_that_are_oversampled_with_replacement_are_withheld(write_file):
    generator = np.random.default_rng(0)
    combinations = generator.choice(200 * 50 * 30, 2000, replace=False)
    keys = np.transpose(np.unravel_index(combinations, (200, 50, 30)))
    rows = np.append(np.arange(2000), generator.integers(300, size=1400))
    training, validation = split_key_shard(write_file, keys[rows], rows < 300)
    assert validation and validation.isdisjoint(training)


@pytest.mark.xfail(strict=True, reason="Random copy counts look like independent draws")
def test_key_rows_with_random_numbers_of_duplicates_are_withheld(write_file):
    generator = np.random.default_rng(0)
    keys = generator.integers((200, 50, 30, 20), size=(2000, 4))
    rows = np.arange(2000).repeat(1 + generator.poisson(1.5, 2000))
    training, validation = split_key_shard(write_file, keys[rows], rows % 10 == 0)
    assert validation.isdisjoint(training)


def test_keys_that_determine_the_other_columns_are_trained_on(write_file):
    keys = np.arange(2000).repeat(10)
    training, _ = split_key_shard(write_file, np.c_[keys, keys + 1, keys % 50], keys % 2)
    assert len(training) == 2000


def test_adjacent_duplicates_in_a_shard_of_one_batch_are_validated(tmp_path):
    write_values(tmp_path, "a.parquet", np.arange(200).repeat(2))
    with open_shard(tmp_path, 512) as shard:
        source, validation = split_shard(shard, 0.1, None)
        assert read_values(source, range(2)).isdisjoint(list_values(validation))
    assert len(validation.labels) == 40


def test_validation_has_its_fraction_of_the_positives(tmp_path):
    positive_counts = []
    for start in range(0, 80, 2):
        values = start + np.append(2 * np.arange(950), 2 * np.arange(50) + 1)
        write_values(tmp_path, "a.parquet", values)
        shard = ShardSampler(tmp_path / "shard" / "a.parquet", ENCODING, 100, start)
        positive_counts.append(split_shard(shard, 0.05, None)[1].labels.sum())
    assert set(positive_counts) == {2, 3}
    assert np.mean(positive_counts) == pytest.approx(2.5, abs=0.25)
