"""A simulated job gives the values of one process, across failovers, restarts and restores."""

import math
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR

from gradmesh.protocol import TensorProfile, decode_mask
from gradmesh.protocol.progress import replica as core_replica
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Scenario, Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_settings, find_leader, get_final_state, run_to_position
from tests.protocol.slow_jobs import create_kill
from tests.pytorch import test_loop_edits as edits
from tests.pytorch.single_loop import SingleLoop
from tests.pytorch.test_optimizer_state import Attribute

ROUND_COUNT = 100


class SlowAttribute(Attribute):
    step_count = 100


# Only Adam converges. For the others, the model shows every step.
OPTIMIZERS = {
    "adagrad": lambda parameters: torch.optim.Adagrad(parameters, 0.002),
    "momentum": lambda parameters: torch.optim.SGD(parameters, 0.001, momentum=0.95),
    "custom": SlowAttribute,
    "constant_adagrad": lambda parameters: torch.optim.Adagrad(parameters, 0.002),
    "constant_adam": lambda parameters: torch.optim.Adam(parameters, 0.02),
}


def create_program(name, size):
    module = nn.ParameterList([torch.zeros(size)])
    optimizer = OPTIMIZERS[name](module.parameters())
    is_constant = name.startswith(("custom", "constant"))
    schedulers = [] if is_constant else [CosineAnnealingLR(optimizer, ROUND_COUNT)]
    return module, optimizer, schedulers


def compute_plain_model(name, size, step_count):
    module, optimizer, schedulers = create_program(name, size)
    for _ in range(step_count):
        module[0].grad = module[0].detach() - 1 / size
        for item in (optimizer, *schedulers):
            item.step()
    return module[0].detach().numpy()


