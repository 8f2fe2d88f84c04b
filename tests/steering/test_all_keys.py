"""Every key of `set` holds at running, restarted and added workers."""

from datetime import date, timedelta
from pathlib import Path

import gradmesh
from gradmesh.client import steering
from gradmesh.client.cluster import open_cluster
from gradmesh.client.worker_reports import collect_reports
from tests.provisioning.test_deployment import create_site, start_worker, wait_for_members
from tests.workspace import wait_until

DAY_ROW_COUNT = 200
VALUES = {
    "training.learning_rate": 0.01,
    "training.rounds": 900_000,
    "training.batch_size": 96,
    "training.local_steps": 3,
    "training.decay_rounds": 50,
    "training.max_repair_ratio": 0.5,
    "data.window": "5d",
    "data.label_delay": "2d",
    "network.liveness_timeout_seconds": 3.0,
    "network.start_timeout_seconds": 25.0,
    "network.linger_seconds": 5.0,
    "network.reroute_rounds": 7,
}


def write_days(workspace, index, days, has_labels=True):
    for day in days:
        time = f"{date(2024, 1, 1) + timedelta(day)} 12:00:00"
        rows = "".join(
            f"{time},{index + day / 100 + row / 1e5},{row % 2 if has_labels else ''}\n"
            for row in range(DAY_ROW_COUNT)
        )
        workspace.write_file(f"shards/{index}/{day}.csv", f"time,x,label\n{rows}")


def wait_for_settings(indexes):
    """The window has days 5 to 9, and the delay excludes days 8 and 9."""

    def query_workers():
        answers = (cluster := open_cluster(Path("kits"))).query_members().answers
        reports = collect_reports(cluster, answers)
        counts = {r.index: r.row_count for r in reports if r.index in indexes}
        is_current = len(answers) == len(indexes) and all(
            a.status.overrides == VALUES and a.status.round and not a.status.rejected_file_count
            for a in answers
        )
        return is_current and counts == dict.fromkeys(indexes, 3 * DAY_ROW_COUNT) and answers

    def read_cursors():
        return {
            a.status.index: (a.status.clock, a.status.step_index) for a in wait_until(query_workers)
        }

    def has_rows_per_round():
        """A cursor counts minibatches of the job's first size, 32."""
        before, after = read_cursors(), read_cursors()
        changes = ((after[i][0] - before[i][0], after[i][1] - before[i][1]) for i in indexes)
        return all(0 < 9 * round_count == step_count for round_count, step_count in changes)

    wait_until(has_rows_per_round, "the changed settings")


def test_every_key_reaches_running_restarted_and_added_workers(workspace):
    assert set(VALUES) == set(steering._KEYS)
    for index in range(2):
        write_days(workspace, index, range(8))
    workspace.write_file(
        "job.toml",
        '[data]\nshards = "shards/*"\ntime_column = "time"\nignore = ["time"]\nwindow = "30d"\n'
        "rescan_seconds = 0.1\n[training]\nrounds = 1000000\nbatch_size = 32\nlocal_steps = 1\n"
        + create_site(workspace, 2),
    )
    gradmesh.provision_job("job.toml", "kits")
    workers = [start_worker(workspace, index, f"shards/{index}") for index in range(2)]
    wait_for_members(workspace, [0, 1])

    gradmesh.change_settings("kits", VALUES)
    for index in range(2):
        write_days(workspace, index, [8, 9], has_labels=False)
    wait_for_settings([0, 1])

    workers[1].terminate()
    workspace.finish(workers[1])
    Path("kits/worker-1/amendments.jsonl").unlink()
    workers[1] = start_worker(workspace, 1, "shards/1")
    wait_for_settings([0, 1])
    write_days(workspace, 2, range(8))
    write_days(workspace, 2, [8, 9], has_labels=False)
    gradmesh.add_member("kits", address=workspace.reserve_addresses(1)[0], data_path="shards/2")
    workers.append(start_worker(workspace, 2, "shards/2"))
    wait_for_settings([0, 1, 2])
    assert gradmesh.get_settings("kits/worker-2") == VALUES
    for worker in workers:
        worker.kill()
