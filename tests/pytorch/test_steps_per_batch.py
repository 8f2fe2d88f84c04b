"""Rounds that consume no new batch, as in truncated backpropagation through time."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch.utils.data import DataLoader

from gradmesh.pytorch import MeshOptimizer


@pytest.mark.parametrize(("worker_count", "round_count"), [(3, 100), (20, 30)])
def test_each_step_of_a_batch_is_applied(provision_kits, tmp_path, worker_count, round_count):
    provision_kits(tmp_path, worker_count, f"rounds = {round_count}\nlocal_steps = 1")

    def run_worker(index):
        model = torch.nn.ParameterList([torch.ones(1)])
        paths = tmp_path / f"kits/worker-{index}", tmp_path / f"state-{index}"
        sgd = torch.optim.SGD(model.parameters(), 1 / round_count)
        with MeshOptimizer(model, sgd, *paths) as optimizer:
            for batch in optimizer.iterate_batches(DataLoader(torch.ones(50), 10)):
                for factor in batch:
                    if not optimizer.is_finished:
                        (factor * model[0].square() / 2).backward()
                        optimizer.step()
        return model[0].item()

    with ThreadPoolExecutor(worker_count) as executor:
        first, *_ = executor.map(run_worker, range(worker_count))
    assert first == pytest.approx((1 - 1 / round_count) ** round_count, rel=0.03)
