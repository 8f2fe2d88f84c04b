"""Shards in S3. Every request goes to moto's server on loopback, which a fixture starts."""

import os
import socket
import subprocess
import sys
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest
from pyarrow.fs import S3FileSystem

from gradmesh import objects
from gradmesh.data.config import DataConfig
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.shards import find_shards, list_data_files
from gradmesh.data.statistics import compute_statistics
from gradmesh.errors import InputError, ReadError
from gradmesh.provisioning.shard_identity import compute_row_digest
from tests.data.test_time_window import (
    CONFIG,
    ENCODING,
    create_columns,
    follow_changes,
    list_day_rows,
    read_epoch,
)
from tests.workspace import ENDLESS_ROUNDS, TRAIN, wait_until

pytestmark = pytest.mark.usefixtures("scale_down_segments")


class Server:
    def __init__(self, address):
        host, port = address.split(":")
        command = [sys.executable, "-m", "moto.server", "-H", host, "-p", port]
        self.process = subprocess.Popen(
            command, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL
        )

        def is_listening():
            with suppress(ConnectionRefusedError), socket.create_connection((host, int(port))):
                return True

        wait_until(is_listening)
        self.file_system = S3FileSystem(
            access_key="key",
            secret_key="secret",
            region="us-east-1",
            endpoint_override=f"http://{address}",
            allow_bucket_creation=True,
        )
        self.file_system.create_dir("fraud")

    def write_object(self, name, content, **parquet_options):
        with self.file_system.open_output_stream(f"fraud/{name}") as stream:
            if isinstance(content, bytes):
                stream.write(content)
            elif name.endswith(".parquet"):
                pq.write_table(pa.table(content), stream, **parquet_options)
            else:
                arrow_csv.write_csv(pa.table(content), stream)
        return Path(f"s3://fraud/{name}")

    def stop(self):
        self.process.kill()
        self.process.wait()


@pytest.fixture
def server(workspace, monkeypatch):
    (address,) = workspace.reserve_addresses(1)
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    for name, value in {
        "AWS_ACCESS_KEY_ID": "key",
        "AWS_SECRET_ACCESS_KEY": "secret",
        "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "AWS_MAX_ATTEMPTS": "1",
    }.items():
        monkeypatch.setenv(name, value)
    objects._create_file_system.cache_clear()
    objects._listed_statuses.clear()
    server = Server(address)
    yield server
    server.stop()


def test_objects_have_the_rows_of_the_same_files(server, write_file, tmp_path):
    names = ["day=1/a.parquet", "day=2/b c.csv", "day=10/c.csv.gz"]
    for index, name in enumerate(names):
        columns = create_columns(list_day_rows(10 * index, 10 * index + 10))
        server.write_object(f"shard/{name}", columns, **({} if index else {"row_group_size": 5}))
        write_file(f"shard/{name}", columns)
    for name in ("_SUCCESS", ".a.crc", "day=3.tmp/a.csv", "day=1_$folder$"):
        server.write_object(f"shard/{name}", b"")
    paths = Path("s3://fraud/shard/"), tmp_path / "shard"
    assert [file.name for file in list_data_files(paths[0])] == names
    remote, local = (compute_statistics(path, DataConfig(shards="*")) for path in paths)
    assert remote.row_count == 3000 and compute_row_digest(remote) == compute_row_digest(local)
    segmented = ShardSampler(paths[0] / names[0], ENCODING, 50, 0, memory_bytes=2000)
    with closing(segmented):
        assert read_epoch(segmented) == list_day_rows(0, 10)

    for index in (10, 2):
        server.write_object(f"sites/{index}/a.csv", create_columns([index]))
    server.write_object("sites/_SUCCESS", b"")
    shards = find_shards(DataConfig(shards="s3://fraud/sites/*"), tmp_path)
    assert list(map(str, shards)) == ["s3://fraud/sites/2", "s3://fraud/sites/10"]
    with pytest.raises(InputError, match="selected more than once"):
        find_shards(DataConfig(shards="s3://fraud/sites/*", holdout="s3://fraud/sites"), tmp_path)

    server.write_object("delta/_delta_log/0.json", b"{}")
    server.write_object("delta/day=1/a.parquet", create_columns([0]))
    server.write_object("corrupt.parquet", b"PAR1 truncated")
    for name, message in {
        "fraud/delta": "belongs to a table",
        "fraud/delta/day=1": "s3://fraud/delta belongs to a table",
        "fraud/absent": "s3://fraud/absent: no such file",
        "absent/shard": "s3://absent/shard: no such file",
        "fraud/corrupt.parquet": "s3://fraud/corrupt.parquet: the file is corrupt",
    }.items():
        with pytest.raises(InputError, match=message):
            compute_statistics(Path(f"s3://{name}"), DataConfig(shards="*"))


