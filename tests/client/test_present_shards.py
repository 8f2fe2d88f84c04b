"""`members add` and `update` judge a shard by what the members have now."""

import json
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.client import present_shards
from gradmesh.client.cluster import Cluster, open_cluster
from gradmesh.client.member_shards import UNKNOWN_SHARD, check_shard_is_unused, scale_row_count
from gradmesh.client.members import add_member, remove_member, update_member
from gradmesh.client.present_shards import PresentShard
from gradmesh.client.steering import change_settings
from gradmesh.client.worker_reports import collect_reports
from gradmesh.data.shard_fingerprint import FileDigest, compute_shard_fingerprint
from gradmesh.data.shard_id import ShardLocation
from gradmesh.data.shards import list_data_files
from gradmesh.monitoring.quality import FileSample, WorkerReport
from gradmesh.protocol import sign_statement
from gradmesh.provisioning.kit import Kit, SignedShard, load_kit
from gradmesh.provisioning.shard_identity import has_row_digest
from gradmesh.worker.signer import CertificateSigner
from tests.launcher.test_changed_runs import list_shards
from tests.provisioning.test_deployment import create_site, start_worker, wait_for_members
from tests.provisioning.test_shard_identity import check_shard
from tests.worker.jobs import provision_weight_job
from tests.worker.test_kit_commands import read_final_weights
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN, wait_until

KITS = Path("kits")
COLUMN_COUNT = 4


def write_days(workspace, directory, column, days, row_count=20):
    """The files of `days` replace all others. Each has another size, and so another digest."""
    names = {f"{day}.csv" for day in days}
    for day in days:
        workspace.write_unit_shard(f"{directory}/{day}.csv", column, COLUMN_COUNT, row_count + day)
    for path in Path(directory).iterdir():
        if path.name not in names:
            path.unlink()


def count_rows(directory):
    return sum(len(path.read_text().splitlines()) - 1 for path in Path(directory).iterdir())


def get_share(path, index):
    membership = load_kit(Path(path)).create_membership()
    weights = {i: membership.objective_weights[i] for i in membership.members}
    return weights[index] / sum(weights.values())


def create_directory_job(workspace, tables=""):
    data = 'weighting = "rows"\nrescan_seconds = 0.1'
    workspace.create_weight_job([], ENDLESS_ROUNDS, tables, data)
    for index in range(3):
        write_days(workspace, f"shards/{index}", index, range(2), 200)


def test_remote_shards_are_recognized_and_weighted_after_all_their_files_have_changed(workspace):
    create_directory_job(workspace, create_site(workspace, 3, [1]))
    gradmesh.provision_job("job.toml", "kits")
    shutil.copytree("shards", "remote")
    shutil.rmtree("shards")
    workspace.set_step_seconds(HOLD_SECONDS)
    workers = [start_worker(workspace, index, f"remote/{index}") for index in range(3)]
    wait_for_members(workspace, [0, 1, 2])
    for index in range(3):
        write_days(workspace, f"remote/{index}", index, range(2, 8), 200 * (index + 1))

    def describe_files(index):
        fingerprint = compute_shard_fingerprint(list_data_files(Path(f"remote/{index}")))
        return count_rows(f"remote/{index}"), {item.digest for item in fingerprint}

    def has_present_reports():
        answers = (cluster := open_cluster(KITS)).query_members().answers
        reports = [r for answer in answers for r in collect_reports(cluster, [answer])]
        return len(reports) == 2 * 3 and all(
            r.files
            and (r.row_count, set(dict(r.files.digests).values())) == describe_files(r.index)
            for r in reports
        )

    wait_until(has_present_reports, "the reports of the new files")
    shutil.copytree("remote/1", "copy")
    gradmesh.write_statistics("job.toml", "copy", "copy.json")
    for arguments in ({"data_path": Path("copy")}, {"statistics_path": Path("copy.json")}):
        with pytest.raises(gradmesh.InputError, match="is the shard of worker 1"):
            add_member(KITS, **arguments)
    with pytest.raises(gradmesh.InputError, match="is the shard of worker 1"):
        gradmesh.update_member("kits", 0, data_path="copy")

    workers[1].kill()
    gradmesh.remove_member("kits", 1)
    add_member(KITS, statistics_path=Path("copy.json"))
    assert load_kit(KITS).create_membership().amendments[-1].predecessor_index == 1
    row_count = sum(count_rows(f"remote/{index}") for index in range(3))
    assert get_share(KITS, 3) == pytest.approx(count_rows("copy") / row_count, rel=0.01)
    for worker in workers:
        worker.kill()


