import os

from gradmesh.provisioning.kit import MANIFEST_FILE_NAME
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.provision import write_kits


def test_each_worker_kit_is_synced_once_before_the_operator_has_a_manifest(workspace, monkeypatch):
    manifest, directory = check_job(workspace.create_fraud_job(3)).manifest, workspace.path / "kits"
    synced_inodes = []

    def record_sync(descriptor):
        if not (directory / MANIFEST_FILE_NAME).exists():
            synced_inodes.append(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", record_sync)
    write_kits(manifest, directory)

    paths = [*directory.glob("worker-*"), *directory.glob("worker-*/*")]
    assert [synced_inodes.count(path.stat().st_ino) for path in paths] == [1] * 15
    assert directory.stat().st_ino in synced_inodes
