import numpy as np
import pytest

torch = pytest.importorskip("torch")

from gradmesh.protocol.learning import has_unscheduled_rates  # noqa: E402
from gradmesh.pytorch.loop_optimizer import LoopOptimizer  # noqa: E402
from gradmesh.training.pytorch.flat_module import FlatModule  # noqa: E402
from gradmesh.training.pytorch.root_optimizer import (  # noqa: E402
    BufferAveragingOptimizer,
    TorchRootOptimizer,
)


class CustomAdagrad(torch.optim.Adagrad):
    pass


def test_the_summary_shows_a_rate_that_the_loop_has_set():
    module = torch.nn.Linear(1, 1)
    flat_module, sgd = FlatModule(module), torch.optim.SGD(module.parameters(), 0.1)
    loop = LoopOptimizer(flat_module, [sgd], [], None)
    root, results = BufferAveragingOptimizer(flat_module, loop), []
    for position, rate in enumerate([0.1, 0.1, 0.01, 0.01]):
        loop.start_round(position, root.export_summary())
        sgd.param_groups[0]["lr"] = rate
        loop.record_step(set(), False)
        root.load_settings(root.propose_settings())
        root.load_summary(root.export_summary())
        results.append(has_unscheduled_rates(root))
    assert results == [False, False, True, True]


@pytest.mark.parametrize(
    ("optimizer_type", "options", "expected_step"),
    [
        (torch.optim.Adagrad, {}, 0.05),
        (CustomAdagrad, {}, 0.1),
        (torch.optim.SGD, {"momentum": 0.9}, 0.1),
    ],
)
def test_a_rollback_keeps_only_known_state_without_a_direction(
    optimizer_type, options, expected_step
):
    module = torch.nn.Linear(1, 1)
    flat_module, optimizer = FlatModule(module), optimizer_type(module.parameters(), 0.1, **options)
    root, model = TorchRootOptimizer(flat_module, [optimizer], []), flat_module.create_vector()
    for position in range(3):
        root.compute_step(model, np.ones_like(model), position)
    root.discard_momentum()
    step = root.compute_step(model, np.ones_like(model), 3)
    np.testing.assert_allclose(step, expected_step, rtol=1e-4)
