"""`train` refuses replaced rows also in a directory whose files it cannot compare whole."""

import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import gradmesh
from gradmesh.client import run_directory
from gradmesh.errors import InputError
from tests.data.splits import write_rows
from tests.launcher.test_changed_runs import list_shards

ROWS = np.arange(3000)


@pytest.fixture(params=["csv", "parquet"])
def write_day(workspace, request):
    """The run has started on two files, of which the second lacks most labels."""

    def write_file(name, rows, **columns):
        write_rows(Path(), f"{name}.{request.param}", rows, **columns)

    write_file("a", ROWS)
    write_file("b", ROWS + 3000, label=pa.array(ROWS % 2, mask=ROWS > 100))
    keys = 'shards = "shard"\ntime_column = "time"\nlabel_delay = "3d"'
    workspace.write_file("job.toml", f"[data]\n{keys}")
    list_shards()
    return write_file


@pytest.mark.parametrize(
    "columns", [{"amount": -ROWS}, {"label": 1 - ROWS % 2}], ids=["amount", "label"]
)
def test_a_run_with_a_time_column_does_not_resume_on_edited_files(write_day, columns):
    list_shards()
    write_day("a", ROWS, **columns)
    with pytest.raises(InputError, match=r"differs .* most rows of shard/a\.\w+ changed"):
        list_shards()
    gradmesh.update_member("run", 0, data_path="shard")
    assert list_shards() == {0: "shard"}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it may be a correction")
def test_a_run_with_a_time_column_does_not_resume_on_a_partly_edited_file(write_day):
    write_day("a", ROWS, amount=np.where(ROWS < 500, -1, ROWS % 997 / 100))
    with pytest.raises(InputError, match="differs"):
        list_shards()


def test_a_run_with_a_time_column_resumes_after_the_changes_of_a_log(write_day):
    changes = [
        lambda: write_day("b", ROWS + 3000, label=1 - ROWS % 2),
        lambda: write_day("b", np.arange(3000, 7000)),
        lambda: write_day("a", ROWS[::-1], label=(ROWS[::-1] % 2) | (ROWS % 10 == 0)),
        lambda: (write_day("a", ROWS[ROWS % 7 == 0]), write_day("c", ROWS[ROWS % 7 > 0])),
        lambda: (next(Path("shard").glob("c.*")).unlink(), write_day("a", ROWS[2800:])),
        lambda: next(Path("shard").glob("a.*")).unlink(),
    ]
    for change_files in changes:
        change_files()
        assert list_shards() == {0: "shard"}


def test_a_run_resumes_after_an_edit_before_its_window(write_day):
    gradmesh.change_settings("run", {"data.window": "5d"})
    write_day("a", ROWS, amount=-ROWS)
    with pytest.raises(InputError, match="most rows"):
        list_shards()
    write_day("b", np.arange(3000, 12_000))
    assert list_shards() == {0: "shard"}


@pytest.mark.parametrize("change", ["label", "size", "removal"])
def test_a_run_with_a_large_directory_does_not_resume_on_edited_files(
    workspace, monkeypatch, change
):
    monkeypatch.setattr(run_directory, "_MAX_COMPARED_BYTES", 1000)
    for name, rows in (("a.csv", ROWS), ("b.csv", ROWS + 3000)):
        write_rows(Path(), name, rows)
    workspace.write_file("job.toml", 'data.shards = "shard"')
    list_shards()
    write_rows(Path(), "c.csv", ROWS + 6000)
    for name in ("copy", "shard"):
        shutil.copytree(old_name := list_shards()[0], name, copy_function=shutil.copyfile)
        shutil.rmtree(old_name)
        workspace.write_file("job.toml", f'data.shards = "{name}"')
    assert list_shards() == {0: "shard"}

    write_rows(Path(), "a.csv", ROWS, label=(ROWS % 2) | (ROWS == 1500))
    if change == "size":
        write_rows(Path(), "a.csv", ROWS[1:])
    if change == "removal":
        Path("shard/a.csv").unlink()

    with pytest.raises(InputError, match=r"differs .*shard/a\.csv"):
        list_shards()
