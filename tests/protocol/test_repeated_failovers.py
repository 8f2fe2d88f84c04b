"""Failovers do not bias a parameter whose positives are many rounds apart."""

import dataclasses
from functools import cache
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.optimizers import create_root_optimizer
from gradmesh.optimizers.handover import decode_step_count
from gradmesh.protocol import Gradient
from gradmesh.protocol.defense.smoothing import split_state
from gradmesh.protocol.exchange.root_state import decode_root_state
from gradmesh.protocol.exchange.versions import decode_version, encode_version
from gradmesh.simulation.faults import Kill
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.defaults import resolve_gradient_floor
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.learner import RestartAdapter
from tests.optimizers.test_root import create_config
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    get_final_header,
    list_cores,
    list_events,
    run_to_position,
    run_until,
)
from tests.protocol.test_replicated_state import create_restart
from tests.protocol.test_rollback import get_model

ROUND_COUNT, ROUND_ROW_COUNT, POSITIVE_INTERVAL_ROUNDS = 600, 3072, 100
LAYOUT = ParameterLayout([TensorSpec(name, (20,)) for name in ("keys", "flags")])
# A standardized rare flag has the value 10.
INPUTS = np.repeat([1, 10], 20).astype(np.float32)
POSITIVE_OFFSETS = np.tile(np.arange(0, POSITIVE_INTERVAL_ROUNDS, 5), 2)


def compute_scores(model):
    return 1 / (1 + (POSITIVE_INTERVAL_ROUNDS - 1) * np.exp(-INPUTS * model))


def compute_gradient(task):
    """Each round has one row for each parameter, and the initial model is the optimum."""
    labels = task.position % POSITIVE_INTERVAL_ROUNDS == POSITIVE_OFFSETS
    values = INPUTS * (compute_scores(task.model) - labels) / ROUND_ROW_COUNT
    return Gradient(values.astype(np.float32), 0.0, task.step_index + task.step_count)


@cache
def compute_mean_scores(restart_count):
    config = resolve_gradient_floor(create_config(rounds=ROUND_COUNT), [10**6] * 3, "workers")
    model = np.zeros(LAYOUT.parameter_count, np.float32)

    def create_learner(index):
        optimizer = RestartAdapter(create_root_optimizer(LAYOUT, config, ["keys"]), model.copy)
        return SimpleNamespace(compute_gradient=compute_gradient), optimizer

    faults = [create_restart(3, start) for start in np.linspace(0.05, 0.9, restart_count).tolist()]
    scenario = create_simulator(create_topology([3]), ROUND_COUNT, faults).scenario
    changes = {"create_learner": create_learner, "initial_model": model}
    simulator = Simulator(dataclasses.replace(scenario, **changes))
    simulator.run_until_finished()
    assert get_final_header(simulator).progress.repeated_rounds == 0
    return compute_scores(get_model(simulator)).reshape(2, -1).mean(axis=1)


@pytest.mark.parametrize(
    "restart_count",
    [
        5,
        pytest.param(
            20,
            marks=pytest.mark.xfail(
                strict=True, reason="journal/failovers-underweighted-rare-keys.md"
            ),
        ),
    ],
)
def test_restarts_keep_the_scores_of_rare_keys_and_flags(restart_count):
    np.testing.assert_allclose(compute_mean_scores(restart_count), compute_mean_scores(0), 0.02)


def assert_rollback_keeps_second_moments(simulator, fault):
    def get_version():
        return max((core.relay.version for core in list_cores(simulator)), key=lambda v: v.id)

    run_to_position(simulator, 55)
    simulator.remove_fault(fault)
    run_until(simulator, lambda: get_version().header.progress.repeated_rounds)
    state, _ = decode_root_state(get_version().latest_optimizer_state.state)
    step_count = decode_step_count(split_state(state)[1])
    assert 30 <= step_count <= get_version().header.progress.position < 44
    assert not list_events(simulator, "refused_version")


@pytest.mark.parametrize("worker_count", [6, 20], ids=["undefended", "defended"])
def test_a_rollback_after_the_loss_of_the_leader_keeps_the_second_moments(worker_count):
    simulator = create_simulator(create_topology([worker_count]), 100)
    run_to_position(simulator, 36)
    simulator.inject_fault(fault := Kill(workers=(find_leader(simulator),)))
    assert_rollback_keeps_second_moments(simulator, fault)


def test_a_savepoint_after_the_replicated_state_gets_that_state():
    simulator = create_simulator("flat", 100)
    run_to_position(simulator, 33)
    simulator.inject_fault(fault := Kill(workers=((find_leader(simulator) + 1) % 6,)))
    run_to_position(simulator, 44)
    version = simulator.workers[find_leader(simulator)].core.relay.version
    assert 32 < version.savepoint.position < version.header.number < 48
    simulator.inject_fault(restart := Kill(workers=tuple(range(6))))
    simulator.remove_fault(restart)
    assert_rollback_keeps_second_moments(simulator, fault)


@pytest.mark.parametrize("state", [None, b"another state"])
def test_a_relay_can_neither_remove_nor_replace_the_ancestors_state(state):
    simulator = create_simulator("pair", 45)
    run_to_position(simulator, 20)
    version = simulator.workers[0].core.relay.version
    encoded = encode_version(version, None)
    assert decode_version(encoded, version).ancestor_state == version.ancestor_state
    assert encode_version(version, version.header.parent).ancestor_state is None
    with pytest.raises(ValueError, match="does not have the digest"):
        decode_version(replace(encoded, ancestor_state=state), version)
