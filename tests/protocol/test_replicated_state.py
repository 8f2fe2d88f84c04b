"""Unless the optimizer is the default one, short faults near the end do not change the model."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol.exchange.versions import decode_version, encode_version
from gradmesh.simulation.faults import Kill, Pause, Stall
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    get_final_header,
    list_cores,
    list_events,
    run_simulator,
    run_to_position,
    run_until,
)
from tests.protocol.test_rollback import create_kill, create_training, get_model, run_job


def create_restart(worker_count, start):
    return {"kind": "power_loss", "workers": [*range(worker_count)], "start": start, "end": start}


@pytest.mark.parametrize("start", [0.3, 0.9])
@pytest.mark.parametrize("optimizer", ["sgd", "momentum", "adam", "soap"])
def test_a_restart_of_all_workers_keeps_the_fault_free_model(optimizer, start):
    simulator = run_job([create_restart(6, start)], 45, optimizer)
    np.testing.assert_allclose(get_model(simulator), get_model(run_job([], 45, optimizer)), 1e-3)
    assert get_final_header(simulator).progress.repeated_rounds == 0


@pytest.mark.parametrize("worker_count", [6, 20], ids=["undefended", "defended"])
def test_idle_versions_omit_the_state_and_a_restart_still_continues_from_it(worker_count):
    topology = create_topology([worker_count])
    simulator = create_simulator(topology, 45, training=create_training(45, "adam"))
    run_to_position(simulator, 38)
    simulator.inject_fault(stall := Stall(workers=(3,), operation="gradients"))
    relay = simulator.workers[0].core.relay
    run_until(simulator, lambda: relay.version.header.progress.idle_count > 2)
    assert relay.version.optimizer_state is None
    simulator.inject_fault(restart := Kill(workers=tuple(range(worker_count))))
    simulator.remove_fault(stall)
    simulator.remove_fault(restart)
    simulator.run_until_finished()
    expected_model = get_model(run_job([], 45, "adam", topology))
    np.testing.assert_allclose(get_model(simulator), expected_model, rtol=1e-3)
    assert get_final_header(simulator).progress.repeated_rounds == 0
    assert not list_events(simulator, "refused_version")


def test_an_explicit_rate_with_width_scaling_is_not_taken_for_the_default():
    training = replace(create_training(45, "soap"), width_scaling=True)
    models = [
        get_model(run_simulator("flat", 45, faults, training=training))
        for faults in ([create_restart(6, 0.3)], [])
    ]
    np.testing.assert_allclose(*models, rtol=1e-3)


def test_the_cosigners_of_a_new_leader_continue_from_the_same_state():
    options = {"rounds": 45, "optimizer": "adam", "topology": create_topology([20])}
    simulator = create_simulator(options["topology"], 45, training=create_training(45, "adam"))
    run_to_position(simulator, 20)
    simulator.workers[find_leader(simulator)].kill(is_power_loss=False)
    simulator.run_until_finished()
    np.testing.assert_allclose(get_model(simulator), get_model(run_job(**options)), rtol=5e-3)
    assert not list_events(simulator, "refused_version")


def test_the_state_at_the_savepoint_survives_a_restart_of_all_workers():
    simulator = run_job([create_kill(1, 0.3, 0.7), create_restart(6, 0.5)], 100, "adam")
    assert get_final_header(simulator).progress.repeated_rounds > 15
    np.testing.assert_allclose(get_model(simulator), get_model(run_job([], 100, "adam")), 1e-3)


def test_lost_messages_do_not_delay_an_oscillating_optimizer():
    training = TrainingConfig(rounds=70, optimizer="adam")
    models = [
        get_model(run_simulator("flat", 70, messages=messages, training=training))
        for messages in ({"loss_rate": 0.1}, {})
    ]
    np.testing.assert_allclose(*models, rtol=1e-3)


def test_a_missed_first_step_counts_with_its_share_of_the_moments():
    training = replace(create_training(400, "momentum"), schedule="quartic")
    topology = create_topology([6], outbound_only=[5])
    options = {"training": training, "network": {"start_timeout_seconds": 0.5}}
    simulator = create_simulator(topology, 400, **options)
    simulator.inject_fault(fault := Pause(workers=(5,)))
    run_until(
        simulator, lambda: any(core.relay.version.id.number for core in list_cores(simulator))
    )
    simulator.remove_fault(fault)
    simulator.run_until_finished()
    expected_model = get_model(run_simulator(topology, 400, **options))
    np.testing.assert_allclose(get_model(simulator), expected_model, rtol=0.01)


def test_only_the_last_rounds_replicate_the_state():
    simulator = create_simulator("pair", 600, training=create_training(600, "adam"))
    for position, has_state in ((70, False), (100, True)):
        run_to_position(simulator, position)
        assert bool(simulator.workers[0].core.relay.version.optimizer_state) == has_state


@pytest.mark.parametrize("state", [None, b"another state"])
def test_a_relay_can_neither_remove_nor_replace_the_state(state):
    simulator = create_simulator("pair", 45, training=create_training(45, "adam"))
    run_to_position(simulator, 10)
    version = simulator.workers[0].core.relay.version
    encoded = encode_version(version, None)
    assert decode_version(encoded, version).optimizer_state == version.optimizer_state
    with pytest.raises(ValueError, match="does not have the digest"):
        decode_version(replace(encoded, optimizer_state=state), version)
