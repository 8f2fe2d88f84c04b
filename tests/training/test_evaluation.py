import json
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from sklearn import metrics as reference
from typer.testing import CliRunner

from gradmesh.cli.main import app
from gradmesh.errors import InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.evaluation import MAX_GROUP_COUNT, evaluate_files, merge_histogram_files
from gradmesh.training.model_file import save_model
from tests.training.problems import create_encoding

GENERATOR = np.random.default_rng(0)
SITES = GENERATOR.choice(["east", "north", "west"], 90_000, p=[0.7, 0.1, 0.2])
VALUES = (GENERATOR.standard_normal(len(SITES)) + 3 * (SITES == "west")).astype(np.float32)
SCORES = 1 / (1 + np.exp(4 - VALUES.astype(np.float64)))
LABELS = GENERATOR.random(len(SITES)) < SCORES * np.where(SITES == "north", 3, 1)
TABLE = pa.table({"x0": VALUES, "Site": SITES, "label": LABELS})


@pytest.fixture
def model_path(tmp_path):
    return write_model(tmp_path / "model.safetensors")


def write_model(path, bias=-4.0):
    save_model(path, np.array([1.0, bias]), ModelConfig(), create_encoding(1, 0))
    return path


def write_table(path, table):
    (pyarrow.csv.write_csv if path.suffix == ".csv" else pq.write_table)(table, path)
    return path


def assert_matches_scikit_learn(evaluation, names):
    selections = [np.full(len(SITES), True), *(site == SITES for site in np.unique(SITES))]
    assert list(evaluation.groups) == names
    for metrics, rows in zip([evaluation, *evaluation.groups.values()], selections, strict=True):
        labels, scores = LABELS[rows], SCORES[rows]
        assert metrics.row_count == sum(b.row_count for b in metrics.calibration) == rows.sum()
        assert metrics.log_loss == pytest.approx(reference.log_loss(labels, scores))
        assert metrics.brier_score == pytest.approx(reference.brier_score_loss(labels, scores))
        assert metrics.roc_auc == pytest.approx(reference.roc_auc_score(labels, scores), abs=1e-4)
        expected = reference.average_precision_score(labels, scores)
        assert metrics.average_precision == pytest.approx(expected, abs=1e-3)
    east, north, _ = evaluation.groups.values()
    assert north.calibration_error > 10 * east.calibration_error
    assert evaluation.roc_auc > max(group.roc_auc for group in evaluation.groups.values())


def test_evaluation_by_a_column(tmp_path, model_path):
    paths = [write_table(tmp_path / "a.parquet", TABLE[:80_000])]
    paths.append(write_table(tmp_path / "b.csv", TABLE[80_000:]))
    evaluation = evaluate_files(model_path, paths, "SITE")
    assert_matches_scikit_learn(evaluation, ["east", "north", "west"])


def test_evaluation_by_file_and_by_merged_histograms(tmp_path, model_path):
    paths = [
        write_table(tmp_path / f"{site}.parquet", TABLE.filter(site == SITES))
        for site in np.unique(SITES)
    ]
    assert_matches_scikit_learn(evaluate_files(model_path, paths), list(map(str, paths)))
    histogram_paths = [path.with_suffix(".json") for path in paths]
    for path, histogram_path in zip(paths, histogram_paths, strict=True):
        assert evaluate_files(model_path, [path], None, histogram_path).groups == {}
        path.unlink()
    merged = merge_histogram_files(histogram_paths)
    assert_matches_scikit_learn(merged, list(map(str, histogram_paths)))


