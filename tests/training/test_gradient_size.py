"""A custom trainer's gradient must have one value for each parameter."""

from types import SimpleNamespace

import numpy as np
import pytest

from gradmesh.errors import InputError
from gradmesh.training.learner import _MinibatchGradientSource


@pytest.mark.parametrize("value_count", [1, 7])
def test_a_gradient_of_another_size_is_refused(value_count):
    trainer = SimpleNamespace(compute_gradient=lambda *_: (0.0, np.ones(value_count)))
    batch_source = SimpleNamespace(read_batch=lambda _: SimpleNamespace(labels=np.ones(4)))
    task = SimpleNamespace(model=np.zeros(3, np.float32), step_index=0, step_count=1)

    with pytest.raises(InputError, match=f"{value_count} values for 3 parameters"):
        _MinibatchGradientSource(trainer, batch_source, 1.0).compute_gradient(task)
