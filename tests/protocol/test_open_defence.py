"""Open bugs of the defence, in simulated weight tests."""

import dataclasses

import pytest
from msgspec.structs import replace

from gradmesh.protocol.reduce import clip_state
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import (
    create_settings,
    create_simulator,
    find_newest_node,
    get_head_index,
    list_nodes,
    run_simulator,
    run_until,
)
from tests.protocol.test_expired_checks import CHAIN, INTERVAL

# It is the first aggregator of the last site.
FORGER = 14


def scale_gradients(monkeypatch, indexes, position, scale):
    """Multiply the gradients that the workers `indexes` compute at `position`."""
    compute_gradient = QuadraticLearner.compute_gradient

    def compute_scaled_gradient(learner, task):
        gradient = compute_gradient(learner, task)
        if learner.center.argmax() in indexes and task.position == position:
            return dataclasses.replace(gradient, values=gradient.values * scale)
        return gradient

    monkeypatch.setattr(QuadraticLearner, "compute_gradient", compute_scaled_gradient)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a heavy row has that length too")
def test_one_corrupt_feature_value_names_no_worker_of_a_loop(monkeypatch):
    """Unlike a row weight, it multiplies only the gradient of that feature."""
    scale_gradients(monkeypatch, [4], 30, [1e4 if index == 4 else 1 for index in range(20)])
    settings = replace(create_settings(60), has_own_loader=True)
    assert run_simulator(create_topology([20]), settings=settings).audit().clipped_workers == ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has at most 3f workers")
def test_a_loss_spike_at_one_site_names_no_worker_of_a_short_job(monkeypatch):
    scale_gradients(monkeypatch, range(3), 10, 100)
    assert run_simulator(create_topology([3] * 7), 20).audit().clipped_workers == ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a crash also loses an answer")
def test_a_forger_that_answers_no_check_stays_barred(monkeypatch):
    monkeypatch.setattr(clip_state, "_CHECK_EXPIRY_INTERVAL", INTERVAL)
    fault = {"kind": "forged_share", "concealment": "rounding", "workers": [FORGER], "start": 0}
    simulator = create_simulator(CHAIN, 80, [fault], timing=Timing(round_seconds=0.5))

    def is_barred_after(entry_index):
        run_until(simulator, lambda: list_nodes(simulator))
        run_until(simulator, lambda: get_head_index(simulator) >= entry_index)
        return find_newest_node(simulator).state.clip_state.barred_mask >> FORGER & 1

    if not is_barred_after(INTERVAL - 2):
        pytest.fail(f"no check has barred worker {FORGER}")
    assert is_barred_after(INTERVAL + 1)
