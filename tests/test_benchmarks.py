"""The benchmarks that replace parts of the protocol, which a change to it can break silently."""

import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[1]


@pytest.mark.parametrize(
    "command",
    [
        "faults.lost_pushes {}/plot.png --workers 24 --rounds 100",
        "performance.large_model --workers 2 --parameters 1000 --step-seconds 0",
        "scaling.speedup --plot {}/plot.png --workers 12 --rounds 20",
    ],
)
def test_benchmark_passes_its_own_check(tmp_path, command):
    name, *options = command.format(tmp_path).split()
    arguments = [sys.executable, "-m", f"benchmarks.{name}", *options]
    process = subprocess.run(arguments, cwd=REPOSITORY, capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
