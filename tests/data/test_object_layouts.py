"""A layout gives the same rows or the same refusal in S3 as in a directory."""

import json
import os
import socket
from contextlib import closing
from functools import partial
from pathlib import Path

import boto3
import pytest

from gradmesh import objects
from gradmesh.data.config import DataConfig
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.shards import find_shards, list_data_files
from gradmesh.errors import InputError, ReadError
from tests.data import test_s3
from tests.data.rows import read_column
from tests.data.test_changed_files import ENCODING, HEADER, format_rows
from tests.data.test_time_window import read_epoch

server = test_s3.server

JOB_ID, OTHER_JOB_ID = (f"{digit * 8}-1111-2222-3333-444444444444" for digit in "ab")
DATABRICKS_FILES = {
    "x/part-0-tid-1-a.csv": 1,
    "x/part-0-tid-2-a.csv": 2,
    "x/part-1-tid-2-a.csv": 3,
    "x/_started_1": b"",
    "x/_started_2": b"",
    "x/_committed_2": json.dumps({"added": ["part-0-tid-2-a.csv", "part-1-tid-2-a.csv"]}).encode(),
}
SPARK_FILES = {
    f"x/part-0-{JOB_ID}.csv": 1,
    f"x/part-0-{OTHER_JOB_ID}.csv": 2,
    f"x/_temporary/0/part-1-{OTHER_JOB_ID}.csv": 3,
}
# An integer is the only row of a file. The result has the rows of each shard, or a message.
LAYOUTS = [
    ({"x/10.csv": 1, "x/2/b.csv": 2, "x/.a.crc": 3, "x/a.tmp": 4}, "x", [[2, 1]]),
    ({"x/10.csv": 1, "x/2/b.csv": 2, "x/_SUCCESS": b""}, "x/*", [[2], [1]]),
    ({"x/10.csv": 1, "x/2/b.csv": 2}, "x/*/", [[2]]),
    ({"x/a/1.csv": 1, "x/a_$folder$": b"", "x/a/b_$folder$": b""}, "x/*", [[1]]),
    ({"x/q.csv": 1, "x/q.csv.metadata": b"\x01\x02"}, "x", [[1]]),
    ({"x/_day=1/a.csv": 1, "x/b/day=1/a.csv": 2, "x/b/_day=2/a.csv": 3}, "x", [[1, 2]]),
    ({"x/_day=1/a.csv": 1, "x/_day=2/a.csv": 2}, "x/*", [[1], [2]]),
    ({"x/a/1.csv": 1, "x/_stage/2.csv": 2, "x/.b/3.csv": 3}, "x/**/*.csv", [[1]]),
    ({"x/a b+%41ä.csv": 1}, "x", [[1]]),
    ({"x/_export.csv": 1}, "x", "all of its data files, such as _export.csv"),
    ({"x/_SUCCESS": b""}, "x", [[]]),
    ({"x/a.csv": 1}, "x/*.parquet", "matches no"),
    (DATABRICKS_FILES, "x", [[2, 3]]),
    (DATABRICKS_FILES, "x/*.csv", [[2], [3]]),
    (DATABRICKS_FILES | {"x/_committed_2": b"{"}, "x", "commit marker is incomplete"),
    (SPARK_FILES, "x", "has _temporary but no _SUCCESS"),
    (SPARK_FILES, "*/*.csv", "has _temporary but no _SUCCESS"),
    (SPARK_FILES, "x/*.csv", "has _temporary but no _SUCCESS"),
    (SPARK_FILES | {"x/_SUCCESS": b""}, "x", [[1]]),
    (SPARK_FILES | {"x/_SUCCESS": b""}, "x/**/*.csv", [[1]]),
]


def encode_file(content):
    return HEADER + format_rows(content, content + 1) if isinstance(content, int) else content


def read_shards(pattern, directory=Path()):
    try:
        shards = find_shards(DataConfig(shards=pattern), directory)
        return [list(map(int, read_column(shard, "row"))) for shard in shards]
    except InputError as error:
        return str(error)


@pytest.fixture
def put_object(server):
    with closing(boto3.client("s3")) as client:
        yield lambda key, content, **options: client.put_object(
            Bucket="fraud", Key=key, Body=encode_file(content), **options
        )


@pytest.fixture
def open_shard(tmp_path):
    shards = []

    def restart_shard():
        path = Path("s3://fraud/shard")
        create = partial(ShardSampler, path, ENCODING, 50, 0)
        shards.append(GrowingShard(path, ENCODING, create, tmp_path, tmp_path / "cache", print))
        shards[-1].read_batch(0)
        return shards[-1]

    yield restart_shard
    for shard in shards:
        shard.close()


