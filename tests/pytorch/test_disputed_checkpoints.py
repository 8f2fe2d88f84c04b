"""A step hook's writes differ by less than other hardware may change a step."""

import threading

import pytest
import torch
from torch import nn

from gradmesh.errors import InputError
from gradmesh.pytorch import MeshOptimizer
from tests.workspace import wait_until


def run_workers(directory, worker_count):
    """Return each worker's InputError, or None if it has finished."""
    errors = {}

    def run_worker(index):
        model = nn.ParameterList([torch.zeros(1)])
        sgd, increment = torch.optim.SGD(model.parameters(), 0.01), 1 + index / 1000
        sgd.register_step_post_hook(lambda *_: model[0].data.add_(increment) is None)
        paths = directory / f"kits/worker-{index}", directory / f"state-{index}"
        try:
            with MeshOptimizer(model, sgd, *paths) as optimizer:
                while not optimizer.is_finished:
                    model[0].backward()
                    optimizer.step()
            errors[index] = None
        except InputError as error:
            errors[index] = error

    for index in range(worker_count):
        threading.Thread(target=run_worker, args=[index], daemon=True).start()
    wait_until(lambda: len(errors) == worker_count, "the end of all workers")
    return list(errors.values())


ONE_REPORT_CERTIFIES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without a defence, one worker's state is certified"
)


@pytest.mark.parametrize("worker_count", [pytest.param(3, marks=ONE_REPORT_CERTIFIES), 20])
def test_every_worker_fails_with_the_cause(provision_kits, tmp_path, worker_count):
    provision_kits(tmp_path, worker_count, "rounds = 5\nlocal_steps = 1")
    errors = run_workers(tmp_path, worker_count)
    assert all("all differ" in str(error) for error in errors)
