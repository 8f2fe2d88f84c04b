import gzip
import shutil
from contextlib import nullcontext
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow.csv import write_csv

from gradmesh.client.members import add_member
from gradmesh.client.run_directory import RunDirectory
from gradmesh.errors import InputError
from gradmesh.launcher.run_setup import open_run
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.provision import provision_job


@pytest.mark.parametrize("has_row_digests", [True, False])
def test_copy_of_a_members_shard_in_another_format_is_refused(
    workspace, monkeypatch, has_row_digests
):
    if not has_row_digests:
        monkeypatch.setattr("gradmesh.provisioning.preflight.compute_row_digest", lambda _: "")
    run = RunDirectory(workspace.path / "run")
    with open_run(workspace.create_weight_job([20] * 3), run):
        pass
    path = workspace.path / "copy.csv.gz"
    path.write_bytes(gzip.compress(run.find_shard(1).read_bytes()))
    with pytest.raises(InputError, match="same rows as the shard of worker 1"):
        add_member(run.path, data_path=path)


@pytest.mark.parametrize("key", ["1.2", "1.10"])
def test_job_of_an_earlier_release_with_merged_keys_accepts_a_member(tmp_path, monkeypatch, key):
    for offset, (name, other_key) in enumerate([("shard.csv", "1.10"), ("new.csv", key)]):
        rows = (f"{['1.1', other_key][i % 2]},{offset + i / 7},{i % 3 % 2}\n" for i in range(40))
        (tmp_path / name).write_text("version,x,label\n" + "".join(rows))
    job_path, run = tmp_path / "job.toml", RunDirectory(tmp_path / "run")
    job_path.write_text('[data]\nshards = "shard.csv"\ncategorical = ["version"]')
    with monkeypatch.context() as patch:
        patch.setattr("gradmesh.provisioning.preflight.compute_row_digest", lambda _: "")
        patch.setattr("gradmesh.data.key_spellings.SpellingChecker.add_keys", lambda *_: None)
        with open_run(job_path, run):
            pass
    assert add_member(run.path, data_path=tmp_path / "new.csv")[0] == 1


@pytest.mark.parametrize("has_statistics", [False, True])
def test_an_added_shard_may_have_the_keys_of_an_earlier_release(
    workspace, monkeypatch, has_statistics
):
    workspace.write_file(
        "shard.csv", "size,unused,tax_code,label\n" + "small,,1.5,0\nlarge,,2.5,1\n" * 5
    )
    workspace.write_file(
        "new.csv", "size,unused,tax_code,label\n" + "12kg,31JAN2024,1.100,0\n5kg,,2.500,1\n" * 5
    )
    site = f'[[sites]]\nname = "a"\nworkers = 1\naddresses = {workspace.reserve_addresses(1)}'
    job_path = workspace.write_file("job.toml", f'[data]\nshards = "shard.csv"\n{site}')
    kits, options = workspace.path / "kits", {"data_path": workspace.path / "new.csv"}
    with monkeypatch.context() as patch:
        patch.setattr("gradmesh.provisioning.preflight.compute_row_digest", lambda _: "")
        provision_job(job_path, kits)
    if has_statistics:
        workspace.write_file(
            "site.toml",
            '[data]\nshards = "new.csv"\ncategorical = ["size"]\n'
            'ignore = ["unused"]\nnumeric = ["tax_code"]',
        )
        workspace.run("statistics", "site.toml", "new.csv", "--output", "new.json")
        options = {"statistics_path": workspace.path / "new.json"}

    assert add_member(kits, **options)[0] == 1


@pytest.mark.parametrize("name", ["shards/0/new.csv", "copy"])
def test_a_part_of_a_members_directory_is_refused(workspace, name):
    job_path = workspace.create_weight_job([])
    for day in range(4):
        workspace.write_unit_shard(f"shards/0/{day}.csv", day, 5)
    with open_run(job_path, run := RunDirectory(workspace.path / "run")):
        workspace.write_unit_shard("shards/0/new.csv", 4, 5)
    shutil.copytree("shards/0", "copy", ignore=shutil.ignore_patterns("0.csv"))

    with pytest.raises(InputError, match="the shard of worker 0"):
        add_member(run.path, data_path=workspace.path / name)


