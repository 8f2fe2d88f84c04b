"""A late worker of a large job gets the final model from the one worker that was restarted."""

from gradmesh.protocol import InfluenceConfig, ProtocolSettings
from gradmesh.simulation.faults import DiskLoss
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, list_nodes, run_until

MEMBER_COUNT, TRIAL_COUNT = 200, 5


def test_a_late_worker_finds_any_restarted_worker_within_its_linger_time():
    settings = ProtocolSettings(rounds=3, influence=InfluenceConfig(enabled=False))
    simulator = create_simulator(create_topology([MEMBER_COUNT]), settings=settings)
    simulator.run_until_finished()
    run_until(simulator, lambda: not list_nodes(simulator))
    running_indexes = set()
    simulator.schedule.is_held_down = lambda index: index not in running_indexes
    for trial in range(TRIAL_COUNT):
        late, finished = simulator.workers[MEMBER_COUNT - 1 - trial], simulator.workers[trial]
        simulator.inject_fault(fault := DiskLoss(workers=(late.index,), end=1.0))
        simulator.remove_fault(fault)
        running_indexes.add(late.index)
        late.kill(is_power_loss=False)
        simulator.queue.run_for(5)
        assert late.get_status().term.wait_reason == "quorum" and not late.has_final_model()

        running_indexes.add(finished.index)
        finished.kill(is_power_loss=False)

        run_until(simulator, late.has_final_model, settings.network.linger_seconds)
        running_indexes.clear()
        late.kill(is_power_loss=False)
        finished.kill(is_power_loss=False)


def test_a_worker_that_never_ran_gets_the_model_of_a_job_that_waited_to_start():
    settings = ProtocolSettings(rounds=3, influence=InfluenceConfig(enabled=False))
    minority_size, start_count = 105, 116
    faults = [{"kind": "kill", "workers": list(range(minority_size, MEMBER_COUNT))}]
    simulator = create_simulator(create_topology([MEMBER_COUNT]), faults=faults, settings=settings)
    running_indexes = set(range(minority_size))
    simulator.schedule.is_held_down = lambda index: index not in running_indexes

    def start_worker(index):
        running_indexes.add(index)
        simulator.workers[index].kill(is_power_loss=False)
        return simulator.workers[index]

    simulator.queue.run_for(1.5 * settings.network.start_timeout_seconds)
    assert {node.state.entry.index for node in list_nodes(simulator)} == {0}
    for index in range(minority_size, start_count):
        start_worker(index)
    run_until(simulator, lambda: not list_nodes(simulator), 400)
    assert simulator.read_states().keys() == set(range(start_count))
    expected = simulator.get_final_models()[0].tobytes()

    for trial in range(TRIAL_COUNT):
        running_indexes.clear()
        late = start_worker(MEMBER_COUNT - 1 - trial)
        simulator.queue.run_for(5)
        assert late.get_status().term.wait_reason == "quorum" and not late.has_final_model()
        finished = start_worker(trial)

        run_until(simulator, late.has_final_model, settings.network.linger_seconds)

        assert late.final_model.tobytes() == expected
        running_indexes.clear()
        late.kill(is_power_loss=False)
        finished.kill(is_power_loss=False)
