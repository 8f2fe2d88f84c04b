"""The threads of a worker's matrix products."""

import ctypes

import pytest
import torch
from threadpoolctl import threadpool_limits

from gradmesh.worker.job_worker import limit_threads


@pytest.mark.skipif(not torch.backends.mkl.is_available(), reason="PyTorch has no MKL")
def test_an_odd_number_of_threads_divides_a_product_along_one_axis():
    """MKL's default, a negative number of stripes, uses an even number of threads on AMD."""
    stripe_counts = []
    with threadpool_limits():
        for thread_count in (3, 4, 1):
            limit_threads(thread_count)
            stripe_counts.append(ctypes.CDLL(torch._C.__file__).mkl_serv_get_num_stripes())
    assert stripe_counts == [1, -1, 1]
