import os
import signal

# OpenBLAS reads this when NumPy is first imported. Its threads would slow parallel tests down.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# A thread of ONNX Runtime would otherwise dial its vendor, also through the proxy of a later test.
os.environ["ORT_DISABLE_TELEMETRY"] = "1"

import pytest

pytest.register_assert_rewrite("tests.workspace")

from tests.workspace import Workspace  # noqa: E402

# A shell starts background jobs with SIGINT ignored, and commands under test would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
# Tests dial only their own processes, and never this machine's proxy.
for name in ("https_proxy", "HTTPS_PROXY", "GRADMESH_PROXY", "no_proxy", "NO_PROXY"):
    os.environ.pop(name, None)


def pytest_xdist_auto_num_workers():
    """Count the usable cores. With psutil installed, xdist would count those of the machine."""
    return len(os.sched_getaffinity(0))


@pytest.fixture
def workspace(tmp_path, monkeypatch):
    """A working directory for real processes. A process that outlives its test fails it."""
    monkeypatch.chdir(tmp_path)
    workspace = Workspace(tmp_path)
    yield workspace
    workspace.close()
