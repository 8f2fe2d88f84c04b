"""Kits as automation handles them: listed as JSON, and mounted as Kubernetes mounts a secret."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.provisioning.test_deployment import create_site
from tests.workspace import TIMEOUT_SECONDS

UNSHARE = ["unshare", "--map-root-user", "--mount"]
MOUNT = "mount --bind -o ro secret secret"


def create_secret(kit_directory, mode):
    directory = Path("secret")
    shutil.copytree(kit_directory, directory / "..version")
    (directory / "..data").symlink_to("..version")
    for path in (directory / "..version").iterdir():
        path.chmod(mode)
        (directory / path.name).symlink_to(f"..data/{path.name}")


def test_provision_lists_the_kits_as_json(workspace):
    workspace.create_weight_job([2, 4], tables=create_site(workspace, 2, outbound_only=[1]))
    result = workspace.run_json("provision", "job.toml", "--output-directory", "kits")
    first, second = result["workers"]
    assert result["job_id"] in Path(result["operator_kit"], "manifest.json").read_text()
    assert first["address"] in Path("job.toml").read_text()
    assert second == {
        "index": 1,
        "site": "east",
        "address": None,
        "kit": str(workspace.path / "kits/worker-1"),
        "shard": "shards/1.csv",
        "row_count": 4,
    }


@pytest.mark.parametrize("mode", [0o644, 0o440], ids=oct)
def test_worker_runs_from_a_read_only_secret(workspace, mode):
    workspace.create_weight_job([2], 20, create_site(workspace, 1))
    workspace.run("provision", "job.toml", "--output-directory", "kits")
    create_secret("kits/worker-0", mode)
    if not shutil.which("unshare") or subprocess.run([*UNSHARE, "sh", "-c", MOUNT]).returncode:
        pytest.skip("no mount namespace")
    worker = "-m gradmesh worker secret --data shards/0.csv --state-directory state"
    command = [*UNSHARE, "sh", "-c", f'{MOUNT} && exec "$0" {worker}', sys.executable]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stderr
    assert Path("state/model.safetensors").exists()
    assert ("every user can read this key" in result.stderr) == (mode == 0o644)