def create_simulator(create_learner, size, round_count, faults=(), outbound_only=(), **changes):
    settings = create_settings(round_count, 64, reroute_rounds=round_count // 5)
    settings = msgspec.structs.replace(settings, local_steps=1, **changes)
    topology, learner = create_topology([size], outbound_only=outbound_only), create_learner(0)
    model, layout = learner.get_parameters(), learner.replica.flat_module.layout
    if layout.sparse_names:
        tensors = tuple(
            TensorProfile(
                tensor.shape[0],
                math.prod(tensor.shape[1:]),
                is_sparse=tensor.name in layout.sparse_names,
            )
            for tensor in layout.tensors
        )
        settings = msgspec.structs.replace(settings, tensors=tensors)
    plan = msgspec.convert({"faults": list(faults)}, FaultPlan)
    # The default restart would outlast these short jobs.
    options = {"faults": plan, "timing": Timing(restart_seconds=0.001)}
    return Simulator(Scenario(settings, *topology, model, create_learner, **options))


def run_job(*arguments, **options):
    """Return the final model and the number of rounds."""
    (simulator := create_simulator(*arguments, **options)).run_until_finished()
    audit = simulator.audit()
    assert (audit.violations, audit.altered_sums) == ((), ())
    model, *others = simulator.get_final_models().values()
    assert all(other.tobytes() == model.tobytes() for other in others)
    return model, get_final_state(simulator).plan.round


def record_job(create_learner, size, *arguments):
    """As `run_job`, and return the position and the contributors of each retained step."""

    def create_recorded_step(entry, item, owner):
        if owner.index == 0:
            mask = decode_mask(entry.header.round_sum.contributors)
            contributors = [index for index in range(size) if mask >> index & 1]
            steps[learners[0].replica.step_count :] = [(item.update.position, contributors)]
        return create_step(entry, item, owner)

    def create_recorded_learner(index):
        learners[index] = create_learner(index)
        return learners[index]

    create_step, learners, steps = core_replica._create_step, {}, []
    with patch.object(core_replica, "_create_step", create_recorded_step):
        # Plain PyTorch has no equivalent of a stale total.
        return *run_job(create_recorded_learner, size, *arguments, max_total_age=0), steps


def bind_program(name, size):
    def create_learner(index):
        def run_body(_):
            module[0].grad = module[0].detach() - torch.eye(size)[index]

        module, optimizer, schedulers = create_program(name, size)
        return SingleLoop(module, optimizer, run_body, schedulers)

    return create_learner


@pytest.mark.parametrize("absence", [(0.25, 0.7), (0.9, 0.97)], ids=["long", "late"])
@pytest.mark.parametrize(
    ("name", "size"), [("adagrad", 4), ("momentum", 4), ("custom", 4), ("momentum", 20)]
)
def test_restore_includes_the_optimizer(name, absence, size):
    model, _ = run_job(bind_program(name, size), size, ROUND_COUNT, [create_kill(3, *absence)])
    np.testing.assert_allclose(model, compute_plain_model(name, size, ROUND_COUNT), rtol=2e-4)


def test_late_failover_keeps_a_converged_model():
    arguments = bind_program("constant_adam", 4), 4, 400
    run_to_position(simulator := create_simulator(*arguments), 390)
    model, _ = run_job(*arguments, [create_kill(find_leader(simulator), 390 / 400, 391 / 400)])
    np.testing.assert_allclose(model, compute_plain_model("constant_adam", 4, 400), rtol=0.002)


def test_early_restart_of_a_long_job_keeps_the_optimizers_state():
    faults = [create_kill(index, 0.1, 0.11) for index in range(4)]
    model, _ = run_job(bind_program("constant_adagrad", 4), 4, 700, faults)
    np.testing.assert_allclose(model, compute_plain_model("constant_adagrad", 4, 700), rtol=0.002)


def bind_edits(scheduler_name, edit_groups):
    def create_learner(_):
        loop = edits.Loop(scheduler_name, edit_groups)
        del loop.sgd.step
        return loop.worker

    return create_learner


@pytest.mark.filterwarnings("ignore:.*optimizer.step")
@pytest.mark.parametrize("size", [4, 20], ids=["undefended", "defended"])
@pytest.mark.parametrize(
    "edit_groups",
    [edits.add_group, edits.scale_rate_at_milestones, edits.scale_rate_in_every_round],
)
def test_edits_of_a_loop_survive_new_leaders_a_restart_and_a_repeat(edit_groups, size):
    faults, plain = [create_kill(3, 0.2, 0.8)], edits.Loop("nested", edit_groups)
    model, round_count, steps = record_job(bind_edits("nested", edit_groups), size, 40, faults)
    assert round_count > 55
    plain.compute_plain_steps(40)
    rates = [[*plain.steps[position][::2], 0][:2] for position, _ in steps]
    assert {position for position, _ in steps} == set(range(40))
    np.testing.assert_allclose(1 - model, np.sum(rates, axis=0), rtol=2e-4)


@pytest.mark.filterwarnings("ignore:.*optimizer.step")
@pytest.mark.parametrize("edit_groups", [edits.edit_nothing, edits.scale_rate_in_every_round])
@pytest.mark.parametrize("kill_starts", [[], [0.02], [0.05]])
def test_job_continues_while_its_only_running_candidate_pauses(kill_starts, edit_groups):
    faults = [{"kind": "stall", "workers": [0], "start": 0.05}]
    faults += [{"kind": "kill", "workers": [1], "start": start} for start in kill_starts]
    create_learner = bind_edits("constant", edit_groups)
    run_to_position(create_simulator(create_learner, 5, 400, faults, range(len(faults), 5)), 100)


@pytest.mark.parametrize("size", [6, 20])
@pytest.mark.parametrize(
    "fault", [{"kind": "slow", "speed": 0.25}, {"kind": "partition", "start": 0.07, "end": 0.22}]
)
def test_late_worker_does_not_make_a_buffer_overshoot(fault, size):
    def create_learner(_):
        module = nn.ParameterList([torch.zeros(1)])
        module.register_buffer("maximum", torch.zeros(1))
        sgd = torch.optim.SGD(module.parameters())
        return SingleLoop(
            module, sgd, lambda position: module.maximum.clamp_(1000 * (position > 8))
        )

    assert 990 < run_job(create_learner, size, 40, [fault | {"workers": [3]}])[0].max() < 1021


def test_frozen_tensor_and_unused_rows_stay_bit_identical_with_the_defence():
    def create_learner(index):
        def run_body(position):
            if position < 8:
                ((1 + index / 26) * (dense.weight.sum() + table(torch.arange(3)).sum())).backward()
            elif index == 7:
                table(torch.tensor(2)).sum().backward()

        dense, table = nn.Linear(4, 1, bias=False), nn.Embedding(3, 2, sparse=True)
        module = nn.ModuleList([dense, table])
        nn.utils.vector_to_parameters(torch.ones(10), module.parameters())
        optimizers = [torch.optim.AdamW([dense.weight]), torch.optim.SparseAdam([table.weight])]
        return SingleLoop(module, optimizers, run_body)

    run_to_position(simulator := create_simulator(create_learner, 26, 40), 12)
    frozen = simulator.workers[0].learner.get_parameters()
    simulator.run_until_finished()
    assert (simulator.get_final_models()[0] == frozen).tolist() == [True] * 8 + [False] * 2
