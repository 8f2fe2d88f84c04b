"""A job with absences ends at the fault-free job's model, however slowly that model forgets."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.client.status import get_repeat_position
from gradmesh.optimizers import create_root_optimizer
from gradmesh.protocol import Amendment, Gradient, Member, create_status
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.learner import RestartAdapter
from gradmesh.worker.events import ChangeDetector
from gradmesh.worker.publication import describe_version
from tests.protocol.cluster import (
    TOPOLOGIES,
    create_settings,
    create_simulator,
    get_final_header,
    run_simulator,
    run_to_position,
    run_until,
)

# None of these converges, so the model shows every missed step.
SLOW_OPTIMIZERS = {
    "sgd": ("constant", 1.0),
    "momentum": ("cosine", 2.0),
    "adam": ("quadratic", 0.3),
    "soap": ("linear", 0.2),
    "adamw": ("quartic", 0.5),
}


def create_training(rounds, optimizer="sgd"):
    schedule, rate_sum = SLOW_OPTIMIZERS[optimizer]
    rate = rate_sum / rounds
    return TrainingConfig(rounds=rounds, optimizer=optimizer, schedule=schedule, learning_rate=rate)


def create_kill(index, start, end=None):
    return {"kind": "kill", "workers": [index], "start": start} | ({"end": end} if end else {})


def run_job(faults=(), rounds=300, optimizer="sgd", topology="flat", **options):
    training = create_training(rounds, optimizer)
    return run_simulator(topology, rounds, faults, training=training, **options)


def get_model(simulator):
    return simulator.get_final_models()[0]


def assert_fault_free_result(faults, **options):
    simulator = run_job(faults, **options)
    models = get_model(simulator), get_model(run_job(**options))
    np.testing.assert_allclose(*(model / model.max() for model in models), rtol=0.02)
    losses = (np.square(model - np.eye(len(model))).sum(axis=1) for model in models)
    np.testing.assert_allclose(*losses, rtol=0.02)
    assert simulator.audit().verdict == "passed"
    return get_final_header(simulator).progress


@pytest.mark.parametrize("optimizer", SLOW_OPTIMIZERS)
@pytest.mark.parametrize(("start", "end"), [(0.0, 0.5), (0.1, 0.98), (0.4, 0.45)])
def test_a_returned_worker_has_its_fault_free_result(optimizer, start, end):
    progress = assert_fault_free_result([create_kill(1, start, end)], optimizer=optimizer)
    assert progress.repeated_rounds < 300 * (end - start) + 20


@pytest.mark.parametrize("optimizer", ["momentum", "adam", "soap"])
def test_a_rollback_restores_a_built_in_optimizer_across_handovers(optimizer):
    options = {"rounds": 100, "optimizer": optimizer, "network": {"reroute_rounds": 20}}
    simulator = run_job([create_kill(3, 0.25, 0.7)], **options)
    assert get_final_header(simulator).progress.repeated_rounds > 40
    np.testing.assert_allclose(get_model(simulator), get_model(run_job(**options)), rtol=1e-3)


@pytest.mark.parametrize("rounds", [30, 100])
def test_a_defended_job_repairs_an_absence_from_most_of_it(rounds):
    topology = create_topology([20])
    assert_fault_free_result([create_kill(1, 0.0, 0.9)], rounds=rounds, topology=topology)


def test_overlapping_absences_share_one_rollback():
    progress = assert_fault_free_result([create_kill(1, 0.3, 0.5), create_kill(2, 0.4, 0.6)])
    assert progress.repeated_rounds < 110


def test_the_savepoint_survives_the_restart_of_every_worker():
    restart = {"kind": "kill", "workers": [0, 2, 3, 4, 5], "start": 0.6, "end": 0.6}
    progress = assert_fault_free_result([create_kill(1, 0.4, 0.7), restart])
    assert progress.repeated_rounds < 110


@pytest.mark.parametrize(("start", "end"), [(0.0, 0.9), (0.3, 0.4)])
def test_early_stopping_selects_among_versions_with_all_workers(start, end):
    settings = replace(create_settings(300), validation_rounds=10)
    assert_fault_free_result([create_kill(1, start, end)], settings=settings, best_position=300)


def test_a_worker_that_never_returns_does_not_prevent_the_repair_of_another():
    departure = create_kill(2, 0.2)
    simulator = run_job([departure, create_kill(1, 0.3, 0.6)])
    model = np.delete(get_model(simulator), 2)
    np.testing.assert_allclose(model, model.max(), rtol=0.02)
    assert simulator.audit().missing_workers == (2,)


def test_a_removed_worker_has_no_share_and_an_added_one_its_full_share():
    _, members = TOPOLOGIES["flat"]
    amendments = [
        (0.4, Amendment(1, "add", Member(6, "site-0"))),
        (0.6, Amendment(2, "remove", members[3])),
    ]
    simulator = run_job(amendments=amendments, added_worker_count=1)
    model = get_model(simulator)
    np.testing.assert_allclose(model / model.max(), [1, 1, 1, 0, 1, 1, 1], atol=0.02)
    assert simulator.audit().verdict == "passed"
    assert get_final_header(simulator).progress.repeated_rounds <= 300


def test_a_removal_from_a_short_job_gives_the_model_of_a_job_without_that_worker():
    simulator = run_job(
        [], 20, "adamw", amendments=[(0.5, Amendment(1, "remove", Member(5, "site-0")))]
    )
    expected_model = get_model(run_job([], 20, "adamw", create_topology([5])))
    np.testing.assert_allclose(get_model(simulator)[:5], expected_model, rtol=1e-3)


def test_an_addition_during_a_long_warmup_restarts_the_job():
    training = replace(create_training(200), schedule="linear", warmup_fraction=0.9)
    amendments = [(0.055, Amendment(1, "add", Member(3, "site-0")))]
    restart = {"kind": "kill", "workers": [0, 1, 2], "start": 0.055, "end": 0.055}
    options = {"training": training, "amendments": amendments, "added_worker_count": 1}
    model = get_model(run_simulator(create_topology([3]), 200, [restart], **options))
    np.testing.assert_allclose(model, model[0], rtol=1e-3)


def test_an_early_removal_leaves_nothing_of_that_worker():
    amendments = [(0.002, Amendment(1, "remove", Member(2, "site-0")))]
    simulator = run_job([], 600, topology=create_topology([3]), amendments=amendments)
    assert abs(get_model(simulator)[2]) < 1e-5 and simulator.audit().verdict == "passed"
    assert get_final_header(simulator).progress.repeated_rounds < 12


def test_an_absence_that_later_rounds_outweigh_repeats_nothing():
    progress = assert_fault_free_result([create_kill(1, 0.1, 0.102)], rounds=1500)
    assert progress.repeated_rounds == 0


def test_a_calibration_at_a_validation_does_not_reset_the_model():
    settings = replace(create_settings(2000), validation_rounds=20, positive_rate=0.03)
    # The loss then falls fast enough for position 160 to be the best.
    training = replace(create_training(2000), learning_rate=0.002, schedule="linear")
    options = {"settings": settings, "training": training, "best_position": 2000}
    faults = [create_kill(3, 0.05, 0.065)]
    scenario = create_simulator(create_topology([20]), faults=faults, **options).scenario
    simulator = Simulator(dataclasses.replace(scenario, initial_model=scenario.initial_model + 1))
    run_to_position(simulator, 155)
    run_until(simulator, lambda: not 150 < simulator.workers[0].get_position() < 170)
    assert simulator.workers[0].get_position() == 170


def test_a_returned_worker_has_its_result_although_the_rates_are_unknown():
    training = create_training(300, "momentum")
    scenario = create_simulator("flat", 300, [create_kill(1, 0.5, 0.8)], training=training).scenario

    def create_learner(index):
        source, optimizer = scenario.create_learner(index)
        optimizer.get_rate_factor = lambda position: 1.0
        return source, optimizer

    simulator = Simulator(dataclasses.replace(scenario, create_learner=create_learner))
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator), get_model(simulator).max(), rtol=0.02)
    assert simulator.audit().verdict == "passed"


@pytest.mark.parametrize(("edit_position", "departures"), [(155, []), (0, [create_kill(5, 0.052)])])
def test_a_short_absence_before_an_unknown_drop_of_the_rate_is_repaired(edit_position, departures):
    scenario = create_simulator("flat", 1500, [*departures, create_kill(1, 0.1, 0.102)]).scenario

    def create_learner(index):
        source, optimizer = scenario.create_learner(index)
        optimizer.get_rate_factor = lambda position: 1.0
        summary = bytearray()

        def load_summary(content):
            summary[:] = content

        def compute_step(model, gradient, position):
            load_summary(b"lr" * (position >= edit_position))
            return gradient * (0.05 if position < 155 else 5e-4)

        optimizer.load_summary, optimizer.export_summary = load_summary, lambda: bytes(summary)
        optimizer.compute_step = compute_step
        optimizer.has_unscheduled_rates = lambda: bool(summary)
        optimizer.compute_rate_ratio = lambda position: 1.0 if position < 155 else 0.01
        return source, optimizer

    simulator = Simulator(dataclasses.replace(scenario, create_learner=create_learner))
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator)[:5], get_model(simulator).max(), rtol=0.02)


def test_a_rollback_is_logged():
    simulator = create_simulator("flat", 300, [create_kill(1, 0.3, 0.5)])
    run_to_position(simulator, 10)
    detector = ChangeDetector(simulator.workers[0].core)
    run_to_position(simulator, 200)
    assert [log.event for log in detector.list_changes()] == ["repeat"]
    assert not detector.list_changes()


@pytest.mark.parametrize("start", [0.0, 0.2], ids=["initial_model", "savepoint"])
def test_the_model_has_each_minibatch_once_after_a_rollback(start):
    training = replace(create_training(100), learning_rate=1.0)
    faults = [create_kill(3, start, 0.6)]
    scenario = create_simulator("flat", 100, faults, training=training).scenario
    # The model has one parameter for each minibatch of each worker.
    shape = (6, 200 * scenario.settings.local_steps)
    initial_model = np.zeros(np.prod(shape), np.float32)

    def create_learner(index):
        def compute_gradient(task):
            values, end = np.zeros(shape, np.float32), task.step_index + task.step_count
            values[index, task.step_index : end] = -1
            return Gradient(values.ravel(), 0.0, end, 1.0)

        layout = ParameterLayout([TensorSpec("counts", initial_model.shape)])
        optimizer = RestartAdapter(create_root_optimizer(layout, training), initial_model.copy)
        return SimpleNamespace(compute_gradient=compute_gradient), optimizer

    changes = {"create_learner": create_learner, "initial_model": initial_model}
    simulator = Simulator(dataclasses.replace(scenario, **changes))
    simulator.run_until_finished()
    assert get_final_header(simulator).progress.repeated_rounds > 30
    version = simulator.read_states()[0].version
    for index, counts in enumerate(get_model(simulator).reshape(shape)):
        is_applied = np.arange(len(counts)) < version.get_step_index(index)
        assert is_applied.sum() > 90
        np.testing.assert_array_equal(counts > 0.01, is_applied)


def test_status_has_a_position_only_while_the_job_repeats_rounds():
    simulator = create_simulator("flat", 100, [create_kill(1, 0.2, 0.6)])
    run_to_position(simulator, 10)
    core, positions = simulator.workers[0].core, set()

    def record_position():
        position = get_repeat_position(create_status(core))
        if core.is_finished or not core.relay.version.header.progress.repeated_rounds:
            assert position is None
        positions.add(position)

    simulator.run_until_finished(record_position)
    assert len(positions) > 30


def test_the_round_of_an_exported_model_does_not_fall_in_a_rollback():
    simulator, versions = create_simulator("flat", 100, [create_kill(1, 0.2, 0.6)]), []
    run_to_position(simulator, 10)

    def record_version():
        version = simulator.workers[0].core.committer.durable.version
        if not versions or versions[-1] is not version:
            versions.append(version)

    simulator.run_until_finished(record_version)
    rounds = [describe_version(version, None, simulator.membership).round for version in versions]
    assert get_final_header(simulator).progress.repeated_rounds > 30
    assert rounds == sorted(rounds) and rounds[-1] == 100
    models = [describe_version(version, None, simulator.membership) for version in versions]
    assert max(model.round - model.position for model in models) > 30
    assert models[-1].position == 100


def test_an_absence_in_the_rollback_to_the_initial_model_lowers_no_weight():
    amendments = [(0.02, Amendment(1, "remove", Member(3, "site-0")))]
    simulator = run_job([create_kill(4, 0.01, 0.5)], 100, "adamw", amendments=amendments)
    model = get_model(simulator)
    np.testing.assert_allclose(model / model.max(), [1, 1, 1, 0, 1, 1], atol=0.02)
    assert simulator.audit().missing_workers == ()