def test_objects_and_files_give_equal_rows_or_refusals(put_object, write_file, tmp_path):
    for index, (files, pattern, expected) in enumerate(LAYOUTS):
        for name, content in files.items():
            put_object(f"{index}/{name}", content)
            write_file(f"{index}/{name}", encode_file(content))
        for root in ("s3://fraud/", "", f"{tmp_path}/"):
            result = read_shards(f"{root}{index}/{pattern}", tmp_path)
            is_expected = expected in result if isinstance(expected, str) else result == expected
            assert is_expected, (root, files, pattern, result)


def test_keys_that_no_file_system_has(put_object):
    for key, content in {"a/x": b"", "a/x/": b"", "a/x/y": b"", "a/x/y/1.csv": 1}.items():
        put_object(key, content)
    for pattern in ("a", "a/x", "a/x/", "a/*", "a/*/*"):
        assert read_shards(f"s3://fraud/{pattern}") == [[1]]
    put_object("a/x/y", 2)
    assert read_shards("s3://fraud/a") == [[2, 1]]
    assert "both an object and a prefix" in read_shards("s3://fraud/a/x/y")
    put_object("b/x/1.csv", 1)
    put_object("b//x/2.csv", 2)
    for pattern in ("b", "b/*"):
        assert "s3://fraud/b/" in (message := read_shards(f"s3://fraud/{pattern}"))
        assert "two consecutive slashes" in message
    put_object("c/_delta_log/0.json", b"{}")
    put_object("c/day=1/1.csv", 1)
    for pattern in ("c/*", "c/*/*.csv"):
        assert "s3://fraud/c belongs to a table" in read_shards(f"s3://fraud/{pattern}")


def test_unreadable_objects_block_no_other_and_no_start(put_object, open_shard, tmp_path):
    put_object("shard/1.csv", 1)
    shard = open_shard()
    put_object("shard//fraud/2.csv", 2)
    put_object("shard/3.csv", HEADER + format_rows(10, 1000), StorageClass="GLACIER")
    put_object("shard/4.csv", 4)
    for _ in range(2):
        shard.scan_directory()
        shard.scan_directory()
        shard.read_batch(0)
        assert read_epoch(shard) == [1, 4]
        assert "s3://fraud/shard//fraud/2.csv: " in shard.rejected_files[0]
        assert "s3://fraud/shard/3.csv: AWS Error" in shard.rejected_files[1]
        (tmp_path / "shard-files.json").unlink()
        shard = open_shard()


def test_object_that_is_replaced_in_each_scan_blocks_no_other(put_object, open_shard):
    put_object("shard/latest.csv", 1)
    shard = open_shard()
    put_object("shard/new.csv", 5)
    for start in (10, 100):
        put_object("shard/latest.csv", HEADER + format_rows(start, start + 2))
        shard.scan_directory()
        shard.read_batch(0)
    assert read_epoch(shard) == [5, 100, 101]


def test_requests_use_the_proxy_unless_no_proxy_names_the_server(put_object, monkeypatch):
    put_object("shard/1.csv", 1)
    with closing(socket.socket()) as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        # The server also accepts the requests that a proxy gets.
        monkeypatch.setenv("http_proxy", os.environ["AWS_ENDPOINT_URL"])
        monkeypatch.setenv(
            "AWS_ENDPOINT_URL", "http://{}:{}".format(*refusing_socket.getsockname())
        )
        objects._create_file_system.cache_clear()
        assert read_shards("s3://fraud/shard") == [[1]]
        monkeypatch.setenv("no_proxy", "127.0.0.0/8")
        objects._create_file_system.cache_clear()
        with pytest.raises(ReadError, match="https_proxy"):
            list_data_files(Path("s3://fraud/shard"))


@pytest.mark.parametrize(
    "text", ["endpoint_url = URL", "services = own\n[services own]\ns3 =\n  endpoint_url = URL"]
)
def test_profile_selects_the_server(write_file, monkeypatch, text):
    url = "http://127.0.0.1:9"
    path = write_file("config", f"[default]\n[profile site]\n{text}\n".replace("URL", url))
    monkeypatch.setattr(os, "environ", {"AWS_CONFIG_FILE": str(path), "AWS_PROFILE": "site"})
    monkeypatch.setattr("pyarrow.fs.S3FileSystem", dict)
    assert objects._create_file_system.__wrapped__(0)["endpoint_override"] == url
