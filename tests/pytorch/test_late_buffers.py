import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from gradmesh.protocol.exchange.aggregator import HOLD_ROUNDS
from gradmesh.protocol.exchange.blocks import compute_dither, encode_vector
from gradmesh.protocol.exchange.rebasing import BufferGradient, Rebaser
from gradmesh.protocol.exchange.totals import EncodedTotal, Total
from gradmesh.protocol.exchange.versions import VersionId
from gradmesh.pytorch import MeshOptimizer
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.pytorch.buffer_averaging import encode_remaining_changes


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
    # On a loaded machine, the leader may repeat a held total, which grows the buffer by 4 / 3.
    assert 990 < max(maxima) < 1000 * (1 + 4 / 3) ** HOLD_ROUNDS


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
