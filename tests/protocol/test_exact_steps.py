import numpy as np
import pytest

from gradmesh.protocol.exchange.blocks import extract_exact_values, subtract_exact_values


def test_exact_values_leave_the_step_and_reach_the_model():
    step, model = np.array([1e30, 2, 1e-30, np.inf, 0], np.float32), np.zeros(5, np.float32)
    subtract_exact_values(model, extract_exact_values(step, np.array([0, 2, 3, 4])))
    np.testing.assert_array_equal(model, np.array([-1e30, 0, -1e-30, 0, 0], np.float32))
    # The infinite value remains, so that the leader reports divergence.
    assert step.tolist() == [0, 2, 0, np.inf, 0]


@pytest.mark.parametrize("encoded", [b"\0" * 7, b"\5\0\0\0\0\0\0\0", b"\0\0\0\0\xff\xff\xff\xff"])
def test_malformed_exact_values_are_refused(encoded):
    with pytest.raises(ValueError):
        subtract_exact_values(np.zeros(5, np.float32), encoded)
