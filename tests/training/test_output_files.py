"""An output is what its name says, and replacing it changes only its content."""

import bz2
import gzip
import os
import stat
import struct
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from gradmesh.cli.main import app
from gradmesh.errors import InputError
from gradmesh.storage.files import write_atomically
from gradmesh.training.config import ModelConfig
from gradmesh.training.model_file import save_model
from gradmesh.training.output_file import open_output_file
from gradmesh.training.scoring import predict_file
from tests.training.problems import create_encoding

ACL_ATTRIBUTE = "system.posix_acl_access"
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root may change an owner")


@pytest.fixture
def old_path(tmp_path):
    (path := tmp_path / "scores.csv").write_text("old")
    return path


@pytest.fixture
def predict_tables(tmp_path):
    """Score a directory of the given tables with a model whose logit is the column x0."""
    model_path = tmp_path / "model.safetensors"
    encoding = create_encoding(numeric_count=1, categorical_count=0)
    save_model(model_path, np.array([1.0, 0.0]), ModelConfig(), encoding)
    (tmp_path / "data").mkdir()

    def predict_to(output_name, tables, copied_columns=()):
        for name, columns in tables.items():
            (path := tmp_path / "data" / name).parent.mkdir(exist_ok=True)
            pq.write_table(pa.table(columns), path)
        predict_file(model_path, tmp_path / "data", tmp_path / output_name, None, copied_columns)
        return tmp_path / output_name

    return predict_to


def replace_output(path):
    with open_output_file(path) as stream:
        stream.write(b"new")
        temporary_mode = os.fstat(stream.fileno()).st_mode
    assert (path.read_text(), path.stat().st_mode) == ("new", temporary_mode)
    return stat.S_IMODE(temporary_mode)


@pytest.mark.parametrize("mode", [0o600, 0o640, 0o666])
def test_replacement_keeps_the_mode(old_path, mode):
    old_path.chmod(mode)
    assert replace_output(old_path) == mode


def test_private_file_does_not_inherit_a_wider_mode(old_path):
    old_path.chmod(0o644)
    write_atomically(old_path, b"key", 0o600)
    assert stat.S_IMODE(old_path.stat().st_mode) == 0o600


@requires_root
def test_replacement_keeps_the_owner_and_the_group(old_path):
    os.chown(old_path, 1234, 5678)
    replace_output(old_path)
    assert (old_path.stat().st_uid, old_path.stat().st_gid) == (1234, 5678)


@requires_root
@pytest.mark.parametrize(("mode", "expected"), [(0o660, 0o600), (0o664, 0o644)])
def test_another_group_gains_no_permission(old_path, monkeypatch, mode, expected):
    def refuse_change(*_):
        raise PermissionError

    os.chown(old_path, -1, 5678)
    old_path.chmod(mode)
    monkeypatch.setattr(os, "fchown", refuse_change)
    assert replace_output(old_path) == expected