def test_local_shards_are_recognized_and_weighted_without_a_running_worker(workspace):
    create_directory_job(workspace, create_site(workspace, 3))
    gradmesh.provision_job("job.toml", "kits")
    for index in range(3):
        write_days(workspace, f"shards/{index}", index, range(2, 12), 200)
    write_days(workspace, "new", 3, range(2, 7), 200)
    with pytest.raises(gradmesh.InputError, match="is the shard of worker 2"):
        add_member(KITS, data_path=Path("shards/2"))

    add_member(KITS, data_path=Path("new"))

    row_count = count_rows("new") + 3 * count_rows("shards/0")
    assert get_share(KITS, 3) == pytest.approx(count_rows("new") / row_count, rel=0.01)


def test_false_row_counts_do_not_change_an_added_workers_weight(workspace):
    provision_weight_job(workspace, 20, 10, data='weighting = "rows"')
    others = {index: PresentShard((), 20, None) for index in range(20)}
    others[7] = PresentShard((), 10**12, None)
    shard = replace(UNKNOWN_SHARD, row_count=400)
    assert scale_row_count(open_cluster(KITS), shard, others, None) == 40


def test_a_command_takes_a_row_count_only_with_the_signature_of_its_worker(workspace, monkeypatch):
    provision_weight_job(workspace, 20, 10, data='weighting = "rows"')

    def sign_report(signer_index, report):
        kit = load_kit(KITS / f"worker-{signer_index}")
        signer = CertificateSigner(kit.manifest.job_id, kit.credentials, kit.create_membership())
        return sign_statement(signer, report.index, report)

    def create_answer(reports):
        return SimpleNamespace(status=None, signed_reports=reports)

    answers = [
        create_answer([sign_report(0, WorkerReport(i, 9, row_count=10**12)) for i in range(1, 20)]),
        create_answer([sign_report(i, WorkerReport(i, 1, row_count=2 + i)) for i in range(2)]),
    ]
    result = SimpleNamespace(answers=answers, statuses=[answer.status for answer in answers])
    monkeypatch.setattr(Cluster, "query_members", lambda _: result)
    monkeypatch.setattr(present_shards, "query_all_workers", lambda *_: result)
    monkeypatch.setattr(present_shards, "select_view", lambda *_: answers[0].status)

    shards = present_shards.describe_present_shards(open_cluster(KITS), range(20))

    assert [shard.row_count for shard in shards.values()] == [2, 3] + [None] * 18


def test_the_successor_of_an_updated_worker_takes_over_its_debt(workspace):
    workspace.create_weight_job([2] * 3, column_count=COLUMN_COUNT)
    list_shards()
    workspace.write_unit_shard("new.csv", 3, COLUMN_COUNT)
    gradmesh.update_member("run", 2, data_path="new.csv")
    gradmesh.remove_member("run", 2)
    gradmesh.add_member("run", data_path=shutil.copy("new.csv", "copy.csv"))
    assert load_kit(Path("run/kits")).create_membership().amendments[-1].predecessor_index == 2


def test_a_running_worker_of_a_run_trains_on_its_updated_shard(workspace):
    workspace.create_weight_job([2] * 3, rounds=600, column_count=COLUMN_COUNT)
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(2)
    workspace.write_unit_shard("new.csv", 3, COLUMN_COUNT)

    workspace.run("members", "update", "run", 2, "--data", "new.csv")
    wait_until(lambda: Path("run/workers/2/events.jsonl").read_text().count('"start"') == 2)
    workspace.wait_for_round(1 + max(worker.round for worker in workspace.get_workers()))
    workspace.set_step_seconds(0)

    workspace.finish(launcher)
    np.testing.assert_allclose(workspace.read_weights(), [1 / 3, 1 / 3, 0, 1 / 3], atol=0.01)
    assert list_shards() == {0: "shards/0.csv", 1: "shards/1.csv", 2: "new.csv"}


