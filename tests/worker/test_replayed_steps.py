"""A restarted worker keeps the files of each step that its earlier process may have read."""

from contextlib import closing
from functools import partial
from types import SimpleNamespace

from gradmesh.data.sampler import ShardSampler
from gradmesh.provisioning.preflight import check_job
from gradmesh.worker.job_worker import _open_shard


def test_new_file_joins_three_rounds_after_a_restart(tmp_path):
    (path := tmp_path / "shard").mkdir()
    content = "value,label\n" + "".join(f"{row / 7},{row % 2}\n" for row in range(100))
    (path / "a.csv").write_text(content)
    (tmp_path / "job.toml").write_text('data.shards = "shard"\ntraining.local_steps = 2')
    manifest = check_job(tmp_path / "job.toml").manifest
    create_sampler = partial(ShardSampler, path, manifest.encoding, 16, 0)
    event_log = SimpleNamespace(write_event=lambda *_: None)
    open_shard = partial(_open_shard, manifest, create_sampler, path, tmp_path / "state", event_log)
    with closing(open_shard()) as shard:
        shard.read_batch(10)
    (path / "b.csv").write_text(content)
    row_counts = []
    with closing(open_shard()) as shard:
        for step_index in range(10, 18):
            shard.read_batch(step_index)
            row_counts.append(shard.row_count)
            shard.scan_directory()
    assert row_counts == [100] * 6 + [200] * 2
