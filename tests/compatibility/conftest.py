import pytest


@pytest.fixture
def private_tmpfs(tmp_path_factory, monkeypatch):
    """Concurrent tests of one archive have the same job ID, and so the same markers."""
    monkeypatch.setattr("gradmesh.storage.counter._TMPFS_DIRECTORY", tmp_path_factory.mktemp("shm"))