def test_a_deployed_worker_opens_its_updated_shard_or_exits(workspace):
    provision_weight_job(workspace, 3, 600, column_count=5)
    workers = {index: start_worker(workspace, index) for index in range(3)}
    wait_for_members(workspace, [0, 1, 2])
    workspace.write_unit_shard("shards/1.csv", 3, 5)
    workspace.write_unit_shard("new.csv", 4, 5)

    gradmesh.update_member("kits", 1, data_path="shards/1.csv")
    wait_until(lambda: Path("state/1/events.jsonl").read_text().count('"start"') == 2)
    wait_for_members(workspace, [0, 1, 2])
    gradmesh.update_member("kits", 2, data_path="new.csv")

    assert "`members update` has signed" in workspace.finish(workers[2], exit_code=2)
    # 0.6.0 did not record which signed shard a start had been compared with.
    record = json.loads((path := Path("state/2/shard-identity.json")).read_text())
    path.write_text(json.dumps(record | {"signed_digest": None}))
    assert "has signed" in workspace.finish(start_worker(workspace, 2), exit_code=2)
    workers[2] = start_worker(workspace, 2, "new.csv")
    wait_for_members(workspace, [0, 1, 2])
    weights = read_final_weights(workspace, workers)
    np.testing.assert_allclose(weights, [1 / 3, 0, 0, 1 / 3, 1 / 3], atol=0.01)


def start_with_shard(path):
    """Check the shard as worker 0 does at its start."""
    kit = load_kit(KITS)
    row_digest = kit.get_signed_shards()[0].row_digest
    arguments = kit.manifest, kit.manifest.job.data, Path(path), row_digest
    return check_shard(0, path, has_signed_rows=lambda: has_row_digest(*arguments))


@pytest.fixture
def started_file(workspace):
    create_directory_job(workspace, create_site(workspace, 3))
    gradmesh.provision_job("job.toml", "kits")
    workspace.write_unit_shard("own.csv", 3, COLUMN_COUNT, 100)
    update_member(KITS, 0, data_path=Path("own.csv"))
    start_with_shard("own.csv")


@pytest.mark.usefixtures("started_file")
def test_the_old_file_is_refused_after_an_update_has_withdrawn_its_last_rows(workspace):
    workspace.write_unit_shard("own.csv", 3, COLUMN_COUNT, 300)
    workspace.write_unit_shard("signed.csv", 3, COLUMN_COUNT, 200)
    update_member(KITS, 0, data_path=Path("signed.csv"))
    with pytest.raises(gradmesh.InputError, match="`members update` has signed"):
        start_with_shard("own.csv")


@pytest.mark.xfail(strict=True, raises=gradmesh.InputError, reason="those rows may be withdrawn")
@pytest.mark.usefixtures("started_file")
def test_a_file_may_grow_between_an_update_and_the_next_start(workspace):
    workspace.write_unit_shard("own.csv", 3, COLUMN_COUNT, 200)
    update_member(KITS, 0, data_path=Path("own.csv"))
    workspace.write_unit_shard("own.csv", 3, COLUMN_COUNT, 300)
    assert start_with_shard("own.csv") == []


@pytest.fixture
def started_directory(workspace):
    create_directory_job(workspace, create_site(workspace, 3))
    write_days(workspace, "shards/0", 0, range(6), 200)
    gradmesh.provision_job("job.toml", "kits")
    start_with_shard("shards/0")


@pytest.mark.usefixtures("started_directory")
def test_the_old_shard_is_refused_although_it_has_every_file_of_the_updated_one():
    shutil.copytree("shards/0", "subset")
    Path("subset/2.csv").unlink()
    gradmesh.write_statistics("job.toml", "subset", "subset.json")
    update_member(KITS, 0, statistics_path=Path("subset.json"))
    with pytest.raises(gradmesh.InputError, match="`members update` has signed"):
        start_with_shard("shards/0")

    Path("shards/0/2.csv").unlink()
    assert start_with_shard("shards/0") == []


