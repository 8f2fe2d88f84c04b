"""A loop may read the job's optimizer state, and is refused if it edits an entry."""

import copy
import pickle
import threading

import pytest
import torch
from torch import nn

from gradmesh.errors import InputError
from gradmesh.pytorch.loop_optimizer import LoopOptimizer
from gradmesh.training.pytorch.flat_module import FlatModule
from tests.pytorch.test_loop_optimizer import compute_step, create_leader
from tests.pytorch.test_training_scripts import run_workers, start_worker


def zero_entries(state, _):
    for entry in state.values():
        entry["momentum_buffer"].data.zero_()


def clear_entries(state, _):
    for _, entry in state.items():
        entry.clear()


def delete_entry(state, parameter):
    if parameter in state:
        del state[parameter]


def replace_entries(state, _):
    for parameter in state:
        state[parameter] = {}


def replace_item(state, parameter):
    state[parameter]["momentum_buffer"] = None


def run_rounds(use_state):
    module, sgd, leader = create_leader()
    leader.get_job_state = leader.export_state
    for position in range(3):
        leader.start_round(position)
        use_state(sgd, module[0])
        leader.record_step(set(), False)
        compute_step(leader, position)
    return module, sgd


@pytest.mark.parametrize(
    "reset_state", [zero_entries, clear_entries, delete_entry, replace_entries, replace_item]
)
def test_reset_of_each_entry_is_refused(reset_state):
    with pytest.raises(InputError, match=r"replaced optimizer\.state"):
        run_rounds(lambda sgd, parameter: reset_state(sgd.state, parameter))


def test_loop_may_move_and_copy_the_entries_and_add_its_own_items():
    def use_state(sgd, parameter):
        for entry in sgd.state.values():
            entry.update(copy.deepcopy(entry))
        sgd.state[parameter]["count"] = sgd.state[parameter].get("count", 0) + 1
        pickle.dumps(copy.deepcopy(sgd))

    module, sgd = run_rounds(use_state)
    assert sgd.state[module[0]] == {"momentum_buffer": 1.75, "count": 3}


def test_checkpoints_and_later_jobs_have_no_entry_of_the_job():
    module, sgd = run_rounds(lambda sgd, _: pickle.dumps(sgd))
    assert sgd.state
    assert not sgd.state_dict()["state"]
    leader = LoopOptimizer(FlatModule(module), [sgd], [], None)
    leader.record_step(set(), False)
    assert compute_step(leader, 0)[0] == sgd.param_groups[0]["lr"]


def test_every_worker_reads_the_state_of_the_job_and_refuses_a_reset(provision_kits, tmp_path):
    provision_kits(tmp_path, 2, "rounds = 20\nlocal_steps = 1\n[network]\nreroute_rounds = 3")

    def run_loop(optimizer, sgd, parameter):
        while not optimizer.is_finished:
            if optimizer.round >= 8:
                assert sgd.state[parameter]["momentum_buffer"] == 2 - 0.5**7
                zero_entries(sgd.state, parameter)
            parameter.backward()
            optimizer.step()

    def run_worker(index):
        module = nn.ParameterList([torch.zeros(1)])
        sgd = torch.optim.SGD(module.parameters(), 1.0, momentum=0.5)
        refusal = pytest.raises(InputError, match=r"replaced optimizer\.state")
        with start_worker(tmp_path, index, module, sgd) as optimizer:
            with refusal:
                run_loop(optimizer, sgd, module[0])
            barrier.wait(60)

    barrier = threading.Barrier(2)
    run_workers(run_worker, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the final version has no state")
def test_finished_job_has_its_optimizer_state(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 3\nlocal_steps = 1")
    sgd = torch.optim.SGD(module := nn.ParameterList([torch.zeros(1)]), 1.0, momentum=0.5)
    with start_worker(tmp_path, 0, module, sgd) as optimizer:
        while not optimizer.is_finished:
            module[0].backward()
            optimizer.step()
    assert sgd.state
