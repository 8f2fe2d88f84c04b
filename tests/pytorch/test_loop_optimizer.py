"""A leader whose own loop is not at the round that it steps."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR

from gradmesh.errors import GradmeshError, InputError
from gradmesh.pytorch.loop_optimizer import LoopOptimizer
from gradmesh.training.pytorch.flat_module import FlatModule


def create_leader():
    module = nn.ParameterList([torch.zeros(1), torch.zeros(1)])
    sgd = torch.optim.SGD([module[0]], lr=1.0, momentum=0.5)
    scheduler = LambdaLR(sgd, lambda position: 0.5**position)
    return module, sgd, LoopOptimizer(FlatModule(module), [sgd], [scheduler], None)


def compute_step(leader, position, edit_flag=0.0):
    gradient = np.array([1, 1, edit_flag], np.float32)
    return leader.compute_step(np.zeros(3, np.float32), gradient, position).tolist()


def test_slow_leader_uses_the_rate_of_the_stepped_round():
    _, sgd, leader = create_leader()
    for position in range(2):
        leader.start_round(position)
        leader.record_step(set(), False)
    assert compute_step(leader, 3) == [0.125, 0, 0]
    assert sgd.param_groups[0]["lr"] == 0.5


def test_state_survives_a_leader_that_has_not_added_its_group():
    (module, sgd, first), (_, _, second) = create_leader(), create_leader()
    sgd.add_param_group({"params": [module[1]], "lr": 2.0})
    first.record_step(set(), False)
    second.record_step(set(), False)
    assert compute_step(first, 0) == [1, 2, 0]
    second.load_state(first.export_state())
    assert compute_step(second, 0) == [1.5, 0, 0]
    first.load_state(second.export_state())
    assert compute_step(first, 0) == [1.75, 3, 0]


def test_restarted_leader_waits_for_the_rate_that_its_loop_sets():
    _, sgd, leader = create_leader()
    with ThreadPoolExecutor(1) as executor:
        step = executor.submit(compute_step, leader, 0)
        with pytest.raises(TimeoutError):
            step.result(timeout=0.1)
        sgd.param_groups[0]["lr"] = 0.25
        leader.record_step(set(), False)
    assert step.result() == [0.25, 0, 0]


def test_closed_loop_releases_a_waiting_step():
    _, _, leader = create_leader()
    leader.close()
    with pytest.raises(GradmeshError, match="before its first step"):
        compute_step(leader, 0)


def test_leader_with_an_empty_loader_refuses_edits_that_it_cannot_repeat():
    (_, sgd, peer), (_, _, leader) = create_leader(), create_leader()
    leader.record_step(set(), True)
    for position in range(2):
        peer.start_round(position)
        peer.record_step(set(), False)
    assert compute_step(leader, 1, peer.edit_flag) == [0.5, 0, 0]
    peer.start_round(2)
    sgd.param_groups[0]["lr"] = 0.1
    peer.record_step(set(), False)
    with pytest.raises(InputError, match="loader is empty"):
        compute_step(leader, 2, peer.edit_flag)


def test_added_parameter_outside_the_module_is_refused():
    _, sgd, leader = create_leader()
    sgd.add_param_group({"params": [nn.Parameter(torch.zeros(1))]})
    with pytest.raises(InputError, match="not in the module"):
        leader.record_step(set(), False)


@pytest.mark.parametrize(
    ("own_rate", "proposed_rate", "expected_rate"),
    [(0.5, 0.0625, 0.0625), (0.5, 0.01, 0.5), (0.5, 4, 0.5), (0.5, np.nan, 0.5), (1.0, 0.5, 1.0)],
)
def test_cosigner_follows_a_nearby_rate_if_its_loop_sets_rates(
    own_rate, proposed_rate, expected_rate
):
    (_, leader_sgd, leader), (_, sgd, cosigner) = create_leader(), create_leader()
    leader_sgd.param_groups[0]["lr"], sgd.param_groups[0]["lr"] = proposed_rate, own_rate
    for root in (leader, cosigner):
        root.record_step(set(), False)
    cosigner.load_settings(leader.propose_settings())
    assert compute_step(cosigner, 0) == [expected_rate, 0, 0]
    with pytest.raises(ValueError, match="truncated"):
        cosigner.load_settings(leader.propose_settings()[:-1])


def test_cosigner_without_rows_steps_the_parameters_that_the_leader_uses():
    (module, _, leader), (_, _, cosigner) = create_leader(), create_leader()
    leader.record_step({module[0]}, False)
    cosigner.record_step(set(), True)
    zeros = np.zeros(3, np.float32)
    for root in (leader, cosigner):
        root.load_settings(leader.propose_settings())
        compute_step(root, 0)
        assert root.compute_step(zeros, zeros, 1)[0] == 0.25
    assert cosigner.matches_state(leader.export_state())


@pytest.mark.parametrize("is_loader_empty", [False, True])
def test_round_without_zero_grad_continues_to_step_a_zeroed_parameter(is_loader_empty):
    (module, _, first), (_, _, second) = create_leader(), create_leader()
    module.zero_grad(set_to_none=False)
    first.record_step({module[0]}, False)
    second.record_step(set(), is_loader_empty)
    compute_step(first, 0)
    second.load_state(first.export_state())
    assert second.compute_step(np.zeros(3, np.float32), np.zeros(3, np.float32), 0)[0] == 0.5


def test_hook_that_the_loop_registers_sets_the_edit_flag():
    _, sgd, peer = create_leader()
    sgd.register_step_pre_hook(print)
    peer.record_setup()
    peer.record_step(set(), False)
    assert peer.edit_flag == 0
    sgd.register_step_post_hook(print)
    peer.record_step(set(), False)
    assert peer.edit_flag > 0


@pytest.mark.parametrize(
    "reset_state",
    [
        lambda sgd, _: sgd.state.clear(),
        lambda sgd, _: setattr(sgd, "state", {}),
        lambda sgd, parameter: sgd.state.pop(parameter, None),
        lambda sgd, parameter: sgd.state.__setitem__(parameter, {}),
    ],
)
def test_reset_of_the_optimizer_state_in_the_loop_is_refused(reset_state, tmp_path):
    module, sgd, leader = create_leader()
    torch.save(sgd.state_dict(), tmp_path / "checkpoint")
    sgd.load_state_dict(torch.load(tmp_path / "checkpoint", weights_only=True))
    for _ in range(2):
        assert not sgd.state[module[0]]
        leader.record_step(set(), False)
    reset_state(sgd, module[0])
    with pytest.raises(InputError, match=r"cleared or replaced optimizer\.state"):
        leader.record_step(set(), False)


def test_hook_that_steps_a_scheduler_of_the_original_optimizer_is_refused():
    _, sgd, leader = create_leader()
    scheduler = torch.optim.lr_scheduler.ExponentialLR(sgd, 0.5)
    sgd.register_step_post_hook(lambda *_: scheduler.step())
    leader.record_step(set(), False)
    with pytest.raises(InputError, match="a step hook changed param_groups"):
        compute_step(leader, 0)


@pytest.mark.xfail(strict=True, raises=InputError, reason="the snapshot may be of an earlier round")
def test_loop_reloads_the_state_dict_of_the_current_round():
    _, sgd, leader = create_leader()
    leader.record_step(set(), False)
    sgd.load_state_dict(sgd.state_dict())
    leader.record_step(set(), False)
