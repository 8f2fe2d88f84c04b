"""Jobs that begin with the different models that their workers trained in an earlier release."""

import dataclasses

import msgspec
import numpy as np
import pytest

from gradmesh.protocol import WorkerCore, create_state, import_model
from gradmesh.simulation.faults import Kill, Partition
from tests.protocol.cluster import (
    TOPOLOGIES,
    assert_equal_weights,
    create_settings,
    create_simulator,
    list_cores,
    list_events,
    run_to_position,
    run_until,
)

ROUNDS = 400
FINISHED = ROUNDS + 1


def create_imported_simulator(topology, numbers, accepts_imports=True, loss=0.0, **options):
    """`numbers` has the round of each worker with a stored model."""
    worker_count = len(TOPOLOGIES[topology][1])

    def create_core(settings, membership, state, *arguments):
        index = state.owner.index
        if number := numbers.get(index):
            model = np.random.default_rng(index).uniform(0.8, 1.2, worker_count) / worker_count
            model, position = model.astype(np.float32), min(number, ROUNDS)
            state = create_state(state.owner.job_id, index, model, step_index=30 + index, loss=loss)
            state = import_model(
                dataclasses.replace(state, round=position),
                model,
                range(worker_count),
                number=number,
                position=position,
                is_final=number == FINISHED,
            )
        return WorkerCore(settings, membership, state, *arguments)

    settings = msgspec.structs.replace(create_settings(ROUNDS), accepts_imports=accepts_imports)
    return create_simulator(topology, settings=settings, core_type=create_core, **options)


@pytest.mark.parametrize("topology", ["flat", "outbound_only", "six_sites", "chain"])
def test_a_job_continues_from_the_newest_import_at_each_data_position(topology):
    numbers = {0: 10, 2: 200, 3: 190}
    simulator = create_imported_simulator(topology, numbers)

    def check_workers():
        for core in list_cores(simulator):
            version, number = core.relay.version, numbers.get(core.index, 0)
            assert core.reported_round is None or core.reported_round >= number
            if version.id.term and number:
                assert version.id.number > 200
                assert not 0 < version.get_step_index(core.index) < 30 + core.index

    simulator.run_until_finished(check_workers)

    assert_equal_weights(simulator)


@pytest.mark.parametrize("topology", ["flat", "outbound_only", "six_sites", "chain"])
def test_all_workers_get_the_model_of_one_that_had_finished(topology):
    numbers = dict.fromkeys(range(len(TOPOLOGIES[topology][1])), 390) | {3: FINISHED}
    simulator = create_imported_simulator(topology, numbers)

    simulator.run_until_finished()

    finals = [state.final.header for state in simulator.read_states().values()]
    assert len(finals) == len(numbers)
    assert {(header.number, header.digest) for header in finals} == {(FINISHED, finals[3].digest)}


@pytest.mark.parametrize(("topology", "accepts_imports"), [("flat", False), ("six_sites", True)])
def test_an_unsigned_final_model_ends_no_new_job_and_no_defended_worker_with_an_empty_disk(
    topology, accepts_imports
):
    simulator = create_imported_simulator(topology, {3: FINISHED}, accepts_imports)

    run_until(simulator, lambda: simulator.queue.now > 5)

    assert list_events(simulator, "invalid_message")
    assert [core.index for core in list_cores(simulator) if core.is_finished] == [3]


def test_a_new_job_refuses_an_unsigned_version():
    simulator = create_imported_simulator("flat", {3: 200}, accepts_imports=False)

    run_until(simulator, lambda: list_events(simulator, "invalid_message"))

    assert [c.index for c in list_cores(simulator) if c.relay.version.header.is_imported] == [3]


@pytest.mark.parametrize("objective_weight", [1.0, 0.0])
def test_an_absent_worker_that_may_have_gained_rows_before_the_import_is_named(objective_weight):
    options = {"has_rows": {1: False}, "objective_weights": {1: objective_weight}}
    numbers = dict.fromkeys(range(6), 200)
    simulator = create_imported_simulator("flat", numbers, empty_workers=[1], **options)
    simulator.inject_fault(Partition(workers=(1,)))

    simulator.run_until_finished()

    assert_equal_weights(simulator, **{"missing" if objective_weight else "excluded": [1]})


@pytest.mark.parametrize("has_rows", [{}, {1: False}])
@pytest.mark.parametrize("loss", [0.5, 0.0])
def test_an_empty_worker_is_named_only_if_it_had_rows_before_the_import(has_rows, loss):
    options = {"loss": loss, "has_rows": has_rows, "empty_workers": [1]}
    simulator = create_imported_simulator("flat", dict.fromkeys(range(6), 200), **options)

    simulator.run_until_finished()

    assert_equal_weights(simulator, **{"missing" if loss else "excluded": [1]})


@pytest.mark.parametrize(
    "is_restarted",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="only its log shows rows")),
    ],
)
def test_a_worker_with_rows_before_the_import_is_named_despite_is_empty(is_restarted):
    """Release 0.4.0 sent no `first_loss`, and so stored `is_empty` for that worker."""
    numbers = dict.fromkeys(range(6), 200)
    simulator = create_imported_simulator("flat", numbers, loss=0.5, empty_workers=[1])
    run_until(simulator, lambda: simulator.workers[1].core)
    simulator.workers[1].core.contributor.first_loss = 0.0
    run_to_position(simulator, 150)
    assert simulator.workers[0].core.relay.version.state.tally["is_empty"][1]

    simulator.inject_fault(
        fault := Kill(workers=(1,), end=1.0) if is_restarted else Partition(workers=(1,))
    )
    if is_restarted:
        simulator.remove_fault(fault)
    simulator.run_until_finished()

    assert_equal_weights(simulator, missing=[1])
