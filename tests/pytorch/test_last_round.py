"""After an absence, a job ends with one more round, which has no step."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.utils.data import DataLoader

import gradmesh
from gradmesh.client.status import get_job_status
from gradmesh.pytorch import MeshOptimizer
from tests.workspace import wait_until

ROUND_COUNT = 20
NETWORK = "[network]\nliveness_timeout_seconds = 1\nstart_timeout_seconds = 4\nlinger_seconds = 1"


def run_loop(directory, index, is_write_first, last_round=None, report_last_step=lambda: None):
    """Return the number of writes that the module has."""
    model = nn.ParameterDict({"weight": torch.zeros(1)})
    sgd = torch.optim.SGD(model.parameters(), 1.0)
    model["write_count"] = nn.Parameter(torch.zeros(1), requires_grad=False)
    paths = directory / f"kits/worker-{index}", directory / f"state-{index}"
    with MeshOptimizer(model, sgd, *paths) as optimizer:
        for _ in optimizer.iterate_batches(DataLoader(range(9))):
            if optimizer.round == last_round:
                return None
            if is_write_first:
                model.write_count.add_(1)
            model.weight.backward()
            optimizer.step()
            if not is_write_first:
                model.write_count.add_(1)
            if optimizer.round == ROUND_COUNT:
                report_last_step()
    return model.write_count.item()


@pytest.mark.filterwarnings("ignore:the final model lacks:RuntimeWarning")
@pytest.mark.parametrize("is_write_first", [False, True])
def test_a_loop_writes_once_for_each_step(provision_kits, tmp_path, is_write_first):
    provision_kits(tmp_path, 3, f"rounds = {ROUND_COUNT}\nlocal_steps = 1\n{NETWORK}")

    def run_worker(index):
        return run_loop(tmp_path, index, is_write_first, 15 if index == 2 else None)

    with ThreadPoolExecutor(3) as executor:
        write_counts = list(executor.map(run_worker, range(3)))

    gradmesh.export_model(tmp_path / "state-0", path := tmp_path / "model.safetensors")
    assert write_counts == [ROUND_COUNT, ROUND_COUNT, None]
    assert load_file(path)["write_count"] == ROUND_COUNT


@pytest.mark.parametrize("is_write_first", [False, True])
def test_a_repair_follows_a_return_in_that_round(provision_kits, tmp_path, is_write_first):
    provision_kits(tmp_path, 3, f"rounds = {ROUND_COUNT}\nlocal_steps = 1")
    last_step = threading.Event()

    def run_worker(index):
        if index == 2:
            run_loop(tmp_path, index, is_write_first, 15)
            wait_until(last_step.is_set)
        return run_loop(tmp_path, index, is_write_first, report_last_step=last_step.set)

    with ThreadPoolExecutor(3) as executor:
        write_counts = list(executor.map(run_worker, range(3)))

    gradmesh.export_model(tmp_path / "state-0", path := tmp_path / "model.safetensors")
    assert write_counts == [ROUND_COUNT] * 3
    assert load_file(path) == {"weight": -ROUND_COUNT, "write_count": ROUND_COUNT}


@pytest.mark.filterwarnings("ignore:the final model lacks:RuntimeWarning")
def test_a_loop_that_waits_in_an_earlier_step_takes_the_final_model(provision_kits, tmp_path):
    network = NETWORK.replace("linger_seconds = 1", "linger_seconds = 30")
    provision_kits(tmp_path, 3, f"rounds = {ROUND_COUNT}\nlocal_steps = 1\n{network}")

    def run_worker(index):
        if index == 2:
            run_loop(tmp_path, index, False, 15)
            wait_until(lambda: get_job_status(tmp_path / "kits").workers[0].state == "finished")
        return run_loop(tmp_path, index, False)

    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(run_worker, range(3))) == [ROUND_COUNT] * 3
