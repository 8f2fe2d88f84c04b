from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

from gradmesh.pytorch import MeshOptimizer


def test_roots_agree_although_their_loops_set_different_rates(provision_kits, tmp_path, caplog):
    provision_kits(tmp_path, 20, "rounds = 20\nlocal_steps = 1")

    def run_worker(index):
        model = torch.nn.ParameterList([torch.zeros(20)])
        sgd = torch.optim.SGD(model.parameters(), lr=1.0)
        paths = tmp_path / f"kits/worker-{index}", tmp_path / f"state-{index}"
        with MeshOptimizer(model, sgd, *paths) as optimizer:
            while not optimizer.is_finished:
                sgd.param_groups[0]["lr"] = 0.9 ** (optimizer.round + index / 4) * 0.9
                ((model[0] - torch.eye(20)[index]).square().sum() / 2).backward()
                optimizer.step()
        return model[0].tolist()

    with ThreadPoolExecutor(20) as executor:
        for weights in executor.map(run_worker, range(20)):
            assert weights == pytest.approx([1 / 20] * 20, rel=0.02)
    assert "not signing" not in caplog.text
