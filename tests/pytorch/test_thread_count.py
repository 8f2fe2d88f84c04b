"""The threads of a worker's matrix products."""

import subprocess
import sys

import pytest
import torch

# A process cannot return to MKL's default.
PROGRAM = """
import ctypes, torch
from gradmesh.worker.job_worker import limit_threads
for thread_count in (1, 4, 3):
    limit_threads(thread_count)
    print(ctypes.CDLL(torch._C.__file__).mkl_serv_get_num_stripes())
"""


@pytest.mark.skipif(not torch.backends.mkl.is_available(), reason="PyTorch has no MKL")
def test_an_odd_number_of_threads_divides_a_product_along_one_axis():
    """MKL's default, which is -1, uses an even number of threads on AMD processors."""
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True)
    assert output.split() == ["-1", "-1", "1"]
