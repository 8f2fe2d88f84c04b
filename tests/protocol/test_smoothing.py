"""Workers average their gradients, and no optimizer notices."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import InfluenceConfig
from gradmesh.protocol.defense.smoothing import GradientSmoother, SmoothingInverter, split_state
from gradmesh.protocol.exchange.summing import compute_numerators
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import (
    create_settings,
    create_simulator,
    find_leader,
    list_cores,
    run_to_position,
)
from tests.protocol.parents import LIAR, OTHERS, PARENT, ROSTER, VERSION, Parent, create_push

EXACT_INDEXES = np.array([1])


def test_rows_that_are_read_again_count_once():
    smoother = GradientSmoother(EXACT_INDEXES)
    for value, steps in [(1.0, range(2)), (100.0, range(2, 4)), (4.0, range(2, 3))]:
        step_count = smoother.smooth_gradient(values := np.full(2, value), steps, 20)
    assert (values.tolist(), step_count) == ([2, 4], 3)


def test_the_inversion_restores_each_gradient_and_leaves_buffers_unchanged():
    smoother, inverter = GradientSmoother(EXACT_INDEXES), SmoothingInverter()
    for index, gradient in enumerate(np.random.default_rng(0).normal(size=(12, 2))):
        horizon = smoother.smooth_gradient(total := gradient.copy(), range(index, index + 1), 5)
        assert total[1] == gradient[1]
        np.testing.assert_allclose(inverter.invert_mean(total, horizon, EXACT_INDEXES), gradient)


@pytest.mark.parametrize("is_calibration", [False, True])
def test_only_a_gradient_stays_in_the_sum_after_its_round(is_calibration):
    inbox, push = Parent(PARENT).inbox, create_push(LIAR, PARENT)
    (entry,) = push.entries
    entry = replace(entry, total=replace(entry.total, is_calibration=is_calibration))
    inbox.add_push(replace(push, entries=(entry,)), 0)
    assert len(inbox.select_pushes()[0]) == 2
    version = dataclasses.replace(VERSION, header=replace(VERSION.header, term=1, number=1))
    inbox.start_round(version)
    assert len(inbox.select_pushes()[0]) == 2 - is_calibration


def test_a_malformed_state_is_ignored():
    inverter = SmoothingInverter()
    inverter.invert_mean(np.ones(3, np.float32), 1, EXACT_INDEXES)
    mean, optimizer_state = split_state(state := inverter.join_state(b"moments"))
    assert (mean.tolist(), optimizer_state) == ([1, 1, 1], b"moments")
    for malformed in (state[:3], state[:20], b"\3" + state[1:], state[:8] + b"\xff" * 8):
        assert split_state(malformed) == (None, None)


def test_an_optimizer_with_momentum_takes_the_same_steps_with_the_defense():
    training = TrainingConfig(rounds=100, optimizer="momentum", learning_rate=0.1)
    models, horizons = [], []
    for enabled in (False, True):
        settings = replace(
            create_settings(100, 64, reroute_rounds=4), influence=InfluenceConfig(enabled=enabled)
        )
        simulator = create_simulator("six_sites", settings=settings, training=training)
        run_to_position(simulator, 15)
        core = max(list_cores(simulator), key=lambda core: core.relay.version.id)
        models.append(core.relay.version.state.model)
        horizons.append(round(core.committer.pending.totals[-1].total.horizon))
    assert horizons == [1, 10]
    # A handover rounds the momentum to 8 bits.
    np.testing.assert_allclose(*models, rtol=5e-3)


def test_a_worker_that_is_always_late_misses_no_round_after_a_calibration():
    settings = replace(create_settings(100), positive_rate=0.05)
    simulator = create_simulator(create_topology([20]), settings=settings)
    simulator._get_latency = lambda *indexes: 0.02 if 19 in indexes else 0.0005
    run_to_position(simulator, 31)
    for position in range(32, 38):
        run_to_position(simulator, position)
        tally = simulator.workers[find_leader(simulator)].core.relay.version.state.tally
        assert not tally["absent_rounds"].any()


def test_the_inversion_does_not_amplify_an_absence_or_a_return():
    simulator, values = create_simulator(create_topology([20]), 1000), []
    run_to_position(simulator, 65)
    leader = find_leader(simulator)
    victim, optimizer = (leader + 1) % 20, simulator.workers[leader].core._stepper.optimizer
    compute_step = optimizer.compute_step

    def record_gradient(model, gradient, position):
        values.append(abs(gradient[victim]))
        return compute_step(model, gradient, position)

    optimizer.compute_step = record_gradient
    simulator.workers[victim].kill(is_power_loss=False)
    run_to_position(simulator, 85)
    assert 0.8 / 20 < max(values) < 2 / 20


def test_a_push_that_is_lost_after_a_calibration_causes_no_absence():
    settings, states = replace(create_settings(300), positive_rate=0.05), []
    simulator = create_simulator(
        create_topology([20]), settings=settings, messages={"loss_rate": 0.1}
    )
    for position in (12, 13, 14):
        run_to_position(simulator, position)
        states.append(simulator.workers[find_leader(simulator)].core.relay.version.state)
        assert not states[-1].tally["absent_rounds"].any()
    np.testing.assert_array_equal(states[0].model, states[1].model)


def test_a_calibration_stalls_no_round():
    settings, times = replace(create_settings(300), positive_rate=0.05), []
    simulator = create_simulator("six_sites", settings=settings)
    for position in range(8, 16):
        run_to_position(simulator, position)
        times.append(simulator.queue.now)
    assert np.diff(times).max() < 2 * np.median(np.diff(times))


def test_workers_compute_a_fresh_total_for_a_validation_after_a_calibration():
    settings = replace(create_settings(300), positive_rate=0.05, validation_rounds=5)
    simulator = create_simulator(create_topology([20]), settings=settings)
    run_to_position(simulator, 6)
    version = simulator.workers[find_leader(simulator)].core.relay.version
    assert np.isfinite(np.frombuffer(version.delta.validation_losses, "<f4")).sum() > 15


@pytest.mark.parametrize("is_calibration", [False, True])
def test_only_a_sum_that_expires_with_the_calibration_omits_gradients(is_calibration):
    pushes = [create_push(index, PARENT) for index in (PARENT, *OTHERS[:2])]
    (entry,) = pushes[0].entries
    entry = replace(entry, total=replace(entry.total, is_calibration=is_calibration))
    pushes[0] = replace(pushes[0], entries=(entry,))
    settings = replace(create_settings(9), positive_rate=0.05)
    expected = dict.fromkeys(OTHERS[:2], 0) if is_calibration else {}
    assert compute_numerators(pushes, VERSION, ROSTER, settings)[0] == expected
