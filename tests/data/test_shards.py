import os
import shutil
import subprocess
import sys

import msgspec
import pytest

from gradmesh.data.config import DataConfig
from gradmesh.data.shards import find_shards, list_files
from gradmesh.errors import InputError
from gradmesh.provisioning.preflight import check_job


def test_shards_are_in_natural_order_without_metadata_files(tmp_path, write_file):
    for name in ("shard-10.csv", "shard-2.csv", "shard-3/a.csv", "_SUCCESS", ".DS_Store"):
        write_file(f"[base]/shards/{name}", "")
    shards = find_shards(DataConfig(shards="shards/*"), tmp_path / "[base]")
    assert [path.name for path in shards] == ["shard-2.csv", "shard-3", "shard-10.csv"]


def test_list_of_patterns_keeps_its_order(tmp_path, write_file):
    expected = [write_file("west.csv", ""), write_file("east[1].csv", "")]
    assert find_shards(DataConfig(shards=("w*", "east[1].csv")), tmp_path) == expected


def test_directory_is_listed_recursively(tmp_path, write_file):
    expected = [write_file("day=2/part.csv", ""), write_file("day=10/part.csv", "")]
    write_file("_temporary/part.csv", "")
    assert list_files(tmp_path) == expected


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"shards": "absent/*"}, "matches no file"),
        ({"shards": ()}, "is empty"),
        ({"shards": "a/*", "holdout": "a/1.csv"}, "more than once"),
        ({"shards": "a", "holdout": "a/1.csv"}, "more than once"),
        ({"shards": ("a/*", "a/1.csv")}, "more than once"),
    ],
)
def test_invalid_selection_is_rejected(tmp_path, write_file, options, message):
    write_file("a/1.csv", "")
    with pytest.raises(InputError, match=message):
        find_shards(DataConfig(**options), tmp_path)


def test_column_cannot_have_two_roles():
    with pytest.raises(msgspec.ValidationError, match=r"data\.label and data\.categorical"):
        msgspec.convert({"shards": "*", "categorical": ["Label"]}, DataConfig)


def test_config_and_encoding_import_no_array_library():
    script = (
        "import sys, gradmesh.data.shards, gradmesh.data.encoding;"
        "print({'numpy', 'pyarrow'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "set()"


@pytest.mark.parametrize("copy_file", [shutil.copy, os.link])
def test_holdout_that_is_a_copy_of_a_shard_file_is_refused(write_file, tmp_path, copy_file):
    for index in range(9):
        write_file(f"shard/{index}.csv", {"x": [index + 0.5, 0.25], "label": [0, 1]})
    for name in ("shard", "holdout"):
        write_file(f"{name}/empty.csv", "x,label\n")
    write_file("holdout/a.csv", {"x": [7.25, 0.5], "label": [0, 1]})
    job_path = write_file("job.toml", '[data]\nshards = "shard"\nholdout = "holdout"')
    check_job(job_path)
    copy_file(tmp_path / "shard/1.csv", tmp_path / "holdout/b.csv")
    with pytest.raises(InputError, match=r"b\.csv is a copy of rows of the shard"):
        check_job(job_path)