@pytest.mark.parametrize(
    ("rows", "is_refused"),
    [(range(5000, 7000), True), (range(2000, 30_000), True), (range(9000, 12_000), False)],
    ids=["part", "superset", "third"],
)
def test_a_shard_that_has_mostly_rows_of_another_is_refused(workspace, rows, is_refused):
    values = np.random.default_rng(0).normal(size=(2, 30_000))
    table = pa.table({"x": values[0], "y": values[1], "label": values[0] > values[1]})
    pq.write_table(table[:10_000], "shard-0.parquet")
    job_path = workspace.write_file("job.toml", '[data]\nshards = "shard-*"')
    with open_run(job_path, run := RunDirectory(workspace.path / "run")):
        write_csv(table.take(np.array(rows[::-1])), path := workspace.path / "shard-1.csv")

    for run_command in (
        partial(check_job, job_path),
        partial(add_member, run.path, data_path=path),
    ):
        with pytest.raises(InputError, match="most rows") if is_refused else nullcontext():
            run_command()


@pytest.mark.parametrize("own_count", [0, 9000])
def test_a_common_first_file_counts_only_as_its_part_of_a_shard(workspace, monkeypatch, own_count):
    monkeypatch.setattr("gradmesh.data.row_identity._SAMPLE_ROW_COUNT", 1300)
    values = np.random.default_rng(0).normal(size=(2, 30_000))
    table = pa.table({"x": values[0], "y": values[1], "label": values[0] > values[1]})
    for index, count in enumerate([9000, own_count]):
        (directory := workspace.path / f"shards/{index}").mkdir(parents=True)
        pq.write_table(table[:800], directory / "common.parquet")
        pq.write_table(table.slice(10_000 * (index + 1), count), directory / "own.parquet")
    job_path = workspace.write_file("job.toml", 'data.shards = "shards/*"')

    with nullcontext() if own_count else pytest.raises(InputError, match="most rows"):
        check_job(job_path)


def test_shards_whose_rows_recur_by_chance_are_accepted(workspace):
    for index in range(2):
        rows = np.flatnonzero(np.random.default_rng(index).random(8000) < 0.9)
        columns = {"x": rows % 20, "y": rows // 20 % 20, "z": rows // 400, "label": rows % 7 == 0}
        pq.write_table(pa.table(columns), f"shard-{index}.parquet")
    assert len(check_job(workspace.write_file("job.toml", 'data.shards = "shard-*"')).shards) == 2


@pytest.mark.xfail(strict=True, reason="such rows can also be separate events")
def test_a_file_with_some_rows_of_a_member_is_refused(workspace):
    with open_run(workspace.create_weight_job([4]), run := RunDirectory(workspace.path / "run")):
        workspace.write_unit_shard("part.csv", 0, 1)

    with pytest.raises(InputError):
        add_member(run.path, data_path=workspace.path / "part.csv")


def test_half_of_a_members_files_may_move_to_an_added_worker(workspace):
    job_path = workspace.create_weight_job([])
    paths = [workspace.path / f"shards/0/{day}.csv" for day in range(4)]
    for day, path in enumerate(paths):
        workspace.write_unit_shard(path, day, 4)
    with open_run(job_path, run := RunDirectory(workspace.path / "run")):
        (workspace.path / "added").mkdir()
    for path in paths[2:]:
        shutil.move(path, "added")

    assert add_member(run.path, data_path=workspace.path / "added")[0] == 1


def test_a_run_resumes_after_a_shard_was_split(workspace):
    test_half_of_a_members_files_may_move_to_an_added_worker(workspace)

    with open_run(workspace.path / "job.toml", run := RunDirectory(workspace.path / "run")):
        assert run.find_shard(1) == workspace.path / "added"


@pytest.mark.parametrize("name", ["run", "kits"])
def test_most_signed_files_may_move_to_an_added_worker(workspace, name):
    job_path = workspace.create_weight_job([])
    for day in range(4):
        workspace.write_unit_shard(f"shards/0/{day}.csv", day, 4)
    with open_run(job_path, RunDirectory(workspace.path / "run")):
        shutil.copytree("run/kits", "kits")
    (workspace.path / "added").mkdir()
    for day in range(3):
        shutil.move(f"shards/0/{day}.csv", "added")

    assert add_member(workspace.path / name, data_path=workspace.path / "added")[0] == 1