@pytest.mark.usefixtures("started_directory")
def test_a_shard_may_be_copied_after_an_update_of_its_own_directory(workspace):
    write_days(workspace, "shards/0", 0, range(3, 9), 200)
    update_member(KITS, 0, data_path=Path("shards/0"))
    write_days(workspace, "copy", 0, [5, 20, 21, 22], 200)
    assert start_with_shard("copy") == []


@pytest.mark.usefixtures("started_directory")
def test_an_unreadable_shard_of_a_member_blocks_no_change(workspace, monkeypatch):
    workspace.write_file("shards/0/day=1/_temporary/0/part.csv", "")
    workspace.write_unit_shard("shards/0/day=1/part.csv", 0, COLUMN_COUNT)
    write_days(workspace, "new", 3, range(2), 200)
    add_member(KITS, data_path=Path("new"))
    monkeypatch.setattr(present_shards, "find_local_shard", None)
    remove_member(KITS, 0, "revoke")
    assert load_kit(KITS).create_membership().members.keys() == {1, 2, 3}


def test_reports_tell_shards_with_one_url_apart(workspace, monkeypatch):
    provision_weight_job(workspace, 2, 10)
    location, digests = ShardLocation("s3://bucket/rows"), [FileDigest(9, name) for name in "abc"]
    signed_shards = dict.fromkeys(range(2), SignedShard((), location, ""))
    monkeypatch.setattr(Kit, "get_signed_shards", lambda _: signed_shards)
    others = {index: PresentShard((digests[index],), 2, None) for index in range(2)}

    def check_digest(digest):
        shard = replace(UNKNOWN_SHARD, location=location, fingerprint=(digest,))
        check_shard_is_unused(open_cluster(KITS), shard, None, others)

    check_digest(digests[2])
    with pytest.raises(gradmesh.InputError, match="worker 1"):
        check_digest(digests[1])


def test_row_weighting_compares_only_counts_of_the_present_window(workspace, monkeypatch):
    """Each shard has 10 rows a day for 20 days. Worker 0 still reports the former window.

    Workers 1 and 2 have been updated, and their files have not changed since.
    """
    times = [f"2026-01-{day:02} 00:00:00" for day in range(1, 21) for _ in range(10)]
    for index in range(4):
        rows = "".join(f"{time},{index + row / 1000},{row % 2}\n" for row, time in enumerate(times))
        workspace.write_file(
            f"{'shards' if index < 3 else 'new'}/{index}.csv", f"t,x,label\n{rows}"
        )
    job = '[data]\nshards = "shards/*"\nweighting = "rows"\ntime_column = "t"\nwindow = "30d"\n'
    workspace.write_file("job.toml", job + create_site(workspace, 3))
    gradmesh.provision_job("job.toml", "kits")
    for index in (1, 2):
        update_member(KITS, index, data_path=Path(f"shards/{index}.csv"))
    shutil.rmtree("shards")
    gradmesh.write_statistics("job.toml", "new/3.csv", "former.json")
    change_settings(KITS, {"data.window": "36h"})
    workspace.write_file("job.toml", Path("job.toml").read_text().replace("30d", "36h"))
    gradmesh.write_statistics("job.toml", "new/3.csv", "present.json")
    reports = {0: WorkerReport(0, 1, row_count=200, window=(0.0, 30 * 86400.0))}
    monkeypatch.setattr(present_shards, "_fetch_reports", lambda *_, **__: reports)

    with pytest.raises(gradmesh.InputError, match="no member has reported its rows in the present"):
        add_member(KITS, statistics_path=Path("present.json"))
    fields = {"row_count": 20, "files": FileSample(0, ()), "window": (0.0, 36 * 3600.0)}
    reports |= {index: WorkerReport(index, 1, **fields) for index in (1, 2)}
    with pytest.raises(gradmesh.InputError, match="not counted with the job's"):
        add_member(KITS, statistics_path=Path("former.json"))
    add_member(KITS, statistics_path=Path("present.json"))

    assert get_share(KITS, 3) == pytest.approx(0.25)
