"""A worker trains only on its own shard, which may move, grow and be rewritten."""

import json
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest

from gradmesh.cli.deployment import run_check_command
from gradmesh.client.members import add_member, remove_member
from gradmesh.errors import InputError
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.provision import provision_job
from gradmesh.provisioning.shard_identity import check_own_shard, save_shard_record
from gradmesh.provisioning.statistics_file import write_statistics
from tests.workspace import wait_until

JOB_PATH, KITS_DIRECTORY = Path("job.toml"), Path("kits")


def write_days(directory, seed, days):
    """All files have the same size, and all shards the same file names."""
    Path(directory).mkdir(parents=True, exist_ok=True)
    for day in days:
        amounts = np.random.default_rng([seed, day]).integers(100, 1000, 20)
        table = pa.table({"amount": amounts, "label": np.arange(20) % 2})
        arrow_csv.write_csv(table, f"{directory}/day-{day}.csv")


def check_shard(index, path, fingerprints=None, **options):
    """Return the events of a start of worker `index`."""
    if fingerprints is None:
        fingerprints = load_kit(KITS_DIRECTORY / f"worker-{index}").get_signed_shards()
    events = []
    arguments = (Path(path), index, fingerprints, Path(f"state/{index}"))
    record = check_own_shard(*arguments, lambda event, *_: events.append(event), **options)
    save_shard_record(Path(f"state/{index}"), record)
    return events


@pytest.fixture(autouse=True)
def provision_from_statistics(workspace):
    addresses = json.dumps(workspace.reserve_addresses(3))
    JOB_PATH.write_text(
        f'[data]\nshards = "shards/*"\n[[sites]]\nname = "a"\nworkers = 3\naddresses = {addresses}'
    )
    for index in range(3):
        write_days(f"shards/{index}", index, range(8))
        write_statistics(JOB_PATH, Path(f"shards/{index}"), Path(f"statistics/{index}.json"))
    provision_job(JOB_PATH, KITS_DIRECTORY, Path("statistics"))


def test_worker_command_needs_confirmation_of_another_shard(workspace):
    arguments = ("worker", "kits/worker-1", "--data", "shards/2", "--state-directory", "state/1")
    assert "has files of worker 2" in workspace.run(*arguments, exit_code=2)
    worker = workspace.start(*arguments, "--accept-new-data")
    wait_until(lambda: '"start"' in Path("state/1/events.jsonl").read_text(), "the start event")
    worker.kill()
    worker.wait()


@pytest.mark.parametrize("has_state", [False, True])
@pytest.mark.parametrize("path", ["shards/2", "shards", "shards/2/day-0.csv"])
def test_shard_of_another_worker_is_rejected(path, has_state):
    if has_state:
        check_shard(1, "shards/1")
    with pytest.raises(InputError, match="has files of worker 2, but the kit is for worker 1"):
        check_shard(1, path)
    assert check_shard(1, "shards/1") == []


def test_shard_of_another_worker_is_rejected_at_the_same_path():
    check_shard(1, "shards/1")
    shutil.copytree("shards/2", "shards/1", dirs_exist_ok=True)
    with pytest.raises(InputError, match="has files of worker 2"):
        check_shard(1, "shards/1")


def test_rolling_window_is_recognized_after_each_move():
    for first_day in range(0, 24, 4):
        write_days(f"disk-{first_day}", 1, range(first_day, first_day + 9))
        assert check_shard(1, f"disk-{first_day}") == []


def test_single_file_is_recognized_after_a_move_and_an_append():
    check_shard(1, "shards/1/day-1.csv", fingerprints={})
    with pytest.raises(InputError, match="none of the files"):
        check_shard(1, "shards/1/day-2.csv", fingerprints={})
    Path("moved.csv").write_text(Path("shards/1/day-1.csv").read_text() + "5,1\n")
    assert check_shard(1, "moved.csv", fingerprints={}) == []


def test_shard_that_is_rewritten_in_place_gives_one_warning():
    check_shard(1, "shards/1")
    write_days("shards/1", 9, range(8))
    assert [check_shard(1, "shards/1") for _ in range(2)] == [["shard_changed"], []]


@pytest.mark.parametrize("path", ["unknown", "shards"])
def test_other_data_needs_one_confirmation(path):
    write_days("unknown", 9, range(2))
    with pytest.raises(InputError, match="--accept-new-data"):
        check_shard(1, path)
    assert check_shard(1, path, accept_new_data=True) == ["shard_changed"]
    assert check_shard(1, path) == []


def test_shards_may_have_a_file_in_common():
    shutil.copy("shards/2/day-0.csv", "shards/1/common.csv")
    assert check_shard(1, "shards/1") == []


def test_state_directory_identifies_the_shard_of_a_kit_without_fingerprints():
    assert check_shard(1, "shards/1", fingerprints={}) == []
    with pytest.raises(InputError, match="none of the files that identify the shard of worker 1"):
        check_shard(1, "shards/2", fingerprints={})


def test_damaged_record_is_replaced():
    check_shard(1, "shards/1")
    Path("state/1/shard-identity.json").write_bytes(b"\0" * 9)
    assert check_shard(1, "shards/1") == ["damaged_record"]


def test_same_rows_in_another_format_and_order_are_rejected():
    table = pa.concat_tables(map(arrow_csv.read_csv, Path("shards/0").iterdir()))
    shutil.rmtree("shards/2")
    pq.write_table(table.sort_by("amount"), "shards/2.parquet")
    with pytest.raises(InputError, match="workers 0 and 2 have the same rows"):
        check_job(JOB_PATH)


def test_check_prints_the_plan_and_every_duplicate(capsys):
    for index in (1, 2):
        shutil.copy("statistics/0.json", f"statistics/{index}.json")
    run_check_command(JOB_PATH, Path("statistics"))
    output = capsys.readouterr().out
    assert "parameters:" in output and "the job is valid" not in output
    assert all(f"refuse this job: workers 0 and {index} have" in output for index in (1, 2))


def test_statistics_that_were_sent_twice_are_rejected():
    shutil.copy("statistics/1.json", "statistics/2.json")
    with pytest.raises(InputError, match="workers 1 and 2 have the same rows"):
        check_job(JOB_PATH, Path("statistics"))


def test_added_worker_may_take_only_the_shard_of_a_removed_one():
    with pytest.raises(InputError, match="has the shard of worker 2"):
        add_member(KITS_DIRECTORY, data_path=Path("shards/2"))
    remove_member(KITS_DIRECTORY, 2)
    add_member(KITS_DIRECTORY, statistics_path=Path("statistics/2.json"))
    write_days("unknown", 9, range(2))
    with pytest.raises(InputError, match="none of the files"):
        check_shard(3, "unknown")
    assert check_shard(3, "shards/2") == []


@pytest.mark.parametrize("is_other_volume", [False, True])
def test_unknown_files_at_the_previous_path_need_the_previous_volume(monkeypatch, is_other_volume):
    monkeypatch.setattr("gradmesh.provisioning.shard_identity.read_volume_id", lambda _: volume_id)
    volume_id = 1
    check_shard(1, "shards/1")
    Path("shards/1").rename("previous")
    write_days("shards/1", 9, range(8))
    if is_other_volume:
        volume_id = 2
        with pytest.raises(InputError, match="--accept-new-data"):
            check_shard(1, "shards/1")
    assert check_shard(1, "shards/1", accept_new_data=is_other_volume) == ["shard_changed"]
