"""Runs a function in a subprocess whose address space is capped."""

import os
import subprocess
import sys
from pathlib import Path

MEMORY_CAP_BYTES = 512 * 1024 * 1024


def run_under_memory_cap(source_file, function_name, working_directory):
    script = (
        "import resource, runpy, sys\n"
        f"resource.setrlimit(resource.RLIMIT_AS, ({MEMORY_CAP_BYTES}, {MEMORY_CAP_BYTES}))\n"
        "runpy.run_path(sys.argv[1])[sys.argv[2]]()\n"
    )
    search_path = os.pathsep.join([str(Path(__file__).parents[2]), *sys.path])
    return subprocess.run(
        [sys.executable, "-c", script, source_file, function_name],
        cwd=working_directory,
        env={**os.environ, "PYTHONPATH": search_path, "OPENBLAS_NUM_THREADS": "1"},
        capture_output=True,
        text=True,
    )
