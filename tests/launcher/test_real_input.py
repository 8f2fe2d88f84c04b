"""Real workers on shards as sites have them."""

import gzip

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from tests.workspace import HOLD_SECONDS, TRAIN, wait_until


def test_a_shard_grows_during_a_run_and_between_its_starts(workspace):
    job_path = workspace.create_weight_job(
        [2] * 2, 1500, data="rescan_seconds = 0.1", column_count=4
    )
    job_path.write_text(job_path.read_text().replace("shards/*", "sites/*"))
    for index in range(2):
        workspace.write_unit_shard(f"sites/{index}/day-1.csv", index, 4)
    events_path = workspace.path / "run/workers/0/events.jsonl"
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(2)

    workspace.write_unit_shard("sites/0/day-2.csv", 2, 4)
    workspace.write_file("sites/0/day-3.csv", "x00,x01,x02,x03,label\n1,0,secret,0,1\n")
    for event in ("shard_changed", "file_rejected"):
        wait_until(lambda event=event: event in events_path.read_text(), event)
    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)
    workspace.write_unit_shard("sites/1/day-2.csv", 3, 4)
    launcher = workspace.start(*TRAIN)
    wait_until(
        lambda: "shard_changed" in (workspace.path / "run/workers/1/events.jsonl").read_text()
    )
    workspace.set_step_seconds(0)

    output = workspace.finish(launcher, exit_code=3)
    assert "audit: incomplete; relative error 0" in output and "missing" not in output
    assert "worker 0 does not train on 1 of its files" in output
    assert workspace.read_metadata()["audit"] == "incomplete"
    np.testing.assert_allclose(workspace.read_weights(), 0.25, rtol=0.02)
    assert "secret" not in events_path.read_text()


def test_uneven_shards_in_different_formats_give_the_stated_objective(workspace):
    """Sizes differ 100-fold, one shard is empty, and one has no positive."""
    workspace.create_weight_job([2] * 4, 1000, data='weighting = "rows"', column_count=3)
    workspace.write_unit_shard("shards/0.csv", 0, 3, row_count=1000)
    for index in (1, 2):
        (workspace.path / f"shards/{index}.csv").unlink()
    text = "Label;X02;X01;X00\r\n" + "no;0;1;0\r\n" * 10
    (workspace.path / "shards/1.csv.gz").write_bytes(gzip.compress(text.encode()))
    columns = {"x02": [True] * 490, "label": [1, 0] * 245, "x00": [0] * 490, "x01": [0.0] * 490}
    pq.write_table(pa.table(columns), workspace.path / "shards/2.parquet")
    workspace.write_file("shards/3.csv", "")

    assert workspace.run_json(*TRAIN)["missing_workers"] == []
    np.testing.assert_allclose(
        workspace.read_weights(), np.array([1000, 10, 490]) / 1500, rtol=0.02
    )
