"""A late worker of a large job gets the final model from the one worker that was restarted."""

from gradmesh.protocol import InfluenceConfig, ProtocolSettings
from gradmesh.simulation.faults import DiskLoss
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, list_cores, run_until

MEMBER_COUNT, TRIAL_COUNT = 200, 5


def test_a_late_worker_finds_any_restarted_worker_within_its_linger_time():
    settings = ProtocolSettings(rounds=3, influence=InfluenceConfig(enabled=False))
    simulator = create_simulator(create_topology([MEMBER_COUNT]), settings=settings)
    simulator.run_until_finished()
    run_until(simulator, lambda: not list_cores(simulator))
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
