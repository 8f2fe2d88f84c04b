"""A restarted worker continues its gradient average, so the roots' inversion stays exact."""

import dataclasses
import functools
import random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.kernels.shares import decode_share
from gradmesh.protocol.exchange.contributor import Contributor
from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.simulation.weight_test import QuadraticSource, create_topology
from tests.protocol.cluster import (
    create_settings,
    create_simulator,
    run_to_position,
)
from tests.protocol.test_rollback import create_training, get_model

# All 32 rounds wait for fresh totals, so the model does not depend on timing.
WORKER_COUNT, ROUND_COUNT = 20, 32


def create_job(positive_rate=0.0):
    settings = replace(create_settings(ROUND_COUNT, 64), positive_rate=positive_rate)
    training = create_training(ROUND_COUNT, "sgd")
    return create_simulator(create_topology([WORKER_COUNT]), settings=settings, training=training)


@functools.cache
def compute_expected_model(positive_rate):
    simulator = create_job(positive_rate)
    simulator.run_until_finished()
    return get_model(simulator)


def restart_workers(simulator, worker_count):
    for index in range(worker_count):
        simulator.workers[index].kill(is_power_loss=True)


@pytest.mark.parametrize(
    ("worker_count", "position", "positive_rate"),
    [(20, 15, 0.0), (10, 15, 0.0), (20, 12, 0.05), (10, 13, 0.05)],
)
def test_a_restart_keeps_the_fault_free_model(worker_count, position, positive_rate):
    simulator = create_job(positive_rate)
    run_to_position(simulator, position)
    restart_workers(simulator, worker_count)
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator), compute_expected_model(positive_rate), 1e-5)


@pytest.fixture(scope="module")
def recorded_rounds():
    """Return worker 0's settings, and its durable states after its pushes in rounds 10 and 11."""
    simulator, states = create_job(), []
    run_to_position(simulator, 5)
    core = simulator.workers[0].core
    for number in (10, 11):
        while core.committer.durable.totals[-1].total.version_number < number:
            simulator.queue.run_for(1e-4)
        states.append(core.committer.durable)
    return core.settings, states


def compute_total_after_restart(settings, totals, versions):
    """Only the gradient for the last of `versions` is correct, as in a restarted PyTorch loop."""
    source = QuadraticSource(np.eye(WORKER_COUNT, dtype=np.float32)[0])

    def compute_gradient(task):
        model, step_index = versions[-1].state.model, versions[-1].get_step_index(0)
        return source.compute_gradient(
            dataclasses.replace(task, model=model, step_index=step_index)
        )

    loop = SimpleNamespace(compute_gradient=compute_gradient)
    contributor = Contributor(settings, 0, loop, np.zeros(0, np.intp))
    contributor.recovered_totals, contributor.is_defended = totals, True
    for version in versions:
        action = contributor.start_gradient(version, 1.0, 0.0, 0.0)
        action.finish(action.run(), 0.0)
    return contributor.get_total(versions[-1])


def test_a_gradient_for_an_outdated_version_does_not_enter_the_average(recorded_rounds):
    settings, (old, new) = recorded_rounds
    total = compute_total_after_restart(settings, old.totals, [old.version, new.version])
    actual, expected = (decode_share(item.share, 64) for item in (total, new.totals[-1]))
    np.testing.assert_allclose(actual, expected, rtol=1e-5)


@pytest.mark.parametrize(
    ("logged_rounds", "expected_horizon"), [(0, 1), (5, (ROUND_COUNT - 11) / 4)]
)
def test_only_a_later_rollback_discards_the_logged_average(
    recorded_rounds, logged_rounds, expected_horizon
):
    settings, (old, new) = recorded_rounds

    def set_repeated_rounds(version, round_count):
        progress = replace(version.header.progress, repeated_rounds=round_count)
        return dataclasses.replace(version, header=replace(version.header, progress=progress))

    totals = tuple(replace(total, repeated_rounds=logged_rounds) for total in old.totals)
    logged = compute_total_after_restart(
        settings, totals, [set_repeated_rounds(old.version, logged_rounds)]
    )
    total = compute_total_after_restart(settings, (logged,), [set_repeated_rounds(new.version, 5)])
    assert total.total.horizon == pytest.approx(expected_horizon)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its log had its average")
def test_a_lost_log_keeps_the_fault_free_model():
    simulator = create_job()
    run_to_position(simulator, 15)
    restart_workers(simulator, WORKER_COUNT)
    simulator.workers[0].disk = SimulatedDisk(random.Random(0))
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator), compute_expected_model(0.0), 1e-5)