def test_the_commands_merge_groups_across_sites(tmp_path, model_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, table in (("a", TABLE[:500]), ("b", TABLE[500:2000])):
        write_table(tmp_path / f"{name}.csv", table)
        command = f"evaluate {model_path.name} {name}.csv --by site --histogram {name}.json"
        lines = CliRunner().invoke(app, f"{command} --min-bin-rows 1").stdout.splitlines()
        assert [line.split()[0] for line in lines[-4:]] == ["group", "east", "north", "west"]
    merged = CliRunner().invoke(app, "merge-histograms a.json b.json --json").stdout
    direct = CliRunner().invoke(app, f"evaluate {model_path.name} a.csv b.csv --by site --json")
    assert json.loads(merged)["row_count"] == 2000
    assert json.loads(merged)["groups"] == json.loads(direct.stdout)["groups"]


def test_group_names_are_compared_like_categorical_keys(tmp_path, model_path):
    table = pa.table({"x0": VALUES[:5], "label": LABELS[:5], "site": ["7", "7.0", "A", " a", None]})
    groups = evaluate_files(model_path, [write_table(tmp_path / "a.csv", table)], "site").groups
    assert {name: g.row_count for name, g in groups.items()} == {"(missing)": 1, "7": 2, "a": 2}


@pytest.mark.parametrize(
    ("column", "message"), [("x0", f"more than {MAX_GROUP_COUNT}"), ("city", "no column named")]
)
def test_an_unusable_group_column_is_refused(tmp_path, model_path, column, message):
    with pytest.raises(InputError, match=message):
        evaluate_files(model_path, [write_table(tmp_path / "a.csv", TABLE[:300])], column)


def test_rows_are_never_counted_twice_or_overwritten(tmp_path, model_path):
    (tmp_path / "data").mkdir()
    path = write_table(tmp_path / "data/a.csv", TABLE[:10])
    with pytest.raises(InputError, match="repeats a file"):
        evaluate_files(model_path, [path.parent, path])
    with pytest.raises(InputError, match="would change the input"):
        evaluate_files(model_path, [path], None, path)


def test_histograms_that_do_not_belong_together_are_refused(tmp_path, model_path):
    paths = [write_table(tmp_path / "a.csv", TABLE[:100])]
    evaluate_files(model_path, paths, None, first := tmp_path / "first.json")
    evaluate_files(model_path, paths, "site", tmp_path / "grouped.json")
    evaluate_files(write_model(tmp_path / "other", -3.0), paths, None, tmp_path / "other.json")
    shutil.copy(first, tmp_path / "copy.json")
    content = json.loads(first.read_text())
    content["groups"][str(paths[0])]["bins"].popitem()
    (tmp_path / "damaged.json").write_text(json.dumps(content))
    for name, message in {
        "grouped.json": "same option",
        "other.json": "copy one model file",
        "copy.json": "is a copy",
        "damaged.json": "row count",
        "a.csv": "cannot read the histogram",
    }.items():
        with pytest.raises(InputError, match=message):
            merge_histogram_files([first, tmp_path / name])


@pytest.mark.parametrize("row_count", [10, 25, 60, 3000])
def test_no_bin_or_group_of_a_histogram_file_has_few_rows(tmp_path, model_path, row_count):
    paths, output = [write_table(tmp_path / "a.csv", TABLE[:row_count])], tmp_path / "a.json"
    direct = evaluate_files(model_path, paths, "site", output)
    for group in json.loads(output.read_text())["groups"].values():
        counts = [sum(group["bins"][index]) for index in sorted(group["bins"], key=int)]
        calibration_counts = [count for count, _, _ in group["calibration"] if count]
        assert min(counts) >= 10
        assert set(np.cumsum(calibration_counts)) <= set(np.cumsum(counts))
    merged = merge_histogram_files([output])
    for name in ("row_count", "log_loss", "brier_score", "positive_rate", "predicted_rate"):
        assert getattr(merged, name) == pytest.approx(getattr(direct, name))


def test_a_histogram_of_a_few_rows_is_refused(tmp_path, model_path):
    paths, output = [write_table(tmp_path / "a.csv", TABLE[:9])], tmp_path / "a.json"
    with pytest.raises(InputError, match="9 rows would show their labels"):
        evaluate_files(model_path, paths, None, output)
    assert not output.exists()


@pytest.mark.parametrize(("row_count", "max_width"), [(600, 0.9), (6000, 0.15), (60_000, 0.02)])
def test_merged_pools_report_ranges_that_contain_the_exact_metrics(
    tmp_path, model_path, row_count, max_width
):
    paths = [tmp_path / f"{index}.parquet" for index in range(6)]
    histogram_paths = [path.with_suffix(".json") for path in paths]
    for index, path in enumerate(paths):
        write_table(path, TABLE.take(np.arange(index, row_count, 6)))
        evaluate_files(model_path, [path], None, histogram_paths[index])
    exact, merged = evaluate_files(model_path, paths), merge_histogram_files(histogram_paths)
    assert not exact.ranges and len(merged.ranges) == 5
    pairs = zip([exact, *exact.groups.values()], [merged, *merged.groups.values()], strict=True)
    for expected, actual in pairs:
        for name, (low, high) in actual.ranges.items():
            assert low <= getattr(expected, name) <= high, name
            estimate = getattr(actual, name)
            assert estimate is None or estimate == pytest.approx(getattr(expected, name), rel=0.05)
    low, high = merged.ranges["average_precision"]
    assert high - low < max_width
    output = CliRunner().invoke(app, ["merge-histograms", *map(str, histogram_paths)]).stdout
    assert f"{low:.5f} to {high:.5f}" in output
