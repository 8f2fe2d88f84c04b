"""The benchmarks that replace parts of the protocol, which a change to it can break silently."""

import subprocess
import sys
from pathlib import Path

import pytest

BENCHMARK_DIRECTORY = Path(__file__).parents[1] / "benchmarks"


@pytest.mark.parametrize(
    "command",
    [
        "link_counters.py --workers 6 --parameters 500 --rounds 100",
        "faults/lost_pushes.py plot.png --workers 24 --rounds 100",
    ],
)
def test_benchmark_passes_its_own_check(tmp_path, command):
    name, *options = command.split()
    arguments = [sys.executable, BENCHMARK_DIRECTORY / name, *options]
    process = subprocess.run(arguments, cwd=tmp_path, capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
