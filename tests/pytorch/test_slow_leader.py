"""A leader steps a round only after its own loop has run that round."""

import time
from functools import partial

import msgspec
import numpy as np
import pytest
import torch
from gradmesh.pytorch.loop_optimizer import LoopOptimizer
from gradmesh.training.pytorch.root_optimizer import BufferAveragingOptimizer
from torch import nn

from gradmesh.protocol import Gradient
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.pytorch.flat_module import FlatModule
from tests.protocol.cluster import TOPOLOGIES, create_settings, list_cores, run_to_position
from tests.pytorch.test_training_scripts import run_workers, start_worker


def create_recording_optimizer(steps, *arguments):
    """Return a `LoopOptimizer` that appends the round and the size of each step to `steps`."""

    class RecordingOptimizer(LoopOptimizer):
        def compute_step(self, model, gradient, position):
            # SGD's step does not depend on the model, and at 0 it has no cancellation error.
            step = super().compute_step(np.zeros_like(model), gradient, position)
            steps.append((position, float(step[0])))
            return step

    return RecordingOptimizer(*arguments)


def assert_equal_steps(steps, model, edit_rounds, round_count):
    rates = np.cumprod([0.99 if position in edit_rounds else 1 for position in range(400)])
    assert {position for position, _ in steps} >= set(range(round_count))
    for position, step in steps:
        assert step == pytest.approx(rates[position], abs=1e-6), position
    assert model == pytest.approx(-rates[:round_count].sum(), rel=1e-5)


def test_slow_leader_multiplies_the_rate_in_every_round(provision_kits, tmp_path, monkeypatch):
    create_optimizer = partial(create_recording_optimizer, steps := [])
    monkeypatch.setattr("gradmesh.pytorch.round_loop.LoopOptimizer", create_optimizer)
    provision_kits(tmp_path, 3, "rounds = 200\nlocal_steps = 1\n[network]\nreroute_rounds = 15")

    def run_worker(index):
        module = nn.ParameterList([torch.zeros(1)])
        sgd = torch.optim.SGD(module.parameters(), 1.0)
        with start_worker(tmp_path, index, module, sgd) as optimizer:
            while not optimizer.is_finished:
                optimizer.param_groups[0]["lr"] *= 0.99
                time.sleep(0.15 * (index == 0 and optimizer.round < 60))
                module[0].backward()
                optimizer.step()
        return module[0].item()

    for model in run_workers(run_worker, 3):
        assert_equal_steps(steps, model, range(200), 200)


def simulate_loop(topology, fault, edit_rounds, other_faults=()):
    """Compare the first 100 of 400 steps with PyTorch's. Each edit lowers the rate by 1%."""
    steps = []

    class LoopSource:
        def __init__(self, index):
            self._index, flat_module = index, FlatModule(nn.ParameterList([torch.zeros(1)]))
            self._sgd = torch.optim.SGD(flat_module.module.parameters(), 1.0)
            self._loop = create_recording_optimizer(steps, flat_module, [self._sgd], [], None)
            self.learner = self, BufferAveragingOptimizer(flat_module, self._loop)

        def compute_gradient(self, task):
            header = simulator.workers[self._index].core.relay.version.header
            if self._loop.start_round(task.position, header.optimizer_summary) in edit_rounds:
                self._sgd.param_groups[0]["lr"] *= 0.99
            self._loop.record_step(set(), False)
            if self._loop.needs_rerun:
                return self.compute_gradient(task)
            return Gradient(np.ones(1, np.float32), 1.0, task.step_index + task.step_count)

    scenario = Scenario(
        create_settings(400),
        *(TOPOLOGIES[topology] if isinstance(topology, str) else topology),
        np.zeros(1, np.float32),
        lambda index: LoopSource(index).learner,
        faults=msgspec.convert({"faults": [fault, *other_faults]}, FaultPlan),
    )
    run_to_position(simulator := Simulator(scenario), 100)
    version = max((core.relay.version for core in list_cores(simulator)), key=lambda item: item.id)
    assert fault.get("speed") or version.header.progress.repeated_rounds == 0
    assert_equal_steps(steps, version.state.model[0], edit_rounds, 100)


PAUSE = {"kind": "stall", "start": 0.05}


@pytest.mark.parametrize("fault", [PAUSE, {"kind": "slow", "speed": 0.1}])
@pytest.mark.parametrize("edit_rounds", [range(400), [33, 77]])
def test_no_slow_or_paused_worker_changes_the_rates(fault, edit_rounds):
    for index in range(6):
        simulate_loop("flat", fault | {"workers": [index]}, edit_rounds)


def test_pause_from_the_first_round_of_a_term_causes_no_rollback():
    simulate_loop("flat", PAUSE | {"workers": [0], "start": 0.15}, range(400))


AWAITED_PAUSE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its loop may edit the rate"
)


@AWAITED_PAUSE
def test_job_continues_while_the_loop_of_its_only_candidate_pauses():
    simulate_loop("outbound_only", PAUSE | {"workers": [5]}, [])


@AWAITED_PAUSE
@pytest.mark.parametrize("kill_start", [0.02, 0.05])
def test_job_continues_while_its_only_running_candidate_pauses(kill_start):
    topology = create_topology([5], outbound_only=[2, 3, 4])
    kill = {"kind": "kill", "workers": [1], "start": kill_start}
    simulate_loop(topology, PAUSE | {"workers": [0]}, [], [kill])


def test_only_candidate_waits_for_a_paused_loop_that_has_edited_its_rate():
    with pytest.raises(AssertionError, match="not reached"):
        simulate_loop("outbound_only", PAUSE | {"workers": [5]}, range(400))


@pytest.mark.parametrize("edit_rounds", [[], [33], range(400)])
def test_job_resumes_with_every_edit_after_a_pause_of_its_only_candidate(edit_rounds):
    simulate_loop("outbound_only", PAUSE | {"workers": [5], "end": 0.15}, edit_rounds)
