import gzip

import pytest

from gradmesh.client.members import add_member
from gradmesh.client.run_directory import RunDirectory
from gradmesh.errors import InputError
from gradmesh.launcher.run_setup import open_run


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