def test_replacement_keeps_the_acl(old_path):
    # user::rw- user:1234:r-- group::--- mask::r-- other::---
    entries = [(1, 6, -1), (2, 4, 1234), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(old_path, ACL_ATTRIBUTE, acl)
    except OSError:
        pytest.skip("the file system has no ACLs")
    replace_output(old_path)
    assert os.getxattr(old_path, ACL_ATTRIBUTE) == acl


@pytest.mark.parametrize("target_name", ["scores.csv", "absent.csv"])
def test_symbolic_link_is_followed(old_path, target_name):
    (link := old_path.with_name("latest.csv")).symlink_to(target_name)
    replace_output(link)
    assert link.is_symlink() and old_path.with_name(target_name).read_text() == "new"


def test_write_protected_output_is_kept(old_path, monkeypatch):
    # Root may write any file.
    monkeypatch.setattr(os, "access", lambda *_: False)
    with pytest.raises(InputError, match="not writable"):
        replace_output(old_path)
    assert old_path.read_text() == "old"


def test_uncompressed_output_cannot_have_a_compression_suffix(tmp_path):
    with pytest.raises(InputError, match=r"Remove the suffix \.gz"):
        replace_output(tmp_path / "model.onnx.gz")


@pytest.mark.parametrize(
    ("name", "read_bytes", "delimiter"),
    [
        ("scores.CSV.GZ", lambda path: gzip.decompress(path.read_bytes()), ","),
        ("scores.tsv.bz2", lambda path: bz2.decompress(path.read_bytes()), "\t"),
        ("scores.csv.zst", lambda path: pa.input_stream(path).read(), ","),
        ("scores.csv.lz4", lambda path: pa.input_stream(path).read(), ","),
    ],
)
def test_suffixes_select_the_format(predict_tables, name, read_bytes, delimiter):
    path = predict_tables(name, {"a.parquet": {"id": [7], "x0": [0.0]}}, ["id"])
    assert read_bytes(path).decode() == '"id","score"\n"7",0.5\n'.replace(",", delimiter)


@pytest.mark.parametrize("name", ["a.json", "a.xlsx", "a.csv.xz", "a.csv.zip", "a.parquet.gz"])
def test_unsupported_suffix_is_refused(predict_tables, name):
    with pytest.raises(InputError, match="no supported format"):
        predict_tables(name, {})


def test_scores_of_a_directory_are_in_the_order_of_pyarrow(predict_tables, tmp_path):
    names = ["part.2.parquet", "part.10.parquet", "Z.parquet", "a/b.parquet", "a-b/a.parquet"]
    names += ["a.parquet", "é.parquet", "a/B.parquet", "a0/a.parquet"]
    path = predict_tables(
        "scores.parquet", {name: {"x0": [index / 4]} for index, name in enumerate(names)}
    )
    logits = pq.read_table(tmp_path / "data")["x0"].to_numpy()
    np.testing.assert_allclose(pq.read_table(path)["score"], 1 / (1 + np.exp(-logits)), rtol=1e-6)


@pytest.mark.parametrize(
    "values",
    [
        pa.array([None, 2**63 + 1], pa.uint64()),
        pa.array([None, " 007 "]),
        pa.array(["A", "a"]).dictionary_encode(),
        pa.array([Decimal("1.50"), None]),
        pa.array([b"\xff" * 16, None], pa.uuid()),
        pa.array([1, 2], pa.timestamp("ms", "Asia/Tokyo")),
    ],
    ids=lambda values: str(values.type),
)
def test_copied_column_is_unchanged(predict_tables, values):
    tables = {f"day={i}/a.parquet": {"ID": values[i : i + 1], "x0": [0.0]} for i in range(2)}
    output = pq.read_table(predict_tables("scores.parquet", tables, ["ID", "day", "x0"]))
    expected = {"ID": values.to_pylist(), "day": ["0", "1"], "x0": [0, 0], "score": [0.5, 0.5]}
    assert output.to_pydict() == expected


def test_copied_column_of_mixed_types_is_converted_only_without_loss(predict_tables):
    tables = {"a.parquet": {"id": [1], "x0": [0.0]}, "b.parquet": {"id": ["7"], "x0": [0.0]}}
    assert pq.read_table(predict_tables("a.parquet", tables, "id"))["id"].to_pylist() == [1, 7]
    tables["b.parquet"]["id"] = ["007"]
    with pytest.raises(InputError, match=r"b\.parquet: column 'id'.*cannot be copied unchanged"):
        predict_tables("a.parquet", tables, ["id"])
    assert '"007",0.5' in predict_tables("a.csv", tables, ["id"]).read_text()


@pytest.mark.parametrize(
    ("names", "message"),
    [(["absent"], "no column named 'absent'"), (["Score"], "'score'"), (["x0", "X0"], "once")],
)
def test_invalid_copied_columns_are_refused(predict_tables, names, message):
    with pytest.raises(InputError, match=message):
        predict_tables("scores.csv", {"a.parquet": {"score": [1], "x0": [0.0]}}, names)


def test_command_copies_each_named_column(predict_tables, tmp_path, monkeypatch):
    predict_tables("scores.csv", {"a.parquet": {"id": [7], "site": ["west"], "x0": [0.0]}})
    monkeypatch.chdir(tmp_path)
    command = "predict model.safetensors data --output scores.csv --copy site --copy id"
    assert CliRunner().invoke(app, command).exit_code == 0
    assert arrow_csv.read_csv("scores.csv").to_pylist() == [{"site": "west", "id": 7, "score": 0.5}]
