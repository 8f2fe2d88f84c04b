import dataclasses
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from gradmesh.protocol.exchange.blocks import compute_dither, encode_vector
from gradmesh.protocol.exchange.rebasing import BufferGradient, Rebaser
from gradmesh.protocol.exchange.totals import EncodedTotal, Total
from gradmesh.protocol.exchange.versions import VersionId
from gradmesh.training.pytorch.root_optimizer import BufferAveragingOptimizer, TorchRootOptimizer
from msgspec.structs import replace

from gradmesh.protocol import InfluenceConfig
from gradmesh.pytorch import MeshOptimizer
from gradmesh.simulation.faults import Partition
from gradmesh.simulation.simulator import Simulator
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.pytorch.buffer_averaging import encode_remaining_changes
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.gradients import GradientSum
from tests.protocol.cluster import create_settings, create_simulator, run_to_position
from tests.protocol.test_budget import list_leaves


def test_repeated_total_of_a_slow_worker_does_not_overshoot(provision_kits, tmp_path):
    provision_kits(tmp_path, 3, "rounds = 2000\nlocal_steps = 1")
    maxima, optimizers = [], []

    def run_worker(index):
        model = torch.nn.ParameterList([torch.zeros(100)])
        model.register_buffer("maximum", torch.zeros(1))
        paths = tmp_path / f"kits/worker-{index}", tmp_path / f"state-{index}"
        optimizer = MeshOptimizer(model, torch.optim.SGD(model.parameters()), *paths)
        optimizers.append(optimizer)
        # Worker 2 stays connected, but never finishes its second gradient.
        while optimizer.round < (1 if index == 2 else 40):
            maxima.append(model.maximum.item())
            model.maximum.clamp_(min=1000)
            time.sleep(0.01)
            optimizer.step()

    try:
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(run_worker, range(3)))
    finally:
        for optimizer in optimizers:
            optimizer.close()
    assert 990 < max(maxima) < 1021


@pytest.mark.parametrize("topology", ["flat", "two_levels"])
def test_reused_push_of_a_silent_worker_does_not_overshoot(topology):
    settings = replace(create_settings(40), influence=InfluenceConfig(enabled=False))
    scenario = create_simulator(topology, settings=settings).scenario
    module = torch.nn.ParameterList([torch.zeros(1)])
    module.register_buffer("maximum", torch.zeros(1))
    flat_module = FlatModule(module)

    def compute_gradient(task):
        gradient_sum = GradientSum(flat_module, task.model)
        module.maximum.clamp_(min=1000)
        gradient_sum.add_gradients()
        values, compute_changes = gradient_sum.compute_mean(), gradient_sum.bind_buffer_changes()
        next_step_index = task.step_index + task.step_count
        return BufferGradient(values, 0.0, next_step_index, compute_changes=compute_changes)

    def create_learner(index):
        root = TorchRootOptimizer(flat_module, [torch.optim.SGD(module.parameters())], [])
        source = SimpleNamespace(compute_gradient=compute_gradient)
        return source, BufferAveragingOptimizer(flat_module, root)

    model = flat_module.create_vector()
    scenario = dataclasses.replace(scenario, create_learner=create_learner, initial_model=model)
    simulator = Simulator(scenario)
    run_to_position(simulator, 3)
    simulator.inject_fault(fault := Partition(workers=(list_leaves(simulator)[0],)))
    run_to_position(simulator, 9)
    simulator.remove_fault(fault)
    simulator.run_until_finished()
    assert 990 < simulator.get_final_models()[0].max() < 1021


@pytest.mark.parametrize("bits", [4, 8, 16, 64])
def test_rebased_share_has_only_the_remaining_change(bits):
    layout = ParameterLayout(
        [TensorSpec("weight", (130,), False), TensorSpec("buffer", (3,), False)]
    )
    changes = {"buffer": (np.zeros(3, np.float32), np.full(3, 3, np.float32))}
    values = np.float32([*range(130), -3, -3, -3])
    compute_changes = partial(encode_remaining_changes, layout, changes)
    gradient = BufferGradient(values, 0, 1, compute_changes=compute_changes)
    encode_values = partial(encode_vector, bits=bits, dither=compute_dither(0, 5))
    model = np.float32([0] * 130 + [0, 1, 9])
    version = SimpleNamespace(id=VersionId(1, 5), state=SimpleNamespace(model=model))
    total = EncodedTotal(Total(0, 0, 1, 1.0, 0, 0.0), encode_values(values))
    rebased = Rebaser(gradient, np.arange(130, 133), 0).rebase_total(total, version)
    assert rebased.share == encode_values(np.float32([*range(130), -3, -1, 0]))
