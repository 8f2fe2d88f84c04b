import gzip

import pytest

from gradmesh.client.members import add_member
from gradmesh.errors import InputError
from gradmesh.provisioning.preflight import check_job
from tests.worker.jobs import provision_weight_job


@pytest.mark.parametrize(
    ("file_name", "encode_content"), [("copy.csv", bytes), ("copy.csv.gz", gzip.compress)]
)
def test_kits_refuse_a_copy_of_a_members_shard(workspace, file_name, encode_content):
    provision_weight_job(workspace, 3, 100)
    shard_path = workspace.path / check_job(workspace.path / "job.toml").shards[1].path
    copy_path = workspace.path / file_name
    copy_path.write_bytes(encode_content(shard_path.read_bytes()))
    error_message = ""
    try:
        add_member(workspace.path / "kits", site="east", data_path=copy_path)
    except InputError as error:
        error_message = str(error)
    assert "worker 1" in error_message


def test_kits_refuse_a_copy_of_an_added_members_shard(workspace):
    provision_weight_job(workspace, 3, 100)
    shard_path = workspace.path / check_job(workspace.path / "job.toml").shards[1].path
    content = b"".join(shard_path.read_bytes().splitlines(keepends=True)[:-1])
    (path := workspace.path / "added.csv").write_bytes(content)
    add_member(workspace.path / "kits", site="east", data_path=path)
    (path := workspace.path / "copy.csv.gz").write_bytes(gzip.compress(content))
    with pytest.raises(InputError, match="same rows as the shard of worker 3"):
        add_member(workspace.path / "kits", site="east", data_path=path)
