"""`export` and `finish` with a program's own loop."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

import gradmesh
from gradmesh.client.authority import open_authority, sign_amendment, store_amendments
from gradmesh.client.cluster import open_cluster
from gradmesh.client.steering import change_settings
from gradmesh.provisioning.kit import write_amendments
from gradmesh.pytorch import MeshOptimizer
from gradmesh.worker.event_log import read_event_messages
from gradmesh.worker.query_handler import Query
from tests.provisioning.test_deployment import wait_for_members
from tests.workspace import wait_until

DECAY_ROUNDS, RATE = 40, 0.5


def compute_average(position):
    """Return the documented moving average of a value that each step raises by `RATE`."""
    average = 0.0
    for count in range(8, position + 1, 8):
        average += min(1, 8 / min(DECAY_ROUNDS / 2, count / 4)) * (RATE * count - average)
    return average


@pytest.mark.parametrize("mode", ['mode = "continuous"', "rounds = 100_000_000"])
def test_a_restarted_loop_is_exported_and_finished(provision_kits, workspace, mode):
    keys = f"local_steps = 1\ndecay_rounds = {DECAY_ROUNDS}\n[network]\nlinger_seconds = 5"
    provision_kits(workspace.path, 2, f"{mode}\n{keys}")
    if not (is_continuous := "continuous" in mode):
        # On a busy machine, the repair of a stall would add steps.
        change_settings(workspace.path / "kits", {"max_repair_ratio": 0})
    is_cancelled, barrier = threading.Event(), threading.Barrier(2, timeout=300)

    def run_worker(index, last_round=sys.maxsize):
        model = nn.ParameterDict({"total": torch.zeros(2, 3), "constant": torch.ones(5)})
        model.register_buffer("mask", torch.tensor([0, -torch.inf]))
        sgd = torch.optim.SGD(model.parameters(), RATE)
        with MeshOptimizer(model, sgd, f"kits/worker-{index}", f"state-{index}") as optimizer:
            while not (optimizer.is_finished or is_cancelled.is_set()):
                if optimizer.round >= last_round:
                    barrier.wait()
                    break
                assert sgd.param_groups[0]["lr"] == RATE
                model["total"].neg().sum().backward()
                optimizer.step()
        return optimizer.round, model.state_dict()

    def export_late_model():
        trained = gradmesh.export_model("kits", "export.safetensors")
        return trained if trained.position > 150 else None

    with ThreadPoolExecutor(2) as executor:
        try:
            list(executor.map(run_worker, range(2), [100, 100]))
            futures = [executor.submit(run_worker, index) for index in range(2)]
            wait_for_members(workspace, [0, 1])
            for trained in (
                wait_until(export_late_model, "a checkpoint after the restart"),
                gradmesh.export_model("state-1", "local.safetensors"),
            ):
                expected = RATE * trained.position
                expected = compute_average(trained.position) if is_continuous else expected
                assert trained.is_averaged == is_continuous and not trained.is_finished
                assert trained.model.max() == pytest.approx(expected, rel=1e-5)
            with pytest.raises(gradmesh.InputError, match="ONNX"):
                gradmesh.export_model("kits", "export.onnx")
            assert gradmesh.finish_job("kits") == DECAY_ROUNDS
            results = [future.result() for future in futures]
        finally:
            is_cancelled.set()

    assert gradmesh.export_model("state-0", "final.safetensors").is_finished
    for last_round, tensors in [*results, run_worker(0)]:
        expected = RATE * (last_round - (DECAY_ROUNDS - 1) / 2)
        assert tensors["total"].flatten().tolist() == pytest.approx([expected] * 6, rel=1e-5)
        torch.testing.assert_close(load_file("final.safetensors"), dict(tensors), rtol=0, atol=0)
    assert load_file("export.safetensors").keys() == tensors.keys()
    assert workspace.read_metadata("final.safetensors")["position"] == str(last_round)


def test_an_export_has_the_integer_buffers_that_a_loop_has_changed(provision_kits, workspace):
    provision_kits(workspace.path, 1, "rounds = 10\nlocal_steps = 1\n[network]\nlinger_seconds = 2")
    model = nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3))
    model.register_buffer("mask", torch.ones(3, dtype=torch.bool))
    with MeshOptimizer(
        model, torch.optim.Adam(model.parameters()), "kits/worker-0", "state"
    ) as job:
        while not job.is_finished:
            model.mask[1] = job.round < 5
            (model(torch.eye(3))[0] * model.mask).sum().backward()
            job.step()
    gradmesh.export_model("state", "final.safetensors")
    tensors = load_file("final.safetensors")
    torch.testing.assert_close(tensors, dict(model.state_dict()), rtol=0, atol=0)
    assert tensors["mask"].tolist() == [True, False, True]


def train_counter(index, handle_end=lambda: None):
    """Return the round in which the loop has ended."""
    model = nn.ParameterDict({"total": torch.zeros(2)})
    sgd = torch.optim.SGD(model.parameters(), RATE)
    with MeshOptimizer(model, sgd, f"kits/worker-{index}", f"state-{index}") as optimizer:
        while not optimizer.is_finished:
            model["total"].neg().sum().backward()
            optimizer.step()
        handle_end()
    return optimizer.round


def provision_short_job(provision_kits, workspace, worker_count, network):
    """Only a job that began as a continuous one can be extended. It ends in round 20."""
    training = 'mode = "continuous"\nlocal_steps = 1\ndecay_rounds = 20'
    provision_kits(workspace.path, worker_count, f"{training}\n[network]\n{network}")
    with open_authority(workspace.path / "kits") as (cluster, authority):
        kit = sign_amendment(cluster.kit, authority, "finish", cluster.membership.members[0])
        store_amendments(cluster, kit.signed_amendments)
    return kit.signed_amendments


def test_a_restarted_loop_continues_if_a_peer_brings_an_extension(provision_kits, workspace):
    amendments = provision_short_job(provision_kits, workspace, 2, "linger_seconds = 300")
    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(train_counter, range(2))) == [20, 20]
        change_settings(workspace.path / "kits", {"rounds": 60})
        write_amendments(Path("kits/worker-1"), amendments)
        outdated = executor.submit(train_counter, 1)
        wait_until(lambda: len(list(read_event_messages(Path("state-1"), "finished"))) == 2)

        assert [train_counter(0), outdated.result()] == [60, 60]


def test_a_worker_whose_loop_has_ended_exits_at_an_extension(provision_kits, workspace, caplog):
    network = "liveness_timeout_seconds = 60\nstart_timeout_seconds = 200\nlinger_seconds = 300"
    provision_short_job(provision_kits, workspace, 1, network)

    def extend_job():
        change_settings(workspace.path / "kits", {"rounds": 60})
        cluster = open_cluster(workspace.path / "kits")
        cluster.query_members(Query(cluster.kit.signed_amendments))

    assert train_counter(0, extend_job) == 20
    assert "run the program again" in caplog.text
