"""With `max_gradient_norm`, a gradient beyond the range of a total gives PyTorch's result."""

from concurrent.futures import ThreadPoolExecutor

import torch
from torch import nn

from gradmesh.pytorch import MeshOptimizer


def compute_loss(model, index, position):
    spike = 1e14 if (index, position) == (1, 3) else 0
    return (model[0] - index - 1).square().sum() + spike * (model[0][0] - 3 * model[0][1])


def test_one_very_large_gradient_is_clipped(provision_kits, tmp_path):
    provision_kits(tmp_path, 2, "rounds = 8\nlocal_steps = 1\n[network]\nlinger_seconds = 2")

    def run_worker(index):
        model = nn.ParameterList([torch.zeros(2)])
        paths = tmp_path / f"kits/worker-{index}", tmp_path / f"state-{index}"
        sgd = torch.optim.SGD(model.parameters(), 0.1)
        with MeshOptimizer(model, sgd, *paths, max_gradient_norm=2.0) as optimizer:
            while not optimizer.is_finished:
                compute_loss(model, index, optimizer.round).backward()
                optimizer.step()
        return model[0]

    plain = nn.ParameterList([torch.zeros(2)])
    sgd = torch.optim.SGD(plain.parameters(), 0.1)
    for position in range(8):
        sgd.zero_grad()
        (sum(compute_loss(plain, index, position) for index in range(2)) / 2).backward()
        nn.utils.clip_grad_norm_(plain.parameters(), 2.0)
        sgd.step()
    with ThreadPoolExecutor(2) as executor:
        for result in executor.map(run_worker, range(2)):
            torch.testing.assert_close(result, plain[0])