def test_refused_credentials_are_named(server, tmp_path):
    server.write_object("shards/a.csv", create_columns([0]))
    # From now on, moto verifies each request, and it knows no key.
    with closing(HTTPConnection(os.environ["AWS_ENDPOINT_URL"].removeprefix("http://"))) as client:
        client.request("POST", "/moto-api/reset-auth", "0", {"Content-Type": "text/plain"})
        assert client.getresponse().status == 200
    with pytest.raises(ReadError, match=r"s3://fraud/shards: .*AWS credentials") as error:
        find_shards(DataConfig(shards="s3://fraud/shards/*"), tmp_path)
    assert error.value.exit_code == 2


def test_prefix_follows_its_objects_and_outlasts_an_outage(server, tmp_path):
    for day in range(0, 30, 10):
        server.write_object(f"shard/{day}.parquet", create_columns(list_day_rows(day, day + 10)))
    path, events = Path("s3://fraud/shard"), []
    create = partial(ShardSampler, path, ENCODING, 50, 0)
    arguments = tmp_path, tmp_path / "cache", lambda *event: events.append(event), 0, CONFIG
    with closing(GrowingShard(path, ENCODING, create, *arguments)) as shard:
        shard.read_batch(0)
        server.write_object("shard/30.csv", create_columns(list_day_rows(30, 32), 0))
        server.write_object("shard/32.parquet", b"PAR1")
        assert follow_changes(shard) == list_day_rows(2, 18)
        assert "s3://fraud/shard/32.parquet: the file is corrupt" in shard.rejected_files[0]
        server.file_system.delete_file("fraud/shard/0.parquet")
        assert follow_changes(shard) == list_day_rows(10, 18)
        server.stop()
        assert follow_changes(shard) == list_day_rows(10, 18)
    assert events[-1][0] == "shard_scan_failed" and "AWS Error" in events[-1][1]
    with pytest.raises(ReadError, match="AWS_ENDPOINT_URL") as error:
        list_data_files(path)
    assert error.value.exit_code == 1


def test_run_on_objects_equals_the_run_on_files_and_resumes(server, workspace):
    job_path = workspace.create_fraud_job(worker_count=2, rounds=100)
    workspace.run("train", "job.toml", "--output-directory", "local")
    for path in workspace.path.rglob("*.parquet"):
        server.write_object(str(path.relative_to(workspace.path)), path.read_bytes())
        path.unlink()
    text = job_path.read_text().replace('shards = "', 'shards = "s3://fraud/')
    job_path.write_text(text.replace('holdout = "', 'holdout = "s3://fraud/'))
    loss = workspace.run_json(*TRAIN)["metrics"]["log_loss"]
    for name in ("run", "local"):
        arguments = f"{name}/model.safetensors", "s3://fraud/holdout.parquet"
        assert workspace.run_json("evaluate", *arguments)["log_loss"] == pytest.approx(loss, 1e-3)
    assert workspace.run_json(*TRAIN)["metrics"]["log_loss"] == loss


def test_deployed_workers_train_on_new_objects(server, workspace):
    for index in range(2):
        server.write_object(f"{index}/0.parquet", create_columns(range(index, 3000, 2)))
    workspace.write_file(
        "job.toml",
        f'[data]\nshards = "s3://fraud/*"\ntime_column = "time"\nrescan_seconds = 0.2\n'
        f"[training]\nrounds = {ENDLESS_ROUNDS}\n"
        f'[[sites]]\nname = "a"\nworkers = 2\naddresses = {workspace.reserve_addresses(2)}',
    )
    workspace.run("provision", "job.toml", "--output-directory", "kits")

    def start_worker(index, shard):
        arguments = "--data", f"s3://fraud/{shard}", "--state-directory", f"state/{index}"
        return workspace.start("worker", f"kits/worker-{index}", *arguments)

    assert "has files of worker 1" in workspace.finish(start_worker(0, 1), exit_code=2)
    workers = [start_worker(index, index) for index in range(2)]
    events_path = workspace.path / "state/0/events.jsonl"
    wait_until(lambda: events_path.exists() and '"start"' in events_path.read_text())
    server.write_object("0/1.parquet", create_columns(range(3000, 3100)))
    wait_until(lambda: "1600 rows" in events_path.read_text())
    for worker in workers:
        worker.terminate()
        workspace.finish(worker)
